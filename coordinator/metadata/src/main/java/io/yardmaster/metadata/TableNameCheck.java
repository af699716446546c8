package io.yardmaster.metadata;

import com.google.common.collect.Lists;
import io.yardmaster.metadata.proto.AbortCause;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.FormerNames;
import io.yardmaster.metadata.proto.LoadLabel;
import io.yardmaster.metadata.proto.ResolvedName;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Keeps a write in the table that its sender named. An open write follows a renamed table only
 * while no other table has a name that its own had during the write.
 */
public record TableNameCheck(Catalog catalog, FormerNames formerNames) {
  private static final int MAX_ENTRY_COUNT = 1_000;

  /** Returns a refusal if a name of {@code commit} no longer holds. */
  public Optional<CommitRefusal> findRefusal(Commit commit) {
    boolean isPrecommit = commit.getPrecommitTimeoutMillis() > 0;
    List<ResolvedName> changedNames = new ArrayList<>();
    List<String> refusedLabels = new ArrayList<>();
    for (LoadLabel label : commit.getLabelsList()) {
      ResolvedName name = toResolvedName(commit, label);
      if (hasChanged(name, isPrecommit)) {
        changedNames.add(name);
        refusedLabels.add(label.getLabel());
      }
    }
    for (ResolvedName name : commit.getResolvedNamesList()) {
      if (hasChanged(name, isPrecommit)) {
        changedNames.add(name);
        refusedLabels = Lists.transform(commit.getLabelsList(), LoadLabel::getLabel);
      }
    }
    if (changedNames.isEmpty()) {
      return Optional.empty();
    }
    ResolvedName name = changedNames.getFirst();
    return Optional.of(
        new CommitRefusal(
            AbortCause.TABLE_NAME_CHANGED,
            "table '%s.%s' was replaced or renamed during the load"
                .formatted(name.getDatabaseName(), name.getTableName()),
            refusedLabels,
            /* jobId= */ 0));
  }

  /**
   * Returns {@code formerNames} with the names of {@code catalog} that {@code command} has changed,
   * resulting in {@code after}.
   */
  public FormerNames addChangedNames(Command command, Catalog after, long journalIndex) {
    List<FormerNames.Entry> entries = new ArrayList<>(formerNames.getEntriesList());
    streamRenamedIds(command, after)
        .forEach(
            objectId ->
                findName(catalog, objectId)
                    .ifPresent(
                        name ->
                            entries.add(
                                FormerNames.Entry.newBuilder()
                                    .setObjectId(objectId)
                                    .setName(name)
                                    .setJournalIndex(journalIndex)
                                    .build())));
    int excessCount = Math.max(0, entries.size() - MAX_ENTRY_COUNT);
    return FormerNames.newBuilder()
        .setStartIndex(
            excessCount == 0
                ? formerNames.getStartIndex()
                : entries.get(excessCount - 1).getJournalIndex())
        .addAllEntries(entries.subList(excessCount, entries.size()))
        .build();
  }

  /** Returns whether {@code command} can give a table or a database another name. */
  public static boolean changesNames(Command command) {
    return command.hasRenameTable()
        || command.hasSwapTables()
        || command.hasRenameDatabase()
        || command.hasRecover();
  }

  private Stream<Long> streamRenamedIds(Command command, Catalog after) {
    return switch (command.getKindCase()) {
      case RENAME_TABLE -> Stream.of(command.getRenameTable().getTableId());
      case SWAP_TABLES ->
          Stream.of(
              command.getSwapTables().getTableId(), command.getSwapTables().getOtherTableId());
      case RENAME_DATABASE ->
          Stream.ofNullable(catalog.databaseIds().get(command.getRenameDatabase().getName()));
      case RECOVER ->
          catalog.recycleBin().keySet().stream().filter(id -> !after.recycleBin().containsKey(id));
      default -> command.getStepsList().stream().flatMap(step -> streamRenamedIds(step, after));
    };
  }

  private static Optional<String> findName(Catalog catalog, long objectId) {
    return Optional.ofNullable(catalog.tables().get(objectId))
        .map(Table::name)
        .or(() -> Optional.ofNullable(catalog.databases().get(objectId)).map(Database::name));
  }

  /**
   * A name has changed if it refers to another table. A free name has if the table was swapped, or
   * has lost a later name. A pre-commit reserves its name, and so must still have it.
   */
  private boolean hasChanged(ResolvedName name, boolean isPrecommit) {
    Table table = catalog.findTable(name.getTableId()).orElse(null);
    if (table == null || name.getTableName().isEmpty()) {
      return false; // A drop is a refusal of its own.
    }
    return catalog
        .findTable(name.getDatabaseName(), name.getTableName())
        .map(named -> named.id() != table.id())
        .orElseGet(
            () ->
                isPrecommit
                    || name.getTableReplaceIndex() != table.events().getReplaceIndex()
                    || mayHaveLostName(table, name.getResolutionIndex()));
  }

  /**
   * Returns whether another table may have a name that {@code table} had after {@code
   * journalIndex}.
   */
  private boolean mayHaveLostName(Table table, long journalIndex) {
    if (journalIndex < formerNames.getStartIndex()) {
      return true;
    }
    List<String> tableNames = listNames(table.id(), table.name(), journalIndex);
    return listNames(table.databaseId(), catalog.getDatabaseOf(table).name(), journalIndex).stream()
        .flatMap(
            databaseName ->
                tableNames.stream().flatMap(name -> catalog.findTable(databaseName, name).stream()))
        .anyMatch(other -> other.id() != table.id());
  }

  private List<String> listNames(long objectId, String currentName, long journalIndex) {
    return Stream.concat(
            Stream.of(currentName),
            formerNames.getEntriesList().stream()
                .filter(
                    entry ->
                        entry.getObjectId() == objectId && entry.getJournalIndex() > journalIndex)
                .map(FormerNames.Entry::getName))
        .distinct()
        .toList();
  }

  private static ResolvedName toResolvedName(Commit commit, LoadLabel label) {
    return ResolvedName.newBuilder()
        .setTableId(commit.getTableId())
        .setDatabaseName(label.getDatabaseName())
        .setTableName(label.getTableName())
        .setTableReplaceIndex(label.getTableReplaceIndex())
        .setResolutionIndex(label.getResolutionIndex())
        .build();
  }
}
