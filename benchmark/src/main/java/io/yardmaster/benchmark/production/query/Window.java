package io.yardmaster.benchmark.production.query;

/**
 * The range of times that a query selects.
 *
 * @param startOffset the inclusive start, in seconds after the anchor, or {@link #UNBOUNDED}
 * @param endOffset the exclusive end, likewise
 */
public record Window(Dimension time, Anchor anchor, int startOffset, int endOffset) {
  public static final int UNBOUNDED = Integer.MAX_VALUE;
  static final Window ALL = new Window(Dimension.NONE, Anchor.CLIENT_TIME, UNBOUNDED, UNBOUNDED);

  /** The time from which the offsets count. */
  public enum Anchor {
    /** The scheduled time of the query, which its text contains. */
    CLIENT_TIME,
    /** {@code NOW()}, which is some time during the query. */
    SERVER_TIME,
    /** The start of one of the last seven days, drawn for each query. */
    RECENT_DAY,
    /** The start of a day 30 to 180 days ago, drawn for each query. */
    DISTANT_DAY
  }

  /** The last {@code seconds}, up to and including the scheduled time. */
  static Window ofLast(int seconds) {
    return new Window(Dimension.TIME, Anchor.CLIENT_TIME, -seconds, 1);
  }

  /** All times from {@code seconds} before {@code anchor} on. */
  static Window ofSince(Dimension time, Anchor anchor, int seconds) {
    return new Window(time, anchor, -seconds, UNBOUNDED);
  }

  /** All times that are more than {@code seconds} before {@code anchor}. */
  static Window ofBefore(Dimension time, Anchor anchor, int seconds) {
    return new Window(time, anchor, UNBOUNDED, -seconds);
  }

  public int getStart(int anchorSecond) {
    return startOffset == UNBOUNDED ? Integer.MIN_VALUE : anchorSecond + startOffset;
  }

  public int getEnd(int anchorSecond) {
    return endOffset == UNBOUNDED ? Integer.MAX_VALUE : anchorSecond + endOffset;
  }
}
