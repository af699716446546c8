package io.yardmaster.statement.listing;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.yardmaster.admission.ResourceGroup;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PlacedReplica;
import io.yardmaster.metadata.UnfinishedWrite;
import io.yardmaster.metadata.proto.ReplicaState;
import io.yardmaster.protocol.ReplicaInfo;
import io.yardmaster.statement.session.StatementContext;
import io.yardmaster.statement.support.ReplicaFetcher;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a node says of a replica now. The journal holds no sizes or versions of single replicas.
 *
 * @param unfinishedWrites those into the replica's partition
 */
record ReplicaReport(
    PlacedReplica placement,
    List<UnfinishedWrite> unfinishedWrites,
    boolean nodeAnswered,
    Optional<ReplicaInfo> info) {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  static final int MAX_TABLETS_PER_ROUND = 4_096;

  /** For the requests, replies and reports of three replicas. */
  private static final long HEAP_BYTES_PER_TABLET = 2 << 10;

  /** Fetches the reports as the stream is read. A node that fails to answer is not called again. */
  static Stream<ReplicaReport> fetchReports(List<Partition> partitions, StatementContext context) {
    int maxBucketCount =
        partitions.stream()
            .mapToInt(partition -> partition.layout().getBucketCount())
            .max()
            .orElse(1);
    int partitionsPerRound = Math.ceilDiv(MAX_TABLETS_PER_ROUND, maxBucketCount);
    reserveMemory((long) maxBucketCount * Math.min(partitionsPerRound, partitions.size()), context);
    Set<Long> failedNodeIds = new HashSet<>();
    return Listing.flatMapLazily(
        Lists.partition(partitions, partitionsPerRound).stream(),
        round ->
            fetchRound(
                PlacedReplica.listReplicas(round), context.getImage(), failedNodeIds, context)
                .stream());
  }

  /** Reserves the heap for rounds of {@code tabletCount} tablets, until the statement ends. */
  static void reserveMemory(long tabletCount, StatementContext context) {
    context
        .getParseTreeMemory()
        .reserveBytes(ResourceGroup.RETAINED_PARSE_TREES, HEAP_BYTES_PER_TABLET * tabletCount);
  }

  /**
   * Asks the nodes concurrently, with one call each. It skips and extends {@code failedNodeIds}.
   */
  static List<ReplicaReport> fetchRound(
      List<PlacedReplica> placements,
      MetadataImage image,
      Set<Long> failedNodeIds,
      StatementContext context) {
    ReplicaFetcher fetcher =
        new ReplicaFetcher(context.getCluster(), image, TIMEOUT, /* includesRowsets= */ false);
    Map<Long, CompletableFuture<Optional<List<ReplicaInfo>>>> calls = new HashMap<>();
    Maps.filterKeys(
            PlacedReplica.groupByNode(placements), nodeId -> !failedNodeIds.contains(nodeId))
        .forEach((nodeId, replicas) -> calls.put(nodeId, fetcher.fetchReplicas(nodeId, replicas)));

    Map<Long, ReplicaInfo> infoByReplicaId = new HashMap<>();
    calls.forEach(
        (nodeId, call) ->
            context
                .awaitResult(call)
                .ifPresentOrElse(
                    infos -> infos.forEach(info -> infoByReplicaId.put(info.getReplicaId(), info)),
                    () -> failedNodeIds.add(nodeId)));
    ListMultimap<Long, UnfinishedWrite> writes = UnfinishedWrite.indexByPartition(image);
    return placements.stream()
        .map(
            placement ->
                new ReplicaReport(
                    placement,
                    writes.get(placement.partition().id()),
                    !failedNodeIds.contains(placement.replica().nodeId()),
                    Optional.ofNullable(infoByReplicaId.get(placement.replica().id()))))
        .toList();
  }

  @Nullable Number findNumber(Function<ReplicaInfo, Number> accessor) {
    return info.map(accessor).orElse(null);
  }

  ReplicaReport withWrites(List<UnfinishedWrite> writes) {
    return new ReplicaReport(placement, writes, nodeAnswered, info);
  }

  /** Returns whether the replica has the visible version and every unfinished write. */
  boolean isCurrent() {
    return getStatus().equals("OK");
  }

  boolean isBad() {
    return placement.replica().state() == ReplicaState.QUARANTINED
        || info.filter(ReplicaInfo::getCorrupt).isPresent();
  }

  String getStatus() {
    if (info.isEmpty()) {
      return nodeAnswered ? "MISSING" : "DEAD";
    }
    if (isBad()) {
      return "BAD";
    }
    List<UnfinishedWrite> missingWrites =
        unfinishedWrites.stream()
            .filter(write -> write.includesBucket(placement.bucket()))
            .filter(write -> write.isMissingFrom(placement.bucket(), info.get()))
            .toList();
    if (info.get().getContiguousVersion() < placement.visibleVersion()
        || !missingWrites.stream().allMatch(UnfinishedWrite::isPrecommitted)) {
      return "VERSION_ERROR";
    }
    return missingWrites.isEmpty() ? "OK" : "PRECOMMIT_MISSING";
  }
}
