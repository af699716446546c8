package io.yardmaster.consensus.storage;

import com.alipay.sofa.jraft.entity.LogEntry;
import io.yardmaster.consensus.proto.LogPosition;
import java.util.Comparator;

/** Log positions in the order of Raft's election restriction: by term, and then by index. */
public final class LogPositions {
  /** The end of an empty log. */
  public static final LogPosition START = LogPosition.getDefaultInstance();

  public static final Comparator<LogPosition> ORDER =
      Comparator.comparingLong(LogPosition::getTerm).thenComparingLong(LogPosition::getIndex);

  private LogPositions() {}

  public static LogPosition of(long term, long index) {
    return LogPosition.newBuilder().setTerm(term).setIndex(index).build();
  }

  static LogPosition of(LogEntry entry) {
    return of(entry.getId().getTerm(), entry.getId().getIndex());
  }

  public static boolean isBehind(LogPosition position, LogPosition other) {
    return ORDER.compare(position, other) < 0;
  }
}
