package io.yardmaster.statement.write;

import io.yardmaster.ingest.IngestSettings;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PlacedReplica;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Command.ReleasePredicates.FoldedVersions;
import io.yardmaster.metadata.proto.RetainedPredicates;
import io.yardmaster.protocol.ReplicaInfo;
import io.yardmaster.statement.session.StatementContext;
import io.yardmaster.statement.support.ReplicaFetcher;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Finds the delete predicates that nodes have dropped by a merge from version 1 (P4). */
record FoldedPredicates(StatementContext context) {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

  /** Journals that the predicates which all replicas of a tablet have dropped no longer count. */
  void releasePredicates() {
    List<Partition> partitions =
        context.getImage().partitions().values().stream()
            .filter(partition -> streamOldEntries(partition).findAny().isPresent())
            .toList();
    Map<Long, Long> versionsByReplicaId = fetchFoldedVersions(partitions);
    Command.ReleasePredicates.Builder command = Command.ReleasePredicates.newBuilder();
    for (Partition partition : partitions) {
      FoldedVersions.Builder folded = FoldedVersions.newBuilder().setPartitionId(partition.id());
      for (int bucket = 0; bucket < partition.layout().getBucketCount(); bucket++) {
        long mergedVersion =
            partition.layout().getTablet(bucket).replicas().stream()
                .mapToLong(replica -> versionsByReplicaId.getOrDefault(replica.id(), 0L))
                .min()
                .orElse(0);
        folded.addTabletVersions(findReleasableVersion(partition, bucket, mergedVersion));
      }
      if (folded.getTabletVersionsList().stream().anyMatch(version -> version > 0)) {
        command.addPartitions(folded);
      }
    }
    if (command.getPartitionsCount() > 0) {
      context.executeCommand(Command.newBuilder().setReleasePredicates(command));
      var _ = context.awaitResult(context.getCluster().metadata().awaitReadBarrier());
    }
  }

  /** Returns the version of the bucket's last predicate that can be released, or 0. */
  private long findReleasableVersion(Partition partition, int bucket, long mergedVersion) {
    return streamOldEntries(partition)
        .mapToLong(entry -> entry.getTabletVersions(bucket))
        .filter(version -> version <= mergedVersion)
        .max()
        .orElse(0);
  }

  /**
   * A merge's inputs stay in the heap for a while (P5). Releasing only older predicates than that
   * limits those that are released and not yet freed to one more budget.
   */
  private Stream<RetainedPredicates> streamOldEntries(Partition partition) {
    long maxTimeMillis =
        context
            .getStartTime()
            .minus(
                context.getCluster().settings().get(IngestSettings.DELETE_PREDICATE_RELEASE_DELAY))
            .toEpochMilli();
    return partition.writes().retainedPredicates().stream()
        .filter(entry -> entry.getLastCommitTimeMillis() <= maxTimeMillis);
  }

  /** Returns the end of each replica's first rowset, if its node answers. */
  private Map<Long, Long> fetchFoldedVersions(List<Partition> partitions) {
    ReplicaFetcher fetcher =
        new ReplicaFetcher(
            context.getCluster(), context.getImage(), CALL_TIMEOUT, /* includesRowsets= */ true);
    List<CompletableFuture<Optional<List<ReplicaInfo>>>> replies = new ArrayList<>();
    PlacedReplica.groupByNode(PlacedReplica.listReplicas(partitions))
        .forEach((nodeId, replicas) -> replies.add(fetcher.fetchReplicas(nodeId, replicas)));
    Map<Long, Long> versionsByReplicaId = new HashMap<>();
    for (CompletableFuture<Optional<List<ReplicaInfo>>> reply : replies) {
      for (ReplicaInfo replica : context.awaitResult(reply).orElse(List.of())) {
        if (replica.getRowsetsCount() > 0) {
          versionsByReplicaId.put(replica.getReplicaId(), replica.getRowsets(0).getEndVersion());
        }
      }
    }
    return versionsByReplicaId;
  }
}
