package io.yardmaster.ingest.transaction;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.yardmaster.cluster.proto.ReplicaPins;
import io.yardmaster.ingest.transaction.TabletWrite.ReplicaWrite;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Keeps replica moves from taking the majority of a transaction that cannot be written again. A new
 * replica lacks its rows, so the master must know which replicas it counts on. Runs on the event
 * loop.
 */
final class ReplicaPinner {
  /** Well below the time for which the master keeps a pin. */
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  private final TransactionContext context;
  private final WrittenTablets tablets;
  private Predicate<ReplicaWrite> isPinned = ReplicaWrite::isUsable;
  private ReplicaPins sentPins = ReplicaPins.getDefaultInstance();
  private long sentNanos;

  ReplicaPinner(TransactionContext context, WrittenTablets tablets) {
    this.context = context;
    this.tablets = tablets;
  }

  /** Updates the tablets' layouts, and sends the pins if they have changed or are due. */
  void renewPins() {
    tablets.updateLayouts(context.getImage());
    ReplicaPins pins = tablets.createPins(isPinned);
    if (!pins.equals(sentPins)
        || (pins.getWrittenReplicaIdsCount() > 0
            && context.getElapsedNanos(sentNanos) >= INTERVAL.toNanos())) {
      var _ = sendPins(pins);
    }
  }

  /**
   * Pins only the replicas that pass {@code test} now, until {@link #pinUsableReplicas}.
   *
   * @return on the event loop, whether they are still majorities after the moves that the pins came
   *     too late for. Without a master no move is under way, so it never fails.
   */
  CompletableFuture<Boolean> pinOnly(Predicate<ReplicaWrite> test) {
    Set<ReplicaWrite> replicas =
        tablets.asList().stream()
            .flatMap(tablet -> tablet.getReplicas().stream())
            .filter(test)
            .collect(Collectors.toSet());
    isPinned = replica -> replica.isUsable() && replicas.contains(replica);
    ReplicaPins pins = tablets.createPins(isPinned);
    if (pins.equals(sentPins)) {
      return completedFuture(tablets.hasMajorities(isPinned));
    }
    return sendPins(pins)
        .thenCompose(_ -> context.cluster().metadata().awaitReadBarrier())
        .handleAsync(
            (_, _) -> {
              tablets.updateLayouts(context.getImage());
              return tablets.hasMajorities(isPinned);
            },
            context.loop());
  }

  void pinUsableReplicas() {
    isPinned = ReplicaWrite::isUsable;
  }

  private CompletableFuture<?> sendPins(ReplicaPins pins) {
    sentPins = pins;
    sentNanos = context.loop().nanoTime();
    return context.cluster().master().pinReplicas(pins, INTERVAL);
  }
}
