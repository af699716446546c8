package io.yardmaster.adoption.check;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import io.yardmaster.adoption.check.Finding.Kind;
import io.yardmaster.adoption.tier.StorageTier;
import io.yardmaster.adoption.tier.StoredReplica;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BucketHash;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.ingest.row.PartitionRouter;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.protocol.Column;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Reads a few rows of every tablet, and checks that the manifest would route them to where they
 * are. Nodes know nothing of partition bounds, distribution columns or bucket order, so no other
 * check can find a mistake in those, which would make pruning skip rows.
 */
record RoutingCheck(StorageTier tier) {
  private static final int ROWS_PER_TABLET = 8;

  private static final Duration SCAN_TIMEOUT = Duration.ofSeconds(30);

  private record Sample(ObservedPartition observed, int bucket, StoredReplica replica) {}

  List<Finding> checkPartitions(Collection<ObservedPartition> partitions) {
    Map<Long, List<Sample>> samplesByNode =
        partitions.stream()
            .flatMap(RoutingCheck::chooseSamples)
            .collect(Collectors.groupingBy(sample -> sample.replica().node().id()));
    return tier.mapNodes("Sampling rows", samplesByNode.values(), this::checkNode).stream()
        .flatMap(List::stream)
        .toList();
  }

  /**
   * Nodes cannot scan staged rows. Both coordinators allocate tablet ids in bucket order, which is
   * the only evidence for that order. Nothing confirms the values of a partition without published
   * rows.
   */
  static Optional<Finding> checkStagedRows(ObservedPartition observed, Set<Long> listedTxnIds) {
    int bucketCount = observed.usableReplicas().size();
    long sampleCount = chooseSamples(observed).count();
    if (sampleCount == bucketCount
        || Collections.disjoint(observed.getStagedTxnIds(), listedTxnIds)) {
      return Optional.empty();
    }
    List<Long> tabletIds = Lists.transform(observed.partition().layout().getTablets(), Tablet::id);
    if (bucketCount - sampleCount > 1
        && !Comparators.isInOrder(tabletIds, Comparator.naturalOrder())) {
      return Optional.of(
          Kind.UNSAMPLED_ROWS.createFinding(
              "the tablet ids of %s do not ascend, and its staged rows cannot confirm that bucket order",
              observed));
    }
    return sampleCount == 0
            && observed.table().definition().getPartitioning().getColumnIdsCount() > 0
        ? Optional.of(
            Kind.UNSAMPLED_VALUES.createFinding(
                "all rows of %s are staged, so its values are unchecked", observed))
        : Optional.empty();
  }

  private static Stream<Sample> chooseSamples(ObservedPartition observed) {
    return observed
        .streamBuckets()
        .boxed()
        .flatMap(
            bucket ->
                observed
                    .findNewestReplica(bucket)
                    .filter(replica -> replica.info().getRowCount() > 0)
                    .map(replica -> new Sample(observed, bucket, replica))
                    .stream());
  }

  private List<Finding> checkNode(List<Sample> samples) {
    List<Finding> findings = new ArrayList<>();
    try {
      for (Collection<Sample> samplesOfTable :
          Multimaps.index(samples, sample -> sample.observed().table().id()).asMap().values()) {
        Iterables.partition(samplesOfTable, ReplicaScanner.TABLETS_PER_FRAGMENT)
            .forEach(batch -> findings.addAll(checkTablets(batch)));
      }
    } catch (YardmasterException e) {
      findings.add(new Finding(Kind.UNSAMPLED_NODE, e.getMessage()));
    }
    return findings;
  }

  /** {@code samples} belong to one table and one node. */
  private Set<Finding> checkTablets(List<Sample> samples) {
    Table table = samples.getFirst().observed().table();
    List<Integer> hashIds = table.definition().getDistribution().getColumnIdsList();
    List<Integer> keyIds = table.definition().getPartitioning().getColumnIdsList();
    List<Integer> columnIds = Stream.concat(hashIds.stream(), keyIds.stream()).distinct().toList();
    List<Column> columns = columnIds.stream().map(id -> table.getColumn(id).getColumn()).toList();
    Map<Long, Sample> samplesByTabletId =
        Maps.uniqueIndex(samples, sample -> sample.replica().info().getTabletId());
    Set<Finding> findings = new LinkedHashSet<>();
    for (Batch rows :
        new ReplicaScanner(tier, ROWS_PER_TABLET, SCAN_TIMEOUT)
            .readRows(Lists.transform(samples, Sample::replica), columns, Optional.empty())) {
      for (Batch tabletRows : splitByTablet(rows)) {
        Sample sample =
            requireNonNull(samplesByTabletId.get((Long) tabletRows.getRow(0).getLast()));
        if (!hashIds.isEmpty()
            && !isInBucket(
                tabletRows.selectColumns(Lists.transform(hashIds, columnIds::indexOf)), sample)) {
          findings.add(
              Kind.WRONG_ROUTING.createFinding(
                  "%s has a row that does not hash to bucket %d of %s",
                  sample.replica(), sample.bucket(), sample.observed()));
        }
        if (!isInPartition(
            tabletRows.selectColumns(Lists.transform(keyIds, columnIds::indexOf)),
            sample.observed().partition())) {
          findings.add(
              Kind.WRONG_ROUTING.createFinding(
                  "%s has a row outside the values of %s", sample.replica(), sample.observed()));
        }
      }
    }
    return findings;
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

  private static boolean isInBucket(Batch keys, Sample sample) {
    int bucketCount = sample.observed().partition().layout().getBucketCount();
    return Arrays.stream(BucketHash.getBuckets(keys, bucketCount))
        .allMatch(bucket -> bucket == sample.bucket());
  }

  private static boolean isInPartition(Batch keys, Partition partition) {
    PartitionIndex index =
        PartitionIndex.EMPTY.plus(
            new PartitionIndex.Entry(
                partition.id(), partition.definition().toBuilder().clearStaging().build()));
    return IntStream.range(0, keys.getRowCount())
        .allMatch(row -> index.findByKey(PartitionRouter.createKey(keys, row)).isPresent());
  }
}
