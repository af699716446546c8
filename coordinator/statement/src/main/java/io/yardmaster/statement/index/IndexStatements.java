package io.yardmaster.statement.index;

import static io.yardmaster.statement.support.Errors.checkValid;
import static io.yardmaster.statement.support.Errors.createError;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.metadata.Companions;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.Jobs;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Job;
import io.yardmaster.metadata.proto.JobUpdate;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.sql.SqlTextParser;
import io.yardmaster.sql.Syntax;
import io.yardmaster.sql.grammar.SqlParser;
import io.yardmaster.statement.definition.DeclaredIndex;
import io.yardmaster.statement.security.Privilege;
import io.yardmaster.statement.session.StatementContext;
import io.yardmaster.statement.support.Clauses;
import io.yardmaster.statement.support.Errors;
import io.yardmaster.statement.support.TableName;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Decides which INDEX clauses get a stored index, and runs BUILD INDEX and CANCEL BUILD INDEX. */
public final class IndexStatements {
  /** Each index costs every load rowsets and memory. */
  private static final int MAX_INDEX_COUNT = 8;

  private final StatementContext context;
  private final SqlTextParser parser;

  public IndexStatements(StatementContext context, SqlTextParser parser) {
    this.context = context;
    this.parser = parser;
  }

  /** Returns {@code command} with a stored index for each clause that can have one. */
  public Command.CreateTable storeIndexes(Command.CreateTable command) {
    TableDefinition definition =
        command.getDefinition().toBuilder().clearIndexedColumnIds().build();
    return command.toBuilder()
        .setDefinition(updateStoredIndexes(TableDefinition.getDefaultInstance(), definition))
        .build();
  }

  /**
   * Returns {@code definition} with a stored index for each clause that {@code previous} lacks, and
   * without those whose clauses are gone. Warns of each new clause that gets none.
   */
  public TableDefinition updateStoredIndexes(TableDefinition previous, TableDefinition definition) {
    List<DeclaredIndex> earlier = DeclaredIndex.listIndexes(previous, parser);
    List<DeclaredIndex> indexes = DeclaredIndex.listIndexes(definition, parser);
    Set<Integer> columnIds = new LinkedHashSet<>(definition.getIndexedColumnIdsList());
    columnIds.retainAll(
        indexes.stream()
            .filter(index -> index.findUnsupportedReason(definition).isEmpty())
            .map(DeclaredIndex::getColumnId)
            .collect(Collectors.toSet()));
    SetMultimap<String, String> earlierShapes = HashMultimap.create();
    earlier.forEach(index -> earlierShapes.put(index.name(), describeShape(index, definition)));
    for (DeclaredIndex index : indexes) {
      // Renaming or dropping a column changes a clause, but declares no new index.
      if (!earlierShapes.containsEntry(index.name(), describeShape(index, definition))) {
        findRefusal(definition, index, columnIds)
            .ifPresentOrElse(
                reason ->
                    context.addWarning(
                        "Index '%s' is declared, but has no effect: %s"
                            .formatted(index.name(), reason)),
                () -> columnIds.add(index.getColumnId()));
      }
    }
    return definition.toBuilder().clearIndexedColumnIds().addAllIndexedColumnIds(columnIds).build();
  }

  /** Starts the builds of the indexes that an ALTER TABLE has added to {@code previous}. */
  public void startNewBuilds(Table previous, TableDefinition definition) {
    for (int columnId : definition.getIndexedColumnIdsList()) {
      if (!previous.definition().getIndexedColumnIdsList().contains(columnId)) {
        startBuild(previous.id(), columnId);
      }
    }
  }

  public void executeStatement(SqlParser.IndexStatementContext statement) {
    TableName name = context.resolveTableName(statement.qualifiedName());
    Table table = context.getTable(Privilege.ALTER_PRIV, name);
    context.getImage().requireFeature(Feature.COMPANIONS, "BUILD INDEX");
    context.getImage().requireFinalCutOver("BUILD INDEX");
    if (statement.cancel == null) {
      // One job builds all partitions.
      var _ = table.selectPartitions(Clauses.decodePartitionNames(statement.partitionSelection()));
      buildIndex(name, table, Syntax.decodeIdentifier(statement.identifier()));
    } else {
      cancelBuilds(table, statement.ids.stream().map(Clauses::decodeLong).toList());
    }
  }

  private void buildIndex(TableName name, Table table, String indexName) {
    DeclaredIndex index =
        DeclaredIndex.listIndexes(table.definition(), parser).stream()
            .filter(declared -> declared.name().equalsIgnoreCase(indexName))
            .findFirst()
            .orElseThrow(
                () ->
                    createError(
                        ErrorCode.INVALID_ARGUMENT, "Index '%s' does not exist", indexName));
    Set<Integer> columnIds = new LinkedHashSet<>(table.definition().getIndexedColumnIdsList());
    Optional<String> refusal = findRefusal(table.definition(), index, columnIds);
    if (refusal.isPresent()) {
      context.addWarning("Index '%s' is not built: %s".formatted(index.name(), refusal.get()));
      return;
    }
    if (Companions.findIndex(table, index.getColumnId()).isEmpty()) {
      columnIds.add(index.getColumnId());
      context.executeCommand(
          Command.newBuilder()
              .addResolvedTables(name.toResolvedTable(table.id()))
              .setAlterTable(
                  Command.AlterTable.newBuilder()
                      .setTableId(table.id())
                      .setExpectedDefinition(table.definition())
                      .setDefinition(
                          table.definition().toBuilder()
                              .clearIndexedColumnIds()
                              .addAllIndexedColumnIds(columnIds))));
    }
    startBuild(table.id(), index.getColumnId());
  }

  /** The master would start a job too, but a client may list the jobs at once. */
  private void startBuild(long tableId, int columnId) {
    context.discardImage();
    Table table = context.getImage().catalog().getTable(tableId);
    Companions.findIndex(table, columnId)
        .ifPresent(
            index ->
                executeUnlessConflict(
                    Command.newBuilder().setCreateJob(IndexBuild.defineJob(table, index))));
  }

  private void cancelBuilds(Table table, List<Long> jobIds) {
    List<Long> unfinishedIds =
        context.getImage().jobs().values().stream()
            .filter(
                job ->
                    job.getKind().equals(IndexBuild.NAME)
                        && job.getTableId() == table.id()
                        && !Jobs.isFinished(job))
            .map(Job::getId)
            .toList();
    checkValid(
        !unfinishedIds.isEmpty() && unfinishedIds.containsAll(jobIds),
        "The unfinished index builds of table '%s' have jobIds=%s",
        table.name(),
        unfinishedIds);
    for (long jobId : jobIds.isEmpty() ? unfinishedIds : jobIds) {
      executeUnlessConflict(
          Command.newBuilder()
              .setUpdateJob(
                  JobUpdate.newBuilder()
                      .setJobId(jobId)
                      .setState(Job.State.CANCELLED)
                      .setMessage("Cancelled by " + context.getIdentity().user())));
    }
  }

  /** A conflict means that the job already exists, or has already finished. */
  private void executeUnlessConflict(Command.Builder command) {
    Errors.ignoreErrorsIf(true, () -> context.executeCommand(command), ErrorCode.CONFLICT);
  }

  private Optional<String> findRefusal(
      TableDefinition table, DeclaredIndex index, Set<Integer> storedColumnIds) {
    Optional<String> reason = index.findUnsupportedReason(table);
    if (reason.isPresent()) {
      return reason;
    }
    if (!Companions.areEnabled(context.getImage())) {
      return Optional.of(
          "indexes need feature level %d and a final cut-over. Run BUILD INDEX then"
              .formatted(Feature.COMPANIONS.getLevel()));
    }
    return storedColumnIds.size() >= MAX_INDEX_COUNT
            && !storedColumnIds.contains(index.getColumnId())
        ? Optional.of("a table can have at most %d stored indexes".formatted(MAX_INDEX_COUNT))
        : Optional.empty();
  }

  /** Describes {@code index} without the names of its columns, and without dropped ones. */
  private static String describeShape(DeclaredIndex index, TableDefinition table) {
    List<Integer> existingIds =
        Lists.transform(table.getColumnsList(), column -> column.getColumn().getColumnId());
    return "%s %s %s"
        .formatted(
            index.kind(),
            index.hasParser(),
            index.columns().stream()
                .map(column -> column.getColumn().getColumnId())
                .filter(existingIds::contains)
                .toList());
  }
}
