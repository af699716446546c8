package io.yardmaster.common;

/**
 * Where each kind of id continues after a recovery, which cannot know all ids that were issued. The
 * range follows from an epoch that the nodes store, so two recoveries from the same state get
 * different ones.
 */
public enum IdRanges {
  OBJECT(1L << 32),
  TRANSACTION(1L << 44),
  COLUMN(10_000);

  /** Two cycles of txn_ids stay exact as JSON numbers, however high the epoch is. */
  private static final int RANGES_PER_CYCLE = 256;

  private final long rangeSize;

  IdRanges(long rangeSize) {
    this.rangeSize = rangeSize;
  }

  public long getRangeSize() {
    return rangeSize;
  }

  /** Returns the first id of a recovery in {@code epoch}: a range or more above {@code knownId}. */
  public long getFirstId(long epoch, long knownId) {
    long lowestRange = Math.ceilDiv(knownId, rangeSize) + 1;
    return Math.multiplyExact(lowestRange + countRangesUntil(epoch, lowestRange), rangeSize);
  }

  /** Returns {@code nextId} if it is in a range of {@code epoch}, or else the first id of one. */
  public long advanceToRange(long epoch, long nextId) {
    return countRangesUntil(epoch, nextId / rangeSize) == 0 ? nextId : getFirstId(epoch, nextId);
  }

  private static int countRangesUntil(long epoch, long range) {
    return Math.floorMod(Epochs.getGeneration(epoch) - range, RANGES_PER_CYCLE);
  }
}
