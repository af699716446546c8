package io.yardmaster.simulator.cluster;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.micrometer.core.instrument.noop.NoopCounter;
import io.yardmaster.simulator.runtime.Scheduler;

/**
 * Counts the overlapping groups of a coordinator in the run's counters, and drops other metrics.
 */
final class EventCountingRegistry extends CompositeMeterRegistry {
  private final Scheduler scheduler;

  EventCountingRegistry(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  @Override
  protected Counter newCounter(Meter.Id id) {
    if (!id.getName().equals("yardmaster.load.group.overlaps")) {
      return super.newCounter(id);
    }
    return new NoopCounter(id) {
      @Override
      public void increment(double amount) {
        scheduler.incrementCounter("group: overlapped its predecessor");
      }
    };
  }
}
