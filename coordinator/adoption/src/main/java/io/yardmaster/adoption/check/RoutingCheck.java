package io.yardmaster.adoption.check;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.yardmaster.adoption.check.Finding.Kind;
import io.yardmaster.adoption.check.ReplicaScanner.ScannedTablet;
import io.yardmaster.adoption.tier.StorageTier;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BucketHash;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.ingest.row.PartitionRouter;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.proto.Partitioning;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.PlanNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Checks that the manifest would route the stored rows to where they are. Nodes know nothing of
 * partition bounds, distribution columns or bucket order, so no other check can find a mistake in
 * those, which would make pruning skip rows.
 *
 * @param sampleOnly whether to compare only a tablet's first rows with its partition's values
 */
record RoutingCheck(StorageTier tier, boolean sampleOnly) {
  private static final int ROWS_PER_TABLET = 8;

  List<Finding> checkPartitions(Collection<ObservedPartition> partitions) {
    return ReplicaScanner.checkTablets(
        tier, "Checking the routing of rows", partitions, this::checkTablets);
  }

  /**
   * Nodes cannot scan staged rows. Both coordinators allocate tablet ids in bucket order, which is
   * the only evidence for that order.
   */
  static Optional<Finding> checkStagedRows(ObservedPartition observed, Set<Long> listedTxnIds) {
    List<Long> tabletIds = Lists.transform(observed.partition().layout().getTablets(), Tablet::id);
    if (tabletIds.size() - ReplicaScanner.streamTablets(observed).count() <= 1
        || Collections.disjoint(observed.getStagedTxnIds(), listedTxnIds)
        || Comparators.isInOrder(tabletIds, Comparator.naturalOrder())) {
      return Optional.empty();
    }
    return Optional.of(
        Kind.UNSAMPLED_ROWS.createFinding(
            "the tablet ids of %s do not ascend, and its staged rows cannot confirm that bucket order",
            observed));
  }

  /** Nothing confirms the values of a partition whose rows are all pre-committed. */
  static Optional<Finding> checkPrecommittedRows(
      ObservedPartition observed, Set<Long> listedTxnIds) {
    if (observed.table().definition().getPartitioning().getColumnIdsCount() == 0
        || ReplicaScanner.streamTablets(observed).findAny().isPresent()
        || observed.hasUnpublishedVersion()
        || Collections.disjoint(observed.getStagedTxnIds(), listedTxnIds)) {
      return Optional.empty();
    }
    return Optional.of(
        Kind.UNSAMPLED_VALUES.createFinding(
            "all rows of %s are staged, so its values are unchecked", observed));
  }

  private List<Finding> checkTablets(ReplicaScanner scanner) {
    Table table = scanner.getTable();
    List<Integer> hashIds = table.definition().getDistribution().getColumnIdsList();
    Partitioning partitioning = table.definition().getPartitioning();
    List<Finding> findings = new ArrayList<>();
    for (ScannedTablet tablet :
        findMisroutedTablets(scanner, hashIds, _ -> selectSample(), RoutingCheck::isInBucket)) {
      findings.add(
          Kind.WRONG_ROUTING.createFinding(
              "%s has a row that does not hash to bucket %d of %s",
              tablet.replica(), tablet.bucket(), tablet.observed()));
    }
    for (Function<ScannedTablet, List<PlanNode>> selection : listKeySelections(partitioning)) {
      for (ScannedTablet tablet :
          findMisroutedTablets(
              scanner, partitioning.getColumnIdsList(), selection, RoutingCheck::isInPartition)) {
        findings.add(
            Kind.WRONG_ROUTING.createFinding(
                "%s has a row outside the values of %s", tablet.replica(), tablet.observed()));
      }
    }
    return findings;
  }

  /** If a partition holds the keys that these select from a tablet, it holds all of its keys. */
  private List<Function<ScannedTablet, List<PlanNode>>> listKeySelections(
      Partitioning partitioning) {
    int keyCount = partitioning.getColumnIdsCount();
    if (sampleOnly) {
      return List.of(_ -> selectSample());
    }
    if (partitioning.getKind() == Partitioning.Kind.LIST) {
      return List.of(tablet -> selectDistinctKeys(keyCount, tablet));
    }
    return List.of(
        _ -> selectFirstKey(keyCount, /* descending= */ false),
        _ -> selectFirstKey(keyCount, /* descending= */ true));
  }

  private static List<PlanNode> selectSample() {
    return List.of(ReplicaScanner.createLimit(ROWS_PER_TABLET));
  }

  private static List<PlanNode> selectFirstKey(int keyCount, boolean descending) {
    PlanNode.Builder sort = ReplicaScanner.createLimit(1).toBuilder();
    for (int column = 0; column < keyCount; column++) {
      sort.getSortBuilder()
          .addKeysBuilder()
          .setColumn(column)
          .setDescending(descending)
          .setNullsFirst(!descending);
    }
    return List.of(sort.build());
  }

  private static List<PlanNode> selectDistinctKeys(int keyCount, ScannedTablet tablet) {
    PlanNode.Builder distinct = PlanNode.newBuilder();
    // The tablet_id follows the keys.
    IntStream.rangeClosed(0, keyCount).forEach(distinct.getAggregateBuilder()::addGroupColumns);
    int listedCount = tablet.observed().partition().definition().getListKeysCount();
    return List.of(distinct.build(), ReplicaScanner.createLimit(listedCount + 1));
  }

  private static List<ScannedTablet> findMisroutedTablets(
      ReplicaScanner scanner,
      List<Integer> columnIds,
      Function<ScannedTablet, List<PlanNode>> selection,
      BiPredicate<Batch, ScannedTablet> isRouted) {
    if (columnIds.isEmpty()) {
      return List.of();
    }
    List<Column> columns =
        Lists.transform(columnIds, id -> scanner.getTable().getColumn(id).getColumn());
    Map<Long, ScannedTablet> tabletsById =
        Maps.uniqueIndex(scanner.tablets(), tablet -> tablet.replica().info().getTabletId());
    List<ScannedTablet> misrouted = new ArrayList<>();
    for (Batch rows : scanner.readRows(columns, selection)) {
      for (Batch tabletRows : splitByTablet(rows)) {
        ScannedTablet tablet =
            requireNonNull(tabletsById.get((Long) tabletRows.getRow(0).getLast()));
        if (!isRouted.test(
            tabletRows.selectColumns(IntStream.range(0, columns.size()).boxed().toList()),
            tablet)) {
          misrouted.add(tablet);
        }
      }
    }
    return misrouted;
  }

  /** Returns the runs of rows with the same tablet_id, which is the last column. */
  private static List<Batch> splitByTablet(Batch rows) {
    Vector tabletIds = rows.getColumn(rows.getColumnCount() - 1);
    List<Batch> runs = new ArrayList<>();
    int start = 0;
    for (int end = 1; end <= rows.getRowCount(); end++) {
      if (end == rows.getRowCount() || tabletIds.getLong(end) != tabletIds.getLong(start)) {
        runs.add(rows.slice(start, end));
        start = end;
      }
    }
    return runs;
  }

  private static boolean isInBucket(Batch keys, ScannedTablet tablet) {
    int bucketCount = tablet.observed().partition().layout().getBucketCount();
    return Arrays.stream(BucketHash.getBuckets(keys, bucketCount))
        .allMatch(bucket -> bucket == tablet.bucket());
  }

  private static boolean isInPartition(Batch keys, ScannedTablet tablet) {
    Partition partition = tablet.observed().partition();
    PartitionIndex index =
        PartitionIndex.EMPTY.plus(
            new PartitionIndex.Entry(
                partition.id(), partition.definition().toBuilder().clearStaging().build()));
    return IntStream.range(0, keys.getRowCount())
        .allMatch(row -> index.findByKey(PartitionRouter.createKey(keys, row)).isPresent());
  }
}
