package io.yardmaster.metadata.replay;

import static io.yardmaster.metadata.replay.MetadataDelta.require;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.JournaledPrecommits;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Rewrites;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.TransactionTables;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Job;
import io.yardmaster.metadata.proto.JobUpdate;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.Placement;
import io.yardmaster.metadata.proto.RecycledObject;
import io.yardmaster.metadata.proto.Rewrite;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import io.yardmaster.protocol.Column;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongPredicate;

/** Starts and ends {@link Rewrites}, and switches their partitions. */
record RewriteReplay(MetadataDelta delta) {
  /** Returns the id of the job. */
  long startRewrite(Command.StartRewrite command) {
    delta.toImage().requireFeature(Feature.REWRITES, "A rewrite of a table");
    Table table = delta.catalog.getTable(command.getJob().getTableId());
    requireNoRewrite(table);
    require(
        table.definition().equals(command.getExpectedDefinition()),
        ErrorCode.CONFLICT,
        "Table '%s' was altered concurrently",
        table.name());
    long jobId = new JobReplay(delta).createJob(command.getJob());
    putRewrite(table.id(), command.getRewrite().toBuilder().setJobId(jobId).clearTargetIds());
    return jobId;
  }

  /**
   * Refuses an {@code AlterTable} that the targets could not follow. They have the table's own
   * columns if only their bucket count differs, and so gain and lose columns with it.
   */
  void checkAlteration(Table table, TableDefinition definition) {
    Rewrite rewrite = delta.catalog.rewrites().find(table.id()).orElse(null);
    if (rewrite == null || definition.equals(table.definition())) {
      return;
    }
    Set<Column> before = Set.copyOf(table.toStorageSchema().getColumnsList());
    Set<Column> after =
        Set.copyOf(table.withDefinition(definition).toStorageSchema().getColumnsList());
    boolean keepsTypes =
        definition.getColumnsList().stream()
            .allMatch(
                column ->
                    before.contains(column.getColumn())
                        || table.findColumn(column.getName()).isEmpty());
    if (rewrite.hasDefinition()
        || !keepsTypes
        || !(before.containsAll(after) || after.containsAll(before))
        || !definition.getDistribution().equals(table.definition().getDistribution())) {
      requireNoRewrite(table);
    }
  }

  void addTargets(Command.AddRewriteTargets command, List<Placement> placements) {
    long tableId = command.getTableId();
    for (int index = 0; index < command.getSourceIdsCount(); index++) {
      Partition source = delta.partitions.get(command.getSourceIds(index));
      if (source == null || source.tableId() != tableId) {
        throw createConflict("partitionId=%d was dropped".formatted(command.getSourceIds(index)));
      }
      purgeTarget(source);
      Rewrite rewrite = getRewrite(tableId);
      Partition target =
          new PartitionReplay(delta)
              .allocatePartition(
                  tableId, Rewrites.defineTarget(rewrite, source), placements.get(index));
      delta.putPartition(target);
      putRewrite(tableId, rewrite.toBuilder().putTargetIds(source.id(), target.id()));
    }
  }

  void switchPartitions(Command.SwitchPartitions command) {
    Table table = delta.catalog.getTable(command.getTableId());
    Rewrite rewrite = getRewrite(table.id());
    Set<Long> sourceIds = new TreeSet<>(command.getSourceVersionsMap().keySet());
    if (table.partitions().streamTemporaryEntries().findAny().isPresent()) {
      // Their replacement names the sources by id.
      throw createConflict("the table has temporary partitions");
    }
    if (rewrite.hasDefinition()
        && !(command.getIsLast()
            && sourceIds.containsAll(Rewrites.listSourceIds(table, delta.toImage())))) {
      throw createConflict("a partition has no target");
    }
    for (long sourceId : sourceIds) {
      installTarget(rewrite, sourceId, command.getSourceVersionsOrThrow(sourceId));
    }
    movePrecommits(
        sourceIds,
        txnId ->
            !Rewrites.convertsValues(rewrite, table)
                || command.getCheckedTxnIdsList().contains(txnId));
    Rewrite.Builder remaining = rewrite.toBuilder();
    sourceIds.forEach(remaining::removeTargetIds);
    putRewrite(table.id(), remaining);
    if (command.getIsLast()) {
      finishRewrite(table.id(), rewrite);
    }
  }

  /** Ends the rewrite of {@code job}, which has finished, if it has one. */
  void recordJobEnd(Job job) {
    if (delta.catalog.rewrites().isRunBy(job)) {
      endRewrite(job.getTableId());
    }
  }

  /**
   * Fails the rewrites of the transaction's tables, whose targets may now differ from their
   * sources.
   */
  void recordDiscard(TransactionStatus transaction) {
    for (long tableId : TransactionTables.listIds(transaction)) {
      delta
          .catalog
          .rewrites()
          .find(tableId)
          .ifPresent(
              rewrite ->
                  new JobReplay(delta)
                      .updateJob(
                          JobUpdate.newBuilder()
                              .setJobId(rewrite.getJobId())
                              .setState(Job.State.FAILED)
                              .setMessage(
                                  "The lost rows of txnId=%d were discarded"
                                      .formatted(transaction.getTxnId()))
                              .build()));
    }
  }

  /** Purges the table's targets, if it has any. */
  void endRewrite(long tableId) {
    Rewrite rewrite = delta.catalog.rewrites().find(tableId).orElse(null);
    if (rewrite != null) {
      new TreeSet<>(rewrite.getTargetIdsMap().values()).forEach(delta::purgePartition);
      putRewrites(delta.catalog.rewrites().withoutRewrite(tableId));
    }
  }

  /** Call it when {@code partition} is purged with its rows. */
  void recordPurge(Partition partition) {
    purgeTarget(partition);
    if (partition.definition().getFormerIdsCount() > 0) {
      putRewrites(delta.catalog.rewrites().withoutSuccessor(partition.definition()));
    }
  }

  private void purgeTarget(Partition source) {
    if (delta.catalog.rewrites().hasTarget(source.tableId(), source.id())) {
      Rewrite rewrite = getRewrite(source.tableId());
      delta.purgePartition(rewrite.getTargetIdsOrThrow(source.id()));
      putRewrite(source.tableId(), rewrite.toBuilder().removeTargetIds(source.id()));
    }
  }

  private void installTarget(Rewrite rewrite, long sourceId, long expectedVersion) {
    if (!rewrite.containsTargetIds(sourceId)) {
      throw createConflict("partitionId=%d has no target".formatted(sourceId));
    }
    Partition source = delta.getPartition(sourceId);
    Partition target = delta.getPartition(rewrite.getTargetIdsOrThrow(sourceId));
    // An unpublished load would become visible in this partition before its others.
    if (source.committedVersion() != expectedVersion
        || source.visibleVersion() != expectedVersion
        || target.visibleVersion() != target.committedVersion()
        || !target.created()) {
      throw createConflict(
          "the target of partition '%s' lacks a version".formatted(source.definition().getName()));
    }
    Partition successor =
        target
            .withDefinition(
                source.definition().toBuilder()
                    .setBucketCount(target.layout().getBucketCount())
                    .addFormerIds(sourceId)
                    .build())
            .withWrites(
                source.writes().withRetainedPredicates(target.writes().retainedPredicates()))
            .withStatistics(
                target.statistics().withUpdateTime(source.statistics().updateTimeMillis()));
    RecycledObject recycled = delta.catalog.recycleBin().get(sourceId);
    if (recycled == null) {
      PartitionReplay partitions = new PartitionReplay(delta);
      partitions.unlinkPartition(source);
      partitions.linkPartition(successor, source.definition().getName());
    } else {
      delta.putPartition(successor);
      delta.catalog =
          delta
              .catalog
              .removeFromRecycleBin(sourceId)
              .addToRecycleBin(recycled.toBuilder().setId(successor.id()).build());
    }
    CompanionReplay companions = new CompanionReplay(delta);
    companions.recordPurge(source);
    companions.markIncomplete(successor);
    delta.purgePartition(sourceId);
    putRewrites(delta.catalog.rewrites().withSuccessor(successor.id(), successor.definition()));
  }

  /** Their rows keep the former ids and columns, which the second phase translates. */
  private void movePrecommits(Set<Long> sourceIds, LongPredicate fitsTarget) {
    for (UnfinishedTransaction transaction : delta.transactions.values()) {
      TransactionStatus status = transaction.getStatus();
      if (status.getPartitionsList().stream()
          .noneMatch(write -> sourceIds.contains(write.getPartitionId()))) {
        continue;
      }
      if (!JournaledPrecommits.isJournaled(transaction) || !fitsTarget.test(status.getTxnId())) {
        throw createConflict("txnId=%d is unfinished".formatted(status.getTxnId()));
      }
      UnfinishedTransaction.Builder moved = transaction.toBuilder();
      for (PartitionWrite.Builder write : moved.getStatusBuilder().getPartitionsBuilderList()) {
        write.setPartitionId(delta.catalog.rewrites().resolveId(write.getPartitionId()));
      }
      delta.putTransaction(moved.build());
    }
  }

  private void finishRewrite(long tableId, Rewrite rewrite) {
    if (rewrite.hasDefinition()) {
      // The master builds the indexes again, whose entries have the former keys and values.
      new CompanionReplay(delta).purgeCompanions(tableId, _ -> true);
    }
    Table table = delta.catalog.getTable(tableId);
    if (rewrite.hasDefinition()) {
      table = table.withDefinition(rewrite.getDefinition());
    }
    if (rewrite.hasDistribution()) {
      table =
          table.withDefinition(
              table.definition().toBuilder().setDistribution(rewrite.getDistribution()).build());
    }
    delta.catalog = delta.catalog.withTable(table);
    new JobReplay(delta)
        .updateJob(
            JobUpdate.newBuilder()
                .setJobId(rewrite.getJobId())
                .setState(Job.State.SUCCEEDED)
                .build());
  }

  void requireNoRewrite(Table table) {
    Optional<Rewrite> rewrite = delta.catalog.rewrites().find(table.id());
    require(
        rewrite.isEmpty(),
        ErrorCode.INVALID_ARGUMENT,
        "Table '%s' is being rewritten by jobId=%d. Wait until SHOW ALTER TABLE COLUMN shows its end, or run CANCEL ALTER TABLE COLUMN",
        table.name(),
        rewrite.map(Rewrite::getJobId).orElse(0L));
  }

  private Rewrite getRewrite(long tableId) {
    return delta.catalog.rewrites().find(tableId).orElseThrow(() -> createConflict("it has ended"));
  }

  private void putRewrite(long tableId, Rewrite.Builder rewrite) {
    putRewrites(delta.catalog.rewrites().withRewrite(tableId, rewrite.build()));
  }

  private void putRewrites(Rewrites rewrites) {
    delta.catalog = delta.catalog.withRewrites(rewrites);
  }

  private static YardmasterException createConflict(String cause) {
    return new YardmasterException(ErrorCode.CONFLICT, "The rewrite cannot proceed: " + cause);
  }
}
