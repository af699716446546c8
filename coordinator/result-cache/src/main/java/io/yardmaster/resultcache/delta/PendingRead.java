package io.yardmaster.resultcache.delta;

import io.yardmaster.common.EventLoop;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Collects the deltas of a range as they are stored, whichever task has computed or fetched them.
 * After a stall they come faster than the logs can keep them. Confined to the event loop.
 */
final class PendingRead {
  private final DeltaRange range;
  private final EventLoop loop;
  private final NavigableMap<Long, StoredDelta> deltasByVersion = new TreeMap<>();

  /** Null once it is finished, so that a queued task that still has this object retains no rows. */
  private @Nullable Consumer<List<StoredDelta>> consumer;

  /** {@code consumer} gets the collected deltas once, in order and on the event loop. */
  PendingRead(DeltaRange range, EventLoop loop, Consumer<List<StoredDelta>> consumer) {
    this.range = range;
    this.loop = loop;
    this.consumer = consumer;
  }

  boolean isFinished() {
    return consumer == null;
  }

  /** Returns the range from the first delta that it lacks, which is empty once it is finished. */
  DeltaRange getRemainingRange() {
    long version = isFinished() ? range.toVersion() : range.fromVersion();
    while (deltasByVersion.containsKey(version + 1)) {
      version++;
    }
    return range.withFromVersion(version);
  }

  void offerDelta(StoredDelta delta) {
    if (!isFinished()
        && delta.version() > range.fromVersion()
        && delta.version() <= range.toVersion()
        && delta.hasColumns(range.columns())) {
      deltasByVersion.put(delta.version(), delta);
      if (deltasByVersion.size() == range.countVersions()) {
        finish();
      }
    }
  }

  /** Ends the read with the deltas that it has. Calling it again has no effect. */
  void finish() {
    Consumer<List<StoredDelta>> target = consumer;
    if (target != null) {
      consumer = null;
      List<StoredDelta> deltas = List.copyOf(deltasByVersion.values());
      deltasByVersion.clear();
      // The caller may be in the middle of changing a log.
      loop.execute(() -> target.accept(deltas));
    }
  }
}
