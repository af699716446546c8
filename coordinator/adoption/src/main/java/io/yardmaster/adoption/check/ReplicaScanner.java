package io.yardmaster.adoption.check;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import io.yardmaster.adoption.tier.ReachedNode;
import io.yardmaster.adoption.tier.StorageTier;
import io.yardmaster.adoption.tier.StoredReplica;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.metadata.Table;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.ColumnBatch;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.ExecuteFragmentRequest;
import io.yardmaster.protocol.Expression;
import io.yardmaster.protocol.Plan;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.protocol.ReplicaInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads the published rows of some tablets of one table from one node that no master manages. */
record ReplicaScanner(StorageTier tier, List<ScannedTablet> tablets) {
  private static final int TABLETS_PER_FRAGMENT = 128;
  private static final Duration MIN_TIMEOUT = Duration.ofSeconds(60);
  private static final long MIN_ROWS_PER_SECOND = 100_000;

  record ScannedTablet(ObservedPartition observed, int bucket, StoredReplica replica) {}

  /** Returns the newest replica of each tablet that has published rows. */
  static Stream<ScannedTablet> streamTablets(ObservedPartition observed) {
    return observed
        .streamBuckets()
        .boxed()
        .flatMap(
            bucket ->
                observed
                    .findNewestReplica(bucket)
                    .filter(replica -> replica.info().getRowCount() > 0)
                    .map(replica -> new ScannedTablet(observed, bucket, replica))
                    .stream());
  }

  /**
   * Passes each tablet with published rows to {@code check} once, and returns the distinct
   * findings.
   */
  static List<Finding> checkTablets(
      StorageTier tier,
      String stepName,
      Collection<ObservedPartition> partitions,
      Function<ReplicaScanner, Collection<Finding>> check) {
    Map<Long, List<ScannedTablet>> tabletsByNode =
        partitions.stream()
            .flatMap(ReplicaScanner::streamTablets)
            .collect(Collectors.groupingBy(tablet -> tablet.replica().node().id()));
    return tier
        .mapNodes(stepName, tabletsByNode.values(), tablets -> checkNode(tier, tablets, check))
        .stream()
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  private static List<Finding> checkNode(
      StorageTier tier,
      List<ScannedTablet> tablets,
      Function<ReplicaScanner, Collection<Finding>> check) {
    List<Finding> findings = new ArrayList<>();
    try {
      for (Collection<ScannedTablet> tabletsOfTable :
          Multimaps.index(tablets, tablet -> tablet.observed().table().id()).asMap().values()) {
        Iterables.partition(tabletsOfTable, TABLETS_PER_FRAGMENT)
            .forEach(batch -> findings.addAll(check.apply(new ReplicaScanner(tier, batch))));
      }
    } catch (YardmasterException e) {
      findings.add(new Finding(Finding.Kind.UNSAMPLED_NODE, e.getMessage()));
    }
    return findings;
  }

  static PlanNode createLimit(int rowCount) {
    return PlanNode.newBuilder().setSort(PlanNode.Sort.newBuilder().setLimit(rowCount)).build();
  }

  Table getTable() {
    return tablets.getFirst().observed().table();
  }

  /** Returns whether {@code predicate}, which refers to {@code columns}, is true for any row. */
  boolean hasMatchingRow(List<Column> columns, Expression predicate) {
    PlanNode filter =
        PlanNode.newBuilder()
            .setFilter(PlanNode.Filter.newBuilder().setPredicate(predicate))
            .build();
    return readRows(columns, _ -> List.of(filter, createLimit(1))).stream()
        .anyMatch(rows -> rows.getRowCount() > 0);
  }

  /**
   * Returns {@code columns} and the tablet_id of the few rows that pass their tablet's chain of
   * {@code operators}.
   */
  List<Batch> readRows(List<Column> columns, Function<ScannedTablet, List<PlanNode>> operators) {
    ReachedNode node = tablets.getFirst().replica().node();
    long rowCount =
        tablets.stream().mapToLong(tablet -> tablet.replica().info().getRowCount()).sum();
    Duration timeout = MIN_TIMEOUT.plusSeconds(rowCount / MIN_ROWS_PER_SECOND);
    ExecuteFragmentRequest.Builder fragment = ExecuteFragmentRequest.newBuilder();
    Plan.Builder plan = fragment.getPlanBuilder();
    List<Integer> limitIndexes = new ArrayList<>();
    for (ScannedTablet tablet : tablets) {
      ReplicaInfo info = tablet.replica().info();
      plan.addNodesBuilder()
          .getScanBuilder()
          .addAllColumns(columns)
          .setIncludeTabletId(true)
          .setReplicasIndex(plan.getScanReplicasCount());
      plan.addScanReplicasBuilder()
          .addTabletIds(info.getTabletId())
          .addReplicaIds(info.getReplicaId())
          .addVersions(info.getContiguousVersion());
      for (PlanNode operator : operators.apply(tablet)) {
        plan.addNodes(operator.toBuilder().addInputs(plan.getNodesCount() - 1));
      }
      limitIndexes.add(plan.getNodesCount() - 1);
    }
    plan.addNodesBuilder()
        .addAllInputs(limitIndexes)
        .setUnionAll(PlanNode.UnionAll.getDefaultInstance());

    List<ColumnBatch> batches = tier.runFragment(node, fragment, timeout);
    List<DataType> types =
        Stream.concat(columns.stream().map(Column::getType), Stream.of(Types.BIGINT)).toList();
    return Lists.transform(batches, batch -> BatchCodec.decode(batch, types));
  }
}
