package io.yardmaster.adoption.check;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import io.yardmaster.adoption.tier.StorageTier;
import io.yardmaster.adoption.tier.StoredReplica;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.engine.vector.Vector;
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
import java.util.stream.LongStream;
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
    return runPlan(
        createScans(columns, operators),
        Stream.concat(columns.stream().map(Column::getType), Stream.of(Types.BIGINT)).toList());
  }

  /**
   * Returns how often the tablets have each of {@code rows}, which are values of {@code columns}.
   */
  long[] countOccurrences(List<Column> columns, Batch rows) {
    Plan.Builder plan = createScans(columns, _ -> List.of());
    int scanIndex = plan.getNodesCount() - 1;
    Vector rowIndexes =
        Vector.wrap(Types.BIGINT, LongStream.range(0, rows.getRowCount()).toArray());
    plan.addNodesBuilder()
        .getValuesBuilder()
        .addAllTypes(Lists.transform(columns, Column::getType))
        .addTypes(Types.BIGINT)
        .addBatches(
            BatchCodec.encode(rows.appendColumns(Batch.of(rows.getRowCount(), rowIndexes))));
    PlanNode.Join.Builder join =
        plan.addNodesBuilder()
            .addInputs(scanIndex)
            .addInputs(scanIndex + 1)
            .getJoinBuilder()
            .setKind(PlanNode.Join.Kind.INNER);
    for (int index = 0; index < columns.size(); index++) {
      join.addKeysBuilder().setLeftColumn(index).setRightColumn(index).setNullSafe(true);
    }
    plan.addNodesBuilder()
        .addInputs(scanIndex + 2)
        .getAggregateBuilder()
        // The row index is the last column, and a scan's tablet_id precedes the right columns.
        .addGroupColumns(2 * columns.size() + 1)
        .addCallsBuilder()
        .setFunction(PlanNode.Aggregate.Function.COUNT);
    long[] counts = new long[rows.getRowCount()];
    for (Batch groups : runPlan(plan, List.of(Types.BIGINT, Types.BIGINT))) {
      for (int row = 0; row < groups.getRowCount(); row++) {
        counts[(int) groups.getColumn(0).getLong(row)] = groups.getColumn(1).getLong(row);
      }
    }
    return counts;
  }

  /** The last node of the result is the union of the tablets' chains. */
  private Plan.Builder createScans(
      List<Column> columns, Function<ScannedTablet, List<PlanNode>> operators) {
    Plan.Builder plan = Plan.newBuilder();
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
    return plan;
  }

  private List<Batch> runPlan(Plan.Builder plan, List<DataType> types) {
    long rowCount =
        tablets.stream().mapToLong(tablet -> tablet.replica().info().getRowCount()).sum();
    List<ColumnBatch> batches =
        tier.runFragment(
            tablets.getFirst().replica().node(),
            ExecuteFragmentRequest.newBuilder().setPlan(plan),
            MIN_TIMEOUT.plusSeconds(rowCount / MIN_ROWS_PER_SECOND));
    return Lists.transform(batches, batch -> BatchCodec.decode(batch, types));
  }
}
