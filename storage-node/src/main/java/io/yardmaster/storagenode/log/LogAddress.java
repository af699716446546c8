package io.yardmaster.storagenode.log;

/** A position in the log as a {@code long} that sorts in log order: a segment id and an offset. */
public final class LogAddress {
  public static final long FIRST = of(1, 0);

  private LogAddress() {}

  public static int getSegmentId(long address) {
    return (int) (address >>> Integer.SIZE);
  }

  public static String format(long address) {
    return "segment=%d offset=%d".formatted(getSegmentId(address), getOffset(address));
  }

  static long of(int segmentId, int offset) {
    return ((long) segmentId << Integer.SIZE) | offset;
  }

  static int getOffset(long address) {
    return (int) address;
  }
}
