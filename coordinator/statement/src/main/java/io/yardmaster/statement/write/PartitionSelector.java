package io.yardmaster.statement.write;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.PartitionVersion;
import io.yardmaster.query.pruning.ScanPruner;
import io.yardmaster.statement.support.Tables;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the partitions that an UPDATE or DELETE depends on, so that it leaves the others alone. */
record PartitionSelector(MetadataImage image, Table table) {
  /** Returns the partitions of the table that {@code plan} reads, with their visible versions. */
  List<PartitionVersion> findReadVersions(LogicalPlan plan) {
    return Streams.stream(Traverser.forTree(LogicalPlan::getInputs).depthFirstPreOrder(plan))
        .flatMap(
            node ->
                node instanceof LogicalPlan.Scan scan && scan.tableId() == table.id()
                    ? selectPartitions(scan.partitionNames(), scan.columns(), scan.predicate())
                    : Stream.empty())
        .map(partition -> createVersion(partition, partition.visibleVersion()))
        .distinct()
        .toList();
  }

  /**
   * Returns the versions that must still be current when a delete predicate commits in {@code
   * targets}. A concurrent load into a target and into a partition that was skipped as empty would
   * otherwise lose only part of its rows.
   *
   * <p>Either side detects such a load. The empty partitions rarely conflict, and the master adds
   * those that are newer than the snapshot. With automatic partitions, loads create those often. A
   * retry names the targets too, because only a commit with read versions passes the master's hold.
   */
  List<PartitionVersion> findDeletePreconditions(List<Partition> targets, boolean isRetry) {
    Stream<Partition> partitions =
        isRetry || table.definition().getPartitioning().getAutomatic()
            ? targets.stream()
            : Tables.getPartitions(image, table, List.of()).stream()
                .filter(partition -> partition.committedVersion() == Partition.INITIAL_VERSION);
    return partitions
        .map(partition -> createVersion(partition, partition.committedVersion()))
        .toList();
  }

  /**
   * Returns those of the named partitions that may have a committed row that satisfies {@code
   * predicate}.
   */
  Stream<Partition> selectPartitions(
      List<String> names, List<Column> columns, @Nullable Expr predicate) {
    Set<Long> matchingIds =
        new ScanPruner()
                .selectPartitions(
                    image, table, columns, predicate == null ? List.of() : predicate.getConjuncts())
                .stream()
                .map(scan -> scan.partition().id())
                .collect(Collectors.toSet());
    // The pruner skips a partition without visible rows, even if its first load has committed.
    return Tables.getPartitions(image, table, names).stream()
        .filter(
            partition ->
                matchingIds.contains(partition.id())
                    || (partition.isEmpty()
                        && partition.committedVersion() > Partition.INITIAL_VERSION));
  }

  /**
   * Returns whether a pre-commit needs keys in {@code partitionIds}, and others can be deleted
   * beside it.
   */
  boolean hasPrecommittedUpdate(List<Long> partitionIds) {
    return image.unfinishedTransactions().values().stream()
        .map(UnfinishedTransaction::getStatus)
        .filter(
            status ->
                status.getTableId() == table.id()
                    && status.getState() == TransactionState.PRECOMMITTED)
        .flatMap(status -> status.getPartitionsList().stream())
        .anyMatch(
            write -> write.getKeysReadIndex() > 0 && partitionIds.contains(write.getPartitionId()));
  }

  static PartitionVersion createVersion(Partition partition, long version) {
    return PartitionVersion.newBuilder().setPartitionId(partition.id()).setVersion(version).build();
  }
}
