package io.yardmaster.consensus.raft;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import io.yardmaster.consensus.JournalStatus;
import io.yardmaster.consensus.MetadataJournal;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The journal's timers and gauges. Thread-safe. */
final class JournalMetrics {
  private final MeterRegistry registry;
  private final Timer appendTimer;
  private final Timer readIndexTimer;
  private final Counter sentSnapshotCounter;

  JournalMetrics(MeterRegistry registry) {
    this.registry = registry;
    appendTimer = registry.timer("yardmaster.journal.append");
    readIndexTimer = registry.timer("yardmaster.journal.read.index");
    sentSnapshotCounter =
        Counter.builder("yardmaster.journal.sent.snapshots")
            .description("Snapshot copies to other coordinators that this master began")
            .register(registry);
  }

  void countSentSnapshot() {
    sentSnapshotCounter.increment();
  }

  void registerGauges(MetadataJournal<?> journal) {
    registry.gauge("yardmaster.journal.term", journal, it -> it.getStatus().term());
    registry.gauge(
        "yardmaster.journal.applied.index", journal, it -> it.getStatus().appliedIndex());
    for (JournalStatus.State state : JournalStatus.State.values()) {
      registry.gauge(
          "yardmaster.journal.state",
          Tags.of("state", state.name().toLowerCase(Locale.ROOT)),
          journal,
          it -> it.getStatus().state() == state ? 1 : 0);
    }
  }

  <T> CompletableFuture<T> timeAppend(Supplier<CompletableFuture<T>> call) {
    return recordLatency(appendTimer, call);
  }

  <T> CompletableFuture<T> timeReadIndex(Supplier<CompletableFuture<T>> call) {
    return recordLatency(readIndexTimer, call);
  }

  private static <T> CompletableFuture<T> recordLatency(
      Timer timer, Supplier<CompletableFuture<T>> call) {
    Timer.Sample sample = Timer.start();
    CompletableFuture<T> result = call.get();
    result.thenRun(() -> sample.stop(timer));
    return result;
  }
}
