package io.yardmaster.adoption.check;

import com.google.common.collect.Lists;
import io.yardmaster.adoption.check.Finding.Kind;
import io.yardmaster.adoption.tier.StorageTier;
import io.yardmaster.adoption.tier.StoredReplica;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.engine.vector.BucketHash;
import io.yardmaster.ingest.row.PartitionRouter;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.Table;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.ColumnBatch;
import io.yardmaster.protocol.ExecuteFragmentRequest;
import io.yardmaster.protocol.FetchPageRequest;
import io.yardmaster.protocol.Page;
import io.yardmaster.protocol.Plan;
import io.yardmaster.protocol.ReplicaInfo;
import io.yardmaster.protocol.Request;
import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Reads a few rows of every partition, and checks that the manifest would route them to where they
 * are. Nodes know nothing of partition bounds, distribution columns or bucket order, so no other
 * check can find a mistake in those, which would make pruning skip rows.
 */
record RoutingCheck(StorageTier tier) {
  private static final int TABLETS_PER_PARTITION = 2;
  private static final int ROWS_PER_TABLET = 16;
  private static final Duration SCAN_TIMEOUT = Duration.ofSeconds(30);

  private record Sample(ObservedPartition observed, int bucket, StoredReplica replica) {}

  List<Finding> checkPartitions(Collection<ObservedPartition> partitions) {
    Map<Long, List<Sample>> samplesByNode =
        partitions.stream()
            .flatMap(RoutingCheck::chooseSamples)
            .collect(Collectors.groupingBy(sample -> sample.replica().node().id()));
    return tier.mapNodes("Sampling rows", samplesByNode.values(), this::checkSamples).stream()
        .flatMap(List::stream)
        .toList();
  }

  /**
   * Starts at a bucket that depends on the partition, so that a table's samples cover all buckets.
   */
  private static Stream<Sample> chooseSamples(ObservedPartition observed) {
    long offset = HashCommon.mix(observed.partition().id());
    return observed
        .streamBuckets()
        .mapToObj(index -> Math.floorMod(offset + index, observed.usableReplicas().size()))
        .flatMap(
            bucket ->
                observed
                    .findNewestReplica(bucket)
                    .filter(replica -> replica.info().getRowCount() > 0)
                    .map(replica -> new Sample(observed, bucket, replica))
                    .stream())
        .limit(TABLETS_PER_PARTITION);
  }

  private List<Finding> checkSamples(List<Sample> samplesOfNode) {
    List<Finding> findings = new ArrayList<>();
    try {
      samplesOfNode.forEach(sample -> checkSample(sample).ifPresent(findings::add));
    } catch (YardmasterException e) {
      findings.add(new Finding(Kind.UNSAMPLED_NODE, e.getMessage()));
    }
    return findings;
  }

  private Optional<Finding> checkSample(Sample sample) {
    Table table = sample.observed().table();
    List<Integer> hashIds = table.definition().getDistribution().getColumnIdsList();
    List<Integer> keyIds = table.definition().getPartitioning().getColumnIdsList();
    List<Integer> columnIds = Stream.concat(hashIds.stream(), keyIds.stream()).distinct().toList();
    List<Column> columns =
        columnIds.stream()
            .map(id -> table.definition().getColumns(table.getColumnIndex(id)).getColumn())
            .toList();
    for (Batch rows : readRows(sample.replica(), columns)) {
      if (!hashIds.isEmpty()
          && !isInBucket(
              rows.selectColumns(Lists.transform(hashIds, columnIds::indexOf)), sample)) {
        return Optional.of(
            Kind.WRONG_ROUTING.createFinding(
                "%s has a row that does not hash to bucket %d of %s",
                sample.replica(), sample.bucket(), sample.observed()));
      }
      if (!isInPartition(
          rows.selectColumns(Lists.transform(keyIds, columnIds::indexOf)),
          sample.observed().partition())) {
        return Optional.of(
            Kind.WRONG_ROUTING.createFinding(
                "%s has a row outside the values of %s", sample.replica(), sample.observed()));
      }
    }
    return Optional.empty();
  }

  private static boolean isInBucket(Batch keys, Sample sample) {
    int bucketCount = sample.observed().partition().layout().getBucketCount();
    return Arrays.stream(BucketHash.getBuckets(keys, bucketCount))
        .allMatch(bucket -> bucket == sample.bucket());
  }

  private static boolean isInPartition(Batch keys, Partition partition) {
    PartitionIndex index =
        PartitionIndex.EMPTY.plus(new PartitionIndex.Entry(partition.id(), partition.definition()));
    return IntStream.range(0, keys.getRowCount())
        .allMatch(row -> index.findByKey(PartitionRouter.createKey(keys, row)).isPresent());
  }

  private List<Batch> readRows(StoredReplica replica, List<Column> columns) {
    ReplicaInfo info = replica.info();
    long queryId = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
    ExecuteFragmentRequest.Builder fragment =
        ExecuteFragmentRequest.newBuilder()
            .setQueryId(queryId)
            .setInlineFirstPage(true)
            .setTimeoutMillis(SCAN_TIMEOUT.toMillis());
    Plan.Builder plan = fragment.getPlanBuilder();
    plan.addScanReplicasBuilder()
        .addTabletIds(info.getTabletId())
        .addReplicaIds(info.getReplicaId())
        .addVersions(info.getContiguousVersion());
    plan.addNodesBuilder().getScanBuilder().addAllColumns(columns);
    plan.addNodesBuilder().addInputs(0).getSortBuilder().setLimit(ROWS_PER_TABLET);

    Page page =
        tier.callNode(replica.node(), Request.newBuilder().setExecuteFragment(fragment))
            .getExecuteFragment()
            .getPage();
    List<ColumnBatch> batches = new ArrayList<>(page.getBatchesList());
    while (!page.getLast()) {
      FetchPageRequest.Builder fetch =
          FetchPageRequest.newBuilder().setQueryId(queryId).setPageIndex(page.getPageIndex() + 1);
      page =
          tier.callNode(replica.node(), Request.newBuilder().setFetchPage(fetch))
              .getFetchPage()
              .getPage();
      batches.addAll(page.getBatchesList());
    }
    return Lists.transform(
        batches, batch -> BatchCodec.decode(batch, Lists.transform(columns, Column::getType)));
  }
}
