package io.yardmaster.jobs.replicacheck;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterators;
import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.common.EventLoop;
import io.yardmaster.jobs.proto.ReplicaCheckState.Inconsistency;
import io.yardmaster.jobs.proto.ReplicaCheckState.TabletKey;
import io.yardmaster.jobs.replicacheck.ReplicaDigests.Finding;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PlacedReplica;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.Tablet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Collects the digests of one tablet's live voters. Confined to the jobs' loop. */
final class TabletScan {
  private static final Duration TIMEOUT = Duration.ofHours(1);
  private static final Duration LIVENESS_POLL_INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_MESSAGE_LENGTH = 1_000;

  private final TabletKey key;
  private final ClusterContext cluster;
  private final EventLoop loop;
  private final List<Finding> findings = new ArrayList<>();
  private int voterCount;
  private String description = "";

  TabletScan(TabletKey key, ClusterContext cluster, EventLoop loop) {
    this.key = key;
    this.cluster = cluster;
    this.loop = loop;
  }

  static boolean hasDeadVoter(TabletKey key, ClusterContext cluster) {
    Partition partition = cluster.metadata().getImage().partitions().get(key.getPartitionId());
    return partition != null
        && !partition.layout().getTablet(key.getBucket()).getVoters().stream()
            .allMatch(voter -> cluster.topology().isAlive(voter.nodeId()));
  }

  TabletKey getKey() {
    return key;
  }

  /** Fixes the version, so it is called just before the scans: nodes keep old ones for minutes. */
  Iterator<Supplier<CompletableFuture<?>>> planFragments() {
    MetadataImage image = cluster.metadata().getImage();
    Partition partition = image.partitions().get(key.getPartitionId());
    if (partition == null) {
      return Collections.emptyIterator();
    }
    Table table = image.getTableOf(partition);
    Tablet tablet = partition.layout().getTablet(key.getBucket());
    voterCount = tablet.getVoters().size();
    description =
        "tabletId=%d in partition '%s' of table '%s'"
            .formatted(tablet.id(), partition.definition().getName(), table.name());
    ReplicaDigests digests = new ReplicaDigests(cluster.storageClient(), image, table, TIMEOUT);
    List<Replica> liveVoters =
        tablet.getVoters().stream()
            .filter(voter -> cluster.topology().isAlive(voter.nodeId()))
            .toList();
    return Iterators.transform(
        liveVoters.iterator(),
        voter -> () -> scanReplica(digests, new PlacedReplica(partition, key.getBucket(), voter)));
  }

  private CompletableFuture<?> scanReplica(ReplicaDigests digests, PlacedReplica replica) {
    CompletableFuture<Finding> finding = digests.fetchFindings(List.of(replica)).getFirst();
    abandonIfNodeIsLost(finding, replica);
    return finding.thenAcceptAsync(findings::add, loop);
  }

  /** A frozen node keeps its connections, so its scan would hold a permit until the timeout. */
  private void abandonIfNodeIsLost(CompletableFuture<Finding> finding, PlacedReplica replica) {
    long nodeId = replica.replica().nodeId();
    if (!cluster.topology().isAlive(nodeId)
        || !cluster.metadata().getImage().nodes().containsKey(nodeId)) {
      finding.complete(
          new Finding(replica.tabletId(), nodeId, /* readable= */ false, "the node is not alive"));
    } else if (!finding.isDone()) {
      loop.schedule(LIVENESS_POLL_INTERVAL, () -> abandonIfNodeIsLost(finding, replica));
    }
  }

  /** Returns whether every voter gave a digest, or the tablet no longer exists. */
  boolean isComplete() {
    return findings.size() == voterCount && findings.stream().allMatch(Finding::readable);
  }

  @Nullable Inconsistency findInconsistency() {
    if (!ReplicaDigests.isInconsistent(findings)) {
      return null;
    }
    findings.sort(Comparator.comparingLong(Finding::nodeId));
    String message =
        "The replicas of %s have different rows: %s"
            .formatted(description, ReplicaDigests.formatFindings(findings));
    return Inconsistency.newBuilder()
        .setTablet(key)
        .setMessage(Ascii.truncate(message, MAX_MESSAGE_LENGTH, "..."))
        .build();
  }
}
