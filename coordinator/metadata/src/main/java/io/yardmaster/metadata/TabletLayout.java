package io.yardmaster.metadata;

import com.google.common.primitives.Longs;
import io.yardmaster.metadata.proto.ReplicaState;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The tablets and replicas of one partition in primitive arrays, about 72 bytes per tablet.
 * Immutable; loads leave it the same object.
 *
 * <p>A replica is addressed by its <i>slot</i>. Bucket {@code b} has the slots from {@code
 * getFirstReplicaIndex(b)} up to, and excluding, {@code getEndSlot(b)}.
 */
public final class TabletLayout {
  /** The most buckets that a new partition can have. */
  public static final int MAX_BUCKET_COUNT = 1_024;

  private final long journalIndex;
  private final int replicationFactor;
  private final long[] tabletIds;
  private final int[] firstSlots;
  private final long[] replicaIds;
  private final long[] nodeIds;
  private final ReplicaState[] states;

  /** Packs {@code tablets}, which are in bucket order. */
  public TabletLayout(long journalIndex, int replicationFactor, List<Tablet> tablets) {
    this.journalIndex = journalIndex;
    this.replicationFactor = replicationFactor;
    int slotCount = tablets.stream().mapToInt(tablet -> tablet.replicas().size()).sum();
    tabletIds = new long[tablets.size()];
    firstSlots = new int[tablets.size() + 1];
    replicaIds = new long[slotCount];
    nodeIds = new long[slotCount];
    states = new ReplicaState[slotCount];
    int slot = 0;
    for (int bucket = 0; bucket < tablets.size(); bucket++) {
      tabletIds[bucket] = tablets.get(bucket).id();
      for (Replica replica : tablets.get(bucket).replicas()) {
        replicaIds[slot] = replica.id();
        nodeIds[slot] = replica.nodeId();
        states[slot++] = replica.state();
      }
      firstSlots[bucket + 1] = slot;
    }
  }

  /**
   * Creates the voting replicas of a new partition, with consecutive ids. It allocates no object
   * for each, since every load waits while a million of them are replayed.
   *
   * @param nodeIds {@code replicationFactor} nodes for each bucket
   */
  public TabletLayout(
      long journalIndex,
      int replicationFactor,
      long firstTabletId,
      long firstReplicaId,
      long[] nodeIds) {
    this.journalIndex = journalIndex;
    this.replicationFactor = replicationFactor;
    this.nodeIds = nodeIds.clone();
    tabletIds = createSequence(firstTabletId, Math.ceilDiv(nodeIds.length, replicationFactor));
    replicaIds = createSequence(firstReplicaId, nodeIds.length);
    firstSlots = new int[tabletIds.length + 1];
    Arrays.setAll(firstSlots, bucket -> Math.min(bucket * replicationFactor, nodeIds.length));
    states = new ReplicaState[nodeIds.length];
    Arrays.fill(states, ReplicaState.VOTING);
  }

  private static long[] createSequence(long firstId, int count) {
    long[] ids = new long[count];
    for (int index = 0; index < count; index++) {
      ids[index] = firstId + index;
    }
    return ids;
  }

  /** Returns the journal index at which this layout came into effect. */
  public long getJournalIndex() {
    return journalIndex;
  }

  public int getReplicationFactor() {
    return replicationFactor;
  }

  public int getBucketCount() {
    return tabletIds.length;
  }

  public int getSlotCount() {
    return replicaIds.length;
  }

  public long getTabletId(int bucket) {
    return tabletIds[bucket];
  }

  public int getFirstReplicaIndex(int bucket) {
    return firstSlots[bucket];
  }

  public int getEndSlot(int bucket) {
    return firstSlots[bucket + 1];
  }

  public long getReplicaId(int slot) {
    return replicaIds[slot];
  }

  public long getNodeId(int slot) {
    return nodeIds[slot];
  }

  public ReplicaState getState(int slot) {
    return states[slot];
  }

  /** Returns whether the replica counts towards majorities and serves reads. */
  public boolean isVoting(int slot) {
    return states[slot] == ReplicaState.VOTING;
  }

  /** Returns whether loads are written and published to the replica. */
  public boolean isWritable(int slot) {
    return states[slot] != ReplicaState.QUARANTINED;
  }

  /** Returns how many voting replicas form a majority; never fewer than the factor's (S9). */
  public int getMajority(int bucket) {
    return computeMajority(replicationFactor, countVoters(bucket, _ -> true));
  }

  public static int computeMajority(int replicationFactor, int voterCount) {
    return Math.max(replicationFactor, voterCount) / 2 + 1;
  }

  /** Returns whether the voting replicas that pass {@code slotTest} form a majority. */
  public boolean hasMajority(int bucket, IntPredicate slotTest) {
    return countVoters(bucket, slotTest) >= getMajority(bucket);
  }

  /** Returns the bucket of {@code tabletId}, or -1. */
  public int findBucket(long tabletId) {
    // Tablet ids are consecutive unless the partition was adopted.
    long offset = tabletIds.length == 0 ? -1 : tabletId - tabletIds[0];
    if (offset >= 0 && offset < tabletIds.length && tabletIds[(int) offset] == tabletId) {
      return (int) offset;
    }
    return Longs.indexOf(tabletIds, tabletId);
  }

  /** Returns the slot of the bucket's replica on {@code nodeId}, or -1. */
  public int findSlot(int bucket, long nodeId) {
    for (int slot = getFirstReplicaIndex(bucket); slot < getEndSlot(bucket); slot++) {
      if (nodeIds[slot] == nodeId) {
        return slot;
      }
    }
    return -1;
  }

  public boolean hasReplicaOn(long nodeId) {
    return Longs.contains(nodeIds, nodeId);
  }

  /** Returns a new set of the nodes that have a replica. */
  public LongSet listNodeIds() {
    return LongOpenHashSet.toSet(IntStream.range(0, getSlotCount()).mapToLong(this::getNodeId));
  }

  public Tablet getTablet(int bucket) {
    return new Tablet(
        tabletIds[bucket],
        IntStream.range(getFirstReplicaIndex(bucket), getEndSlot(bucket))
            .mapToObj(slot -> new Replica(replicaIds[slot], nodeIds[slot], states[slot]))
            .toList());
  }

  public List<Tablet> getTablets() {
    return IntStream.range(0, getBucketCount()).mapToObj(this::getTablet).toList();
  }

  /** Returns the layout whose factor is as near {@code targetFactor} as its voters allow (S9). */
  public TabletLayout approachReplicationFactor(long newJournalIndex, int targetFactor) {
    if (targetFactor == replicationFactor) {
      return this;
    }
    int minVoterCount =
        IntStream.range(0, getBucketCount())
            .map(bucket -> countVoters(bucket, _ -> true))
            .min()
            .orElse(0);
    int newFactor = Math.min(targetFactor, Math.max(replicationFactor, minVoterCount));
    return newFactor == replicationFactor
        ? this
        : new TabletLayout(newJournalIndex, newFactor, getTablets());
  }

  /** Returns the layout after applying {@code change} to each tablet. */
  public TabletLayout mapTablets(long newJournalIndex, UnaryOperator<Tablet> change) {
    return new TabletLayout(
        newJournalIndex, replicationFactor, getTablets().stream().map(change).toList());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof TabletLayout layout
        && journalIndex == layout.journalIndex
        && replicationFactor == layout.replicationFactor
        && getTablets().equals(layout.getTablets());
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(replicaIds);
  }

  private int countVoters(int bucket, IntPredicate slotTest) {
    int count = 0;
    for (int slot = getFirstReplicaIndex(bucket); slot < getEndSlot(bucket); slot++) {
      if (isVoting(slot) && slotTest.test(slot)) {
        count++;
      }
    }
    return count;
  }
}
