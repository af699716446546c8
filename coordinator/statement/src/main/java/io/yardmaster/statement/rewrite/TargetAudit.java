package io.yardmaster.statement.rewrite;

import com.google.common.collect.Lists;
import io.yardmaster.common.Futures;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PlacedReplica;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.protocol.ReplicaInfo;
import io.yardmaster.statement.support.ReplicaFetcher;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What the nodes still have of some targets. Nothing reads a target, so the journal does not show
 * that it has lost replicas since it was written, and a switch would delete the intact source.
 * Blocks, and is used by one thread.
 */
final class TargetAudit {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_TABLETS_PER_ROUND = 4_096;

  private final RewriteServices services;
  private final MetadataImage image;
  private final Set<Long> unavailableNodeIds = new HashSet<>();
  private final List<Long> lostSourceIds = new ArrayList<>();
  private @Nullable String shortage;

  private TargetAudit(RewriteServices services, MetadataImage image) {
    this.services = services;
    this.image = image;
  }

  /** Compares the nodes' replicas of {@code targets} with the visible versions in {@code image}. */
  static TargetAudit auditTargets(
      RewriteServices services, List<Partition> targets, MetadataImage image) {
    TargetAudit audit = new TargetAudit(services, image);
    int maxBucketCount =
        targets.stream().mapToInt(target -> target.layout().getBucketCount()).max().orElse(1);
    for (List<Partition> round :
        Lists.partition(targets, Math.ceilDiv(MAX_TABLETS_PER_ROUND, maxBucketCount))) {
      Map<Long, Long> versionsByReplicaId = audit.fetchVersions(round);
      round.forEach(target -> audit.checkTarget(target, versionsByReplicaId));
    }
    return audit;
  }

  /** Returns the sources whose targets have a tablet that no repair can restore. */
  List<Long> getLostSourceIds() {
    return lostSourceIds;
  }

  /** Describes a tablet whose rows are on less than a majority of available replicas. */
  Optional<String> findShortage() {
    return Optional.ofNullable(shortage);
  }

  /** Omits corrupt replicas. A node that is dead or fails to answer is not called again. */
  private Map<Long, Long> fetchVersions(List<Partition> targets) {
    ReplicaFetcher fetcher =
        new ReplicaFetcher(
            services.getCluster(), image, CALL_TIMEOUT, /* includesRowsets= */ false);
    Map<Long, CompletableFuture<Optional<List<ReplicaInfo>>>> calls = new HashMap<>();
    PlacedReplica.groupByNode(PlacedReplica.listReplicas(targets))
        .forEach(
            (nodeId, replicas) -> {
              if (!image.nodes().containsKey(nodeId)) {
                return; // It was dropped, and its replicas cannot return.
              }
              if (unavailableNodeIds.contains(nodeId)
                  || !services.getCluster().topology().isAlive(nodeId)) {
                unavailableNodeIds.add(nodeId);
              } else {
                calls.put(nodeId, fetcher.fetchReplicas(nodeId, replicas));
              }
            });
    Map<Long, Long> versionsByReplicaId = new HashMap<>();
    calls.forEach(
        (nodeId, call) -> {
          Optional<List<ReplicaInfo>> infos = Futures.await(call);
          if (infos.isEmpty()) {
            unavailableNodeIds.add(nodeId);
          }
          infos.orElse(List.of()).stream()
              .filter(info -> !info.getCorrupt())
              .forEach(
                  info ->
                      versionsByReplicaId.put(info.getReplicaId(), info.getContiguousVersion()));
        });
    return versionsByReplicaId;
  }

  private void checkTarget(Partition target, Map<Long, Long> versionsByReplicaId) {
    TabletLayout layout = target.layout();
    for (int bucket = 0; bucket < layout.getBucketCount(); bucket++) {
      long version = target.getVisibleTabletVersion(bucket);
      IntPredicate isComplete =
          slot -> versionsByReplicaId.getOrDefault(layout.getReplicaId(slot), 0L) >= version;
      if (layout.hasMajority(bucket, isComplete)) {
        continue;
      }
      shortage =
          "a majority of complete replicas of tabletId=%d in the copy of partition '%s'"
              .formatted(layout.getTabletId(bucket), target.definition().getName());
      // Repair creates the replicas of an empty tablet again.
      if (version > Partition.INITIAL_VERSION
          && IntStream.range(layout.getFirstReplicaIndex(bucket), layout.getEndSlot(bucket))
              .noneMatch(
                  isComplete.or(slot -> unavailableNodeIds.contains(layout.getNodeId(slot))))) {
        lostSourceIds.add(target.definition().getRewriteSourceId());
        return;
      }
    }
  }
}
