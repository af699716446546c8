package io.yardmaster.consensus.raft;

import com.google.common.base.Ticker;
import java.time.Duration;

/** A clock that only the test advances. */
final class ManualTicker extends Ticker {
  private long nanos;

  void advanceTime(Duration duration) {
    nanos += duration.toNanos();
  }

  @Override
  public long read() {
    return nanos;
  }
}
