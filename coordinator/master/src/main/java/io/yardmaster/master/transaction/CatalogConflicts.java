package io.yardmaster.master.transaction;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.master.context.CommitGate;
import io.yardmaster.metadata.Catalog;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.Abort;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.PartitionDefinition;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.RecycledObject;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import io.yardmaster.protocol.PartitionVersion;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The rules that keep a write in the table that it named. A load that is still open fails, and can
 * be retried. A pre-committed one cannot, so the DDL is refused instead.
 */
public final class CatalogConflicts {
  private CatalogConflicts() {}

  /**
   * Returns whether {@code command} has conflicts with records in flight that replay does not
   * decide.
   */
  static boolean conflictsWithCommits(Command command) {
    return switch (command.getKindCase()) {
      case SWAP_TABLES, RENAME_TABLE, RENAME_DATABASE, RECOVER -> true;
      // Its placements fit only the present partitions, which a command in flight could change.
      case TRUNCATE -> true;
      case DROP_DATABASE -> command.getDropDatabase().getForce();
      case DROP_TABLE ->
          command.getDropTable().getForce() || command.getDropTable().getForceIfUnused();
      case DROP_PARTITIONS -> command.getDropPartitions().getForce();
      case DROP_TEMPORARY_PARTITIONS -> command.getDropTemporaryPartitions().getForce();
      case REPLACE_PARTITIONS -> command.getReplacesAllRows();
      default -> command.getStepsCount() > 0;
    };
  }

  /**
   * Returns what must not be in flight beside {@code command}. While the master checks the names of
   * commits, a rename of one table can decide the outcome of a commit into any other.
   */
  static Set<Long> getHoldScope(Command command, MetadataImage image) {
    Set<Long> scope = new HashSet<>(Set.of(CommitGate.ALL_COMMANDS));
    for (Command step : command.getStepsCount() == 0 ? List.of(command) : command.getStepsList()) {
      step.getResolvedTablesList().forEach(table -> scope.add(table.getTableId()));
      if (step.getResolvedTablesCount() == 0
          || step.getJobUpdatesCount() > 0
          || !image.supports(Feature.COMMIT_PRECONDITIONS)) {
        scope.add(CommitGate.ALL_TABLES);
      }
    }
    return scope;
  }

  /** Throws if the overwrite of a whole table would keep the rows of a younger partition. */
  public static void checkKeptPartitions(Command command, MetadataImage image) {
    if (!command.getReplacesAllRows()) {
      return;
    }
    Command.ReplacePartitions replacement = command.getReplacePartitions();
    Set<Long> removedIds =
        replacement.getRemovalsList().stream()
            .map(Command.ReplacePartitions.Removal::getPartitionId)
            .collect(Collectors.toSet());
    Predicate<Partition> isUnused = image.createUnusedPartitionFilter();
    Table table = image.catalog().getTable(replacement.getTableId());
    for (PartitionIndex.Entry entry : table.partitions().getEntries()) {
      if (!removedIds.contains(entry.id()) && !isUnused.test(image.getPartition(entry.id()))) {
        throw new YardmasterException(
            ErrorCode.CONFLICT,
            "Nothing was replaced: partition '%s' of table '%s' was added and loaded since the replacement began. Start again. SET overwrite_rejects_loads = true keeps loads out of an INSERT OVERWRITE"
                .formatted(entry.name(), table.name()));
      }
    }
  }

  /** Throws if a table has lost the name under which the sender of {@code command} resolved it. */
  public static void checkResolvedTables(Command command, Catalog catalog) {
    for (Command.ResolvedTable resolved : command.getResolvedTablesList()) {
      // Replay reports a drop.
      if (catalog.findTable(resolved.getTableId()).isPresent()
          && !findTableId(catalog, resolved.getDatabaseName(), resolved.getTableName())
              .equals(Optional.of(resolved.getTableId()))) {
        throw new YardmasterException(
            ErrorCode.CONFLICT,
            "Table '%s.%s' was replaced or renamed during the statement"
                .formatted(resolved.getDatabaseName(), resolved.getTableName()));
      }
    }
  }

  /**
   * Returns the initial versions of the partitions that the writer of {@code commit} did not know,
   * if it asks for that check. As read versions, they make replay refuse it after a load into one.
   */
  static List<PartitionVersion> listUnknownPartitions(Commit commit, MetadataImage image) {
    Set<Long> knownIds = Set.copyOf(commit.getMasterChecks().getKnownPartitionIdsList());
    return knownIds.isEmpty()
        ? List.of()
        : image.catalog().findTable(commit.getTableId()).stream()
            .flatMap(table -> table.partitions().getEntries().stream())
            .filter(entry -> !knownIds.contains(entry.id()))
            .map(
                entry ->
                    PartitionVersion.newBuilder()
                        .setPartitionId(entry.id())
                        .setVersion(Partition.INITIAL_VERSION)
                        .build())
            .toList();
  }

  /** Decides {@code DropTable.force_if_unused}. No commit may be in flight. */
  public static Command resolvePurge(Command command, MetadataImage image) {
    Command.DropTable drop = command.getDropTable();
    if (!drop.getForceIfUnused()) {
      return command;
    }
    boolean isUnused =
        image.partitions().values().stream()
            .filter(partition -> partition.tableId() == drop.getTableId())
            .allMatch(image.createUnusedPartitionFilter());
    return command.toBuilder()
        .setDropTable(drop.toBuilder().clearForceIfUnused().setForce(isUnused))
        .build();
  }

  /** Throws if the command that results in {@code after} takes a pre-commit's name or rows. */
  public static void checkPrecommits(MetadataImage before, MetadataImage after) {
    for (UnfinishedTransaction transaction : before.unfinishedTransactions().values()) {
      TransactionStatus status = transaction.getStatus();
      Table table = before.catalog().findTable(status.getTableId()).orElse(null);
      if (table != null
          && status.getState() == TransactionState.PRECOMMITTED
          && status.getPartitionsCount() > 0
          && (losesName(transaction, table, before.catalog(), after.catalog())
              || isRecycled(status, before.catalog(), after.catalog()))) {
        throw new YardmasterException(
            ErrorCode.INVALID_TRANSACTION_STATE,
            "Cannot drop rows of table '%s' or reassign its name: txnId=%d with label=%s is pre-committed. Retry after its commit or abort"
                .formatted(table.name(), status.getTxnId(), status.getFirstLabel()));
      }
    }
  }

  /**
   * Throws if a RECOVER PARTITION that results in {@code after} displaces a partition with other
   * keys. Replay displaces any unused one with the recovered name, in order to undo TRUNCATE.
   */
  public static void checkRecovery(
      Command.Recover command, MetadataImage before, MetadataImage after) {
    if (command.getKind() != RecycledObject.Kind.PARTITION) {
      return;
    }
    String name = command.getNewName().isEmpty() ? command.getName() : command.getNewName();
    Table table = before.catalog().getTable(command.getParentId());
    PartitionDefinition recovered =
        after
            .catalog()
            .getTable(table.id())
            .viewAreaOf(List.of(name))
            .getPartition(name)
            .definition();
    if (table
        .partitions()
        .findByName(name)
        .filter(entry -> !hasSameKeys(entry.definition(), recovered))
        .isPresent()) {
      throw new YardmasterException(
          ErrorCode.PARTITION_EXISTS,
          "Partition '%s' of table '%s' already exists, with other keys than the recovered one"
              .formatted(name, table.name()));
    }
  }

  public static boolean hasSameKeys(PartitionDefinition first, PartitionDefinition second) {
    return first.getLowerBound().equals(second.getLowerBound())
        && first.getUpperBound().equals(second.getUpperBound())
        && Set.copyOf(first.getListKeysList()).equals(Set.copyOf(second.getListKeysList()));
  }

  /** Returns an abort for each pre-commit that could commit only a part of its rows. */
  static List<Abort> listRequiredAborts(MetadataImage image) {
    return image.unfinishedTransactions().values().stream()
        .map(UnfinishedTransaction::getStatus)
        .filter(status -> status.getState() == TransactionState.PRECOMMITTED)
        .filter(
            status ->
                status.getPartitionsList().stream()
                    .anyMatch(write -> !image.partitions().containsKey(write.getPartitionId())))
        .map(
            status ->
                Abort.newBuilder()
                    .setTxnId(status.getTxnId())
                    .setReason("one of its partitions was dropped or truncated with FORCE")
                    .build())
        .toList();
  }

  private static boolean losesName(
      UnfinishedTransaction precommit, Table table, Catalog before, Catalog after) {
    Optional<Long> ownId = Optional.of(table.id());
    Optional<Long> namedId =
        findTableId(after, precommit.getDatabaseName(), precommit.getTableName());
    // Only the stored name is reserved, so the table must keep any other name, or return to that
    // one.
    if (!findTableId(before, precommit.getDatabaseName(), precommit.getTableName()).equals(ownId)
        && !namedId.equals(ownId)
        && after.findTable(table.id()).isPresent()
        && !findTableId(after, before.getDatabaseOf(table).name(), table.name()).equals(ownId)) {
      return true;
    }
    return namedId.filter(id -> id != table.id()).isPresent()
        && !namedId.equals(
            findTableId(before, precommit.getDatabaseName(), precommit.getTableName()));
  }

  private static boolean isRecycled(TransactionStatus status, Catalog before, Catalog after) {
    return Stream.concat(
            Stream.of(status.getDatabaseId(), status.getTableId()),
            status.getPartitionsList().stream().map(PartitionWrite::getPartitionId))
        .anyMatch(id -> after.recycleBin().containsKey(id) && !before.recycleBin().containsKey(id));
  }

  private static Optional<Long> findTableId(
      Catalog catalog, String databaseName, String tableName) {
    return catalog.findTable(databaseName, tableName).map(Table::id);
  }
}
