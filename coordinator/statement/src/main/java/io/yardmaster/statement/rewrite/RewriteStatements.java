package io.yardmaster.statement.rewrite;

import static io.yardmaster.statement.support.Errors.checkValid;
import static io.yardmaster.statement.support.Errors.createError;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.ingest.precommit.JournaledRowsCodec;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.JournaledPrecommits;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.StoredColumns;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Distribution;
import io.yardmaster.metadata.proto.Job;
import io.yardmaster.metadata.proto.JobUpdate;
import io.yardmaster.metadata.proto.Rewrite;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import io.yardmaster.protocol.Column;
import io.yardmaster.sql.SqlLimits;
import io.yardmaster.sql.grammar.SqlParser.CancelAlterStatementContext;
import io.yardmaster.statement.definition.RewriteRequest;
import io.yardmaster.statement.proto.RewriteDefinition;
import io.yardmaster.statement.security.Privilege;
import io.yardmaster.statement.session.StatementContext;
import io.yardmaster.statement.support.Clauses;
import io.yardmaster.statement.support.TableName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Starts and cancels the changes of a table that rewrite its rows. */
public record RewriteStatements(StatementContext context) {
  /** The job's progress has an entry for each, and must fit {@link Jobs#MAX_JOB_BYTES}. */
  private static final int MAX_PARTITIONS_OF_ONE_SWITCH = 12_000;

  /** Removes the property that accepts the loss of deleted keys, and returns its value. */
  public static boolean removeDiscardFlag(Map<String, String> properties) {
    return Clauses.removeFlag(properties, RewriteChecks.DISCARD_PROPERTY, false);
  }

  /** Returns once the job exists. */
  public void startRewrite(
      TableName name, Table table, RewriteRequest request, boolean discardsDeletedKeys) {
    MetadataImage image = context.getImage();
    String operation = request.cause() + ", which rewrites the table,";
    image.requireFeature(Feature.REWRITES, operation);
    image.requireFinalCutOver(operation);
    Rewrite rewrite = defineRewrite(table, request);
    RewriteDefinition.Builder builder =
        RewriteDefinition.newBuilder()
            .setDescription(request.cause())
            .setDiscardsDeletedKeys(discardsDeletedKeys);
    request
        .partitionNames()
        .forEach(partitionName -> builder.addPartitionIds(table.getPartition(partitionName).id()));
    RewriteDefinition definition = builder.build();
    List<Partition> sources = RewriteProgress.listSources(table, rewrite, definition, image);
    if (rewrite.hasDefinition()) {
      SqlLimits.checkLimit(
          "the partition count of a rewritten table", sources.size(), MAX_PARTITIONS_OF_ONE_SWITCH);
    }
    sources.forEach(source -> RewriteChecks.checkDeletedKeys(table, source, definition));
    RewriteChecks.checkDiskSpace(sources, rewrite, context.getCluster().health().getStatus());
    context.executeCommand(
        Command.newBuilder()
            .addResolvedTables(name.toResolvedTable(table.id()))
            .setStartRewrite(
                Command.StartRewrite.newBuilder()
                    .setExpectedDefinition(table.definition())
                    .setRewrite(rewrite)
                    .setJob(
                        Job.newBuilder()
                            .setKind(RewriteJob.NAME)
                            .setDatabaseId(table.databaseId())
                            .setTableId(table.id())
                            .setDefinition(definition.toByteString()))));
  }

  public void cancelRewrite(CancelAlterStatementContext statement) {
    TableName name = context.resolveTableName(statement.qualifiedName());
    Table table = context.getTable(Privilege.ALTER_PRIV, name);
    long jobId =
        context
            .getImage()
            .catalog()
            .rewrites()
            .find(table.id())
            .orElseThrow(
                () ->
                    createError(
                        ErrorCode.INVALID_ARGUMENT, "Table '%s' is not being rewritten", name))
            .getJobId();
    checkValid(
        statement.ids.stream().allMatch(id -> Clauses.decodeLong(id) == jobId),
        "The rewrite of table '%s' has jobId=%d",
        name,
        jobId);
    context.executeCommand(
        Command.newBuilder()
            .setUpdateJob(
                JobUpdate.newBuilder()
                    .setJobId(jobId)
                    .setState(Job.State.CANCELLED)
                    .setMessage("Cancelled by " + context.getIdentity().user())));
  }

  /**
   * Refuses to widen a column whose type from before a rewrite is still in a pre-commit. Its values
   * were checked only against the rewrite's type, and its commit must not fail.
   */
  public void checkWidening(Table table, TableDefinition definition) {
    Map<Integer, String> namesByFormerId = new HashMap<>();
    for (ColumnDefinition column : table.definition().getColumnsList()) {
      int columnId = column.getColumn().getColumnId();
      if (definition.getColumnsList().stream()
          .anyMatch(
              later ->
                  StoredColumns.hasEarlierGeneration(later.getColumn(), id -> id == columnId))) {
        column.getFormerIdsList().forEach(id -> namesByFormerId.put(id, column.getName()));
      }
    }
    for (UnfinishedTransaction precommit : context.getImage().unfinishedTransactions().values()) {
      if (namesByFormerId.isEmpty()
          || precommit.getStatus().getTableId() != table.id()
          || !JournaledPrecommits.isJournaled(precommit)) {
        continue;
      }
      for (Column column : JournaledRowsCodec.parseRows(precommit).getColumnsList()) {
        String name = namesByFormerId.get(column.getColumnId());
        if (name != null) {
          throw createError(
              ErrorCode.INVALID_TRANSACTION_STATE,
              "Cannot widen column '%s': the load with label=%s was pre-committed before the column was rewritten. Retry after its commit or abort",
              name,
              precommit.getStatus().getFirstLabel());
        }
      }
    }
  }

  private static Rewrite defineRewrite(Table table, RewriteRequest request) {
    TableDefinition current = table.definition();
    Distribution distribution = request.target().getDistribution();
    Rewrite.Builder rewrite =
        Rewrite.newBuilder()
            .setBucketCount(request.changesBuckets() ? distribution.getBucketCount() : 0);
    if (!request.partitionNames().isEmpty()) {
      return rewrite.build();
    }
    if (distribution.getColumnIdsList().equals(current.getDistribution().getColumnIdsList())
        && request.changesBuckets()
        && request.target().toBuilder()
            .setDistribution(current.getDistribution())
            .setNextColumnId(current.getNextColumnId())
            .build()
            .equals(current)) {
      return rewrite.setDistribution(distribution).build();
    }
    TableDefinition.Builder target = request.target().toBuilder();
    for (ColumnDefinition.Builder column : target.getColumnsBuilderList()) {
      int columnId = column.getColumn().getColumnId();
      int sourceId = request.sourceColumnIds().getOrDefault(columnId, columnId);
      if (sourceId >= current.getNextColumnId()) {
        continue; // The statement adds it.
      }
      ColumnDefinition source = table.getColumn(sourceId);
      column.clearFormerIds().addAllFormerIds(source.getFormerIdsList());
      column
          .clearFormerNames()
          .addAllFormerNames(
              Stream.concat(source.getFormerNamesList().stream(), Stream.of(source.getName()))
                  .filter(name -> table.withDefinition(request.target()).findColumn(name).isEmpty())
                  .toList());

      if (sourceId != columnId) {
        RewriteChecks.checkConversion(table, source, column.build());
        StoredColumns.listGenerations(source.getColumn())
            .forEach(generation -> column.addFormerIds(generation.getColumnId()));
      }
    }
    return rewrite.setDefinition(target).build();
  }
}
