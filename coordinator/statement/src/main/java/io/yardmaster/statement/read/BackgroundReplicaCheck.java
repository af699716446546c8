package io.yardmaster.statement.read;

import com.google.common.base.Stopwatch;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.consensus.JournalStatus;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.statement.listing.PlacedReplica;
import io.yardmaster.statement.read.ReplicaDigests.Finding;
import io.yardmaster.statement.session.StatementSettings;
import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the master's coordinator read every loaded tablet once in {@code replica_check_interval}. A
 * node finds damage only in what it reads (T3); it then reports the replica, and repair replaces
 * it. Replicas with different rows raise an alert.
 *
 * <p>A partition's turn follows from its id and the wall clock, so a new master continues the pass.
 */
public final class BackgroundReplicaCheck implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(BackgroundReplicaCheck.class);
  private static final int ROUNDS_PER_INTERVAL = 1_000;
  private static final Duration MIN_ROUND_INTERVAL = Duration.ofMillis(500);
  private static final Duration SCAN_TIMEOUT = Duration.ofHours(1);

  private record TabletKey(long partitionId, int bucket) {}

  private final ClusterContext cluster;
  private final long intervalMillis;
  private final Thread thread = Thread.ofVirtual().name("replica-check").unstarted(this::runRounds);
  private final SequencedMap<TabletKey, String> alertsByTablet = new LinkedHashMap<>();

  private BackgroundReplicaCheck(ClusterContext cluster) {
    this.cluster = cluster;
    intervalMillis = cluster.settings().get(StatementSettings.REPLICA_CHECK_INTERVAL).toMillis();
  }

  public static BackgroundReplicaCheck start(ClusterContext cluster) {
    BackgroundReplicaCheck check = new BackgroundReplicaCheck(cluster);
    if (check.intervalMillis > 0) {
      check.thread.start();
    }
    return check;
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void runRounds() {
    try {
      long startMillis = System.currentTimeMillis();
      while (true) {
        Thread.sleep(Math.max(MIN_ROUND_INTERVAL.toMillis(), intervalMillis / ROUNDS_PER_INTERVAL));
        long endMillis = System.currentTimeMillis();
        for (TabletKey tablet : List.copyOf(alertsByTablet.keySet())) {
          checkTablet(tablet);
        }
        checkPartitions(startMillis, endMillis);
        startMillis = endMillis;
      }
    } catch (InterruptedException _) {
      // The coordinator stops.
    }
  }

  /** Checks the partitions whose turn came from {@code startMillis} to {@code endMillis}. */
  private void checkPartitions(long startMillis, long endMillis) throws InterruptedException {
    List<Long> partitionIds =
        cluster.metadata().getImage().partitions().keySet().stream()
            .filter(
                id ->
                    Math.floorMod((HashCommon.murmurHash3(id) >>> 1) - startMillis, intervalMillis)
                        < endMillis - startMillis)
            .toList();
    for (long partitionId : partitionIds) {
      int bucket = 0;
      while (cluster.health().getJournalStatus().state() == JournalStatus.State.LEADER
          && checkTablet(new TabletKey(partitionId, bucket))) {
        bucket++;
      }
    }
  }

  /** Returns false if the tablet does not exist, or its partition is empty. */
  @CanIgnoreReturnValue
  private boolean checkTablet(TabletKey key) throws InterruptedException {
    MetadataImage image = cluster.metadata().getImage();
    Partition partition = image.partitions().get(key.partitionId());
    if (partition == null
        || partition.isEmpty()
        || key.bucket() >= partition.layout().getBucketCount()) {
      setAlert(key, Optional.empty());
      return false;
    }
    Tablet tablet = partition.layout().getTablet(key.bucket());
    Table table = image.getTableOf(partition);
    Stopwatch stopwatch = Stopwatch.createStarted();
    List<Finding> findings =
        new ReplicaDigests(cluster.storageClient(), image, table, SCAN_TIMEOUT)
                .fetchFindings(
                    tablet.replicas().stream()
                        .filter(replica -> cluster.health().isNodeAlive(replica.nodeId()))
                        .map(replica -> new PlacedReplica(partition, key.bucket(), replica))
                        .toList())
                .stream()
                .map(CompletableFuture::join)
                .toList();
    if (ReplicaDigests.isInconsistent(findings)) {
      setAlert(
          key,
          Optional.of(
              "The replicas of tabletId=%d in partition '%s' of table '%s' have different rows: %s"
                  .formatted(
                      tablet.id(),
                      partition.definition().getName(),
                      table.name(),
                      ReplicaDigests.formatFindings(findings))));
    } else if (findings.stream().filter(Finding::readable).count() == tablet.getVoters().size()) {
      setAlert(key, Optional.empty());
    }
    // Scans take at most half of the time, even if the interval is too short for the data.
    Thread.sleep(stopwatch.elapsed());
    return true;
  }

  private void setAlert(TabletKey key, Optional<String> message) {
    if (message.isEmpty()) {
      alertsByTablet.remove(key);
    } else if (alertsByTablet.put(key, message.get()) == null) {
      logger.error(message.get());
    }
    cluster.health().setReplicaAlert(alertsByTablet.values().stream().findFirst().orElse(""));
  }
}
