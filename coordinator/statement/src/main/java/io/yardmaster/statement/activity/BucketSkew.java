package io.yardmaster.statement.activity;

import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PlacedReplica;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.Table;
import io.yardmaster.statement.support.ReplicaFetcher;
import io.yardmaster.statement.support.Tables;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Measures the skew of tables: the stored rows of the largest bucket in the largest partition,
 * divided by the mean of that partition's buckets. It makes one call to each node.
 */
public final class BucketSkew {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private BucketSkew() {}

  /** Returns the skew by table id. It omits empty tables, and those with an unreported bucket. */
  public static CompletableFuture<Map<Long, Double>> measureTables(
      ClusterContext cluster, MetadataImage image, Collection<Table> tables) {
    List<Partition> partitions =
        tables.stream()
            .flatMap(
                table ->
                    Tables.getPartitions(image, table, List.of()).stream()
                        .filter(partition -> !partition.isEmpty())
                        .max(Comparator.comparingLong(Partition::rowCount))
                        .stream())
            .toList();
    List<PlacedReplica> replicas =
        partitions.stream()
            .flatMap(
                partition ->
                    IntStream.range(0, partition.layout().getBucketCount())
                        .mapToObj(bucket -> selectReplica(cluster, partition, bucket)))
            .toList();
    ReplicaFetcher fetcher =
        new ReplicaFetcher(cluster, image, TIMEOUT, /* includesRowsets= */ false);
    Map<Long, Long> rowCountsByTabletId = new ConcurrentHashMap<>();
    return CompletableFuture.allOf(
            PlacedReplica.groupByNode(replicas).entrySet().stream()
                .map(
                    node ->
                        fetcher
                            .fetchReplicas(node.getKey(), node.getValue())
                            .thenAccept(
                                reply ->
                                    reply
                                        .orElse(List.of())
                                        .forEach(
                                            replica ->
                                                rowCountsByTabletId.put(
                                                    replica.getTabletId(), replica.getRowCount()))))
                .toArray(CompletableFuture<?>[]::new))
        .thenApplyAsync(
            _ -> computeSkews(partitions, rowCountsByTabletId), Thread::startVirtualThread);
  }

  private static PlacedReplica selectReplica(
      ClusterContext cluster, Partition partition, int bucket) {
    return partition.layout().getTablet(bucket).replicas().stream()
        .min(
            Comparator.comparing((Replica replica) -> !replica.isVoting())
                .thenComparing(replica -> cluster.topology().getHealth(replica.nodeId())))
        .map(replica -> new PlacedReplica(partition, bucket, replica))
        .orElseThrow();
  }

  private static Map<Long, Double> computeSkews(
      List<Partition> partitions, Map<Long, Long> rowCountsByTabletId) {
    Map<Long, Double> skews = new HashMap<>();
    for (Partition partition : partitions) {
      LongSummaryStatistics rowCounts =
          IntStream.range(0, partition.layout().getBucketCount())
              .mapToLong(
                  bucket ->
                      rowCountsByTabletId.getOrDefault(partition.layout().getTabletId(bucket), -1L))
              .summaryStatistics();
      if (rowCounts.getMin() >= 0 && rowCounts.getMax() > 0) {
        skews.put(partition.tableId(), (double) rowCounts.getMax() / rowCounts.getAverage());
      }
    }
    return skews;
  }
}
