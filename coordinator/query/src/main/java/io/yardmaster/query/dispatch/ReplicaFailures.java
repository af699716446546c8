package io.yardmaster.query.dispatch;

import com.google.common.collect.Lists;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.protocol.ReplicaResult;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The nodes and replicas that failed one query, which it does not try again. Thread-safe. */
public final class ReplicaFailures {
  /** Stands for the tablet id of a shuffle fragment, which scans none. */
  private static final long SHUFFLE_KEY = 0;

  /** A node whose connection closed while it ran a fragment of one stage execution. */
  private record LostFragment(String address, long queryId) {}

  private final Map<Long, LostFragment> lostFragmentsByTabletId = new ConcurrentHashMap<>();
  private final Map<Long, String> reasonsByNodeId = new ConcurrentHashMap<>();
  private final Map<Long, String> reasonsByReplicaId = new ConcurrentHashMap<>();

  private volatile @Nullable String resendRefusal;
  private volatile boolean hasExhaustedMemory;
  private final AtomicInteger unavailableSourceCount = new AtomicInteger();
  private final AtomicInteger brokenLinkCount = new AtomicInteger();

  /** The same work on a second node is a retry. If that node fails too, the work is the suspect. */
  void addLostFragment(NodeScan scan, String address, long queryId) {
    boolean isShuffle = scan.tablets().isEmpty();
    for (long key :
        isShuffle
            ? List.of(SHUFFLE_KEY)
            : Lists.transform(scan.tablets(), TabletScan::getTabletId)) {
      LostFragment first =
          lostFragmentsByTabletId.putIfAbsent(key, new LostFragment(address, queryId));
      // The workers of one execution have different rows, and can fail together with their rack.
      if (first != null
          && !first.address().equals(address)
          && !(isShuffle && first.queryId() == queryId)) {
        resendRefusal =
            "Nodes %s and %s both closed their connection while running the same part of the query. It may have stopped them, so it is not sent to a third node"
                .formatted(first.address(), address);
      }
    }
  }

  /** Throws {@code UNAVAILABLE} if the query may have stopped two nodes. */
  void checkResendAllowed() {
    String refusal = resendRefusal;
    if (refusal != null) {
      throw new YardmasterException(ErrorCode.UNAVAILABLE, refusal);
    }
  }

  void recordExhaustedMemory() {
    hasExhaustedMemory = true;
  }

  boolean hasExhaustedMemory() {
    return hasExhaustedMemory;
  }

  /** Counts a shuffle in which a node could not fetch another's page. */
  void addUnavailableSource() {
    unavailableSourceCount.incrementAndGet();
  }

  /** A failed node explains one such shuffle, since the next one does not use it. */
  boolean suspectsBrokenLink() {
    return unavailableSourceCount.get() > 1;
  }

  /** Counts a shuffle that met a broken link, and returns the number of these. */
  int addBrokenLink() {
    return brokenLinkCount.incrementAndGet();
  }

  void addNode(long nodeId, String reason) {
    reasonsByNodeId.put(nodeId, reason);
  }

  boolean containsNode(long nodeId) {
    return reasonsByNodeId.containsKey(nodeId);
  }

  void addReplica(ReplicaResult fault) {
    reasonsByReplicaId.put(
        fault.getReplicaId(),
        "%s, contiguousVersion=%d".formatted(fault.getStatus(), fault.getContiguousVersion()));
  }

  boolean isEmpty() {
    return reasonsByNodeId.isEmpty() && reasonsByReplicaId.isEmpty();
  }

  /** Returns whether no replica of {@code tablet} may be tried. */
  boolean excludesAllReplicas(TabletScan tablet) {
    TabletLayout layout = tablet.layout();
    return IntStream.range(
            layout.getFirstReplicaIndex(tablet.bucket()), layout.getEndSlot(tablet.bucket()))
        .allMatch(slot -> findReason(layout, slot) != null);
  }

  /** Returns why the replica in {@code slot} cannot be read, or null if it may be tried. */
  @Nullable String findReason(TabletLayout layout, int slot) {
    if (!layout.isVoting(slot)) {
      return layout.getState(slot).name();
    }
    if (isEmpty()) {
      return null;
    }
    String reason = reasonsByReplicaId.get(layout.getReplicaId(slot));
    return reason != null ? reason : reasonsByNodeId.get(layout.getNodeId(slot));
  }

  /** Returns the refusal of a query for which every replica of {@code tablet} is ruled out. */
  YardmasterException createRefusal(TabletScan tablet, MetadataImage image) {
    TabletLayout layout = tablet.layout();
    StringJoiner reasons = new StringJoiner("; ");
    for (int slot = layout.getFirstReplicaIndex(tablet.bucket());
        slot < layout.getEndSlot(tablet.bucket());
        slot++) {
      String address = image.getNode(layout.getNodeId(slot)).getAddress();
      reasons.add(
          address + ": " + Objects.requireNonNullElse(findReason(layout, slot), "no reply"));
    }
    Partition partition = tablet.partitionScan().partition();
    return new YardmasterException(
        ErrorCode.REPLICA_UNAVAILABLE,
        "No replica of tabletId=%d (table '%s', partition '%s') can serve version=%d: %s"
            .formatted(
                tablet.getTabletId(),
                image.getTableOf(partition).name(),
                partition.definition().getName(),
                tablet.getVersion(),
                reasons));
  }
}
