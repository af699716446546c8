package io.yardmaster.simulator.cluster;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.micrometer.core.instrument.noop.NoopCounter;
import io.yardmaster.simulator.runtime.Scheduler;
import java.util.Map;

/** Counts some of a coordinator's events in the run's counters, and drops other metrics. */
final class EventCountingRegistry extends CompositeMeterRegistry {
  private static final Map<String, String> EVENTS_BY_METRIC =
      Map.of(
          "yardmaster.load.group.overlaps", "group: overlapped its predecessor",
          "yardmaster.deltas.gaps", "deltas: gap",
          "yardmaster.master.repair.pauses", "repair: paused commits");

  private final Scheduler scheduler;

  EventCountingRegistry(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  @Override
  protected Counter newCounter(Meter.Id id) {
    String event = EVENTS_BY_METRIC.get(id.getName());
    if (event == null) {
      return super.newCounter(id);
    }
    return new NoopCounter(id) {
      @Override
      public void increment(double amount) {
        scheduler.incrementCounter(
            id.getTags().stream().map(tag -> ", " + tag.getValue()).reduce(event, String::concat));
      }
    };
  }
}
