package io.yardmaster.ingest.group;

import io.yardmaster.ingest.transaction.LabelKey;
import io.yardmaster.metadata.JournaledPrecommits;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.function.Predicate;

/**
 * The pre-commits of one table whose second phases have not arrived. The writers of a checkpoint
 * commit together, so a group waits for them briefly, and not at all once the last is there. See
 * journal/checkpoints.md.
 */
final class ExpectedCommits {
  /** All that a pre-commit which stays open costs the others. */
  private static final long ARRIVAL_GAP_NANOS = Duration.ofMillis(20).toNanos();

  /** Later loads would otherwise wait as long before their group could overlap this one. */
  private static final long MAX_LINGER_NANOS = TableQueue.OVERLAP_INTERVAL_NANOS;

  private final LongSet txnIds = new LongOpenHashSet();
  private long lastArrivalNanos;

  /**
   * Reads the image once for each group.
   *
   * @param hasArrived true for {@code queued} too
   */
  void recordArrival(QueuedLoad queued, MetadataImage image, Predicate<LabelKey> hasArrived) {
    lastArrivalNanos = queued.arrivalNanos();
    if (!txnIds.isEmpty()) {
      txnIds.remove(queued.load().label().getPrecommitTxnId());
      return;
    }
    for (UnfinishedTransaction precommit : image.unfinishedTransactions().values()) {
      TransactionStatus status = precommit.getStatus();
      if (status.getTableId() == queued.load().schema().tableId()
          && JournaledPrecommits.isJournaled(precommit)
          && !hasArrived.test(new LabelKey(status.getDatabaseId(), status.getFirstLabel()))) {
        txnIds.add(status.getTxnId());
      }
    }
  }

  /** Forgets the pre-commits, of which some may have ended elsewhere. */
  void clear() {
    txnIds.clear();
  }

  /** Returns whether further second phases are likely to join {@code group}. */
  boolean mayJoin(LoadGroup group) {
    return !txnIds.isEmpty() && !group.isFull();
  }

  long getLingerNanos(LoadGroup group, long nowNanos) {
    return mayJoin(group)
        ? Math.min(
            lastArrivalNanos + ARRIVAL_GAP_NANOS - nowNanos,
            group.getFirstLoad().arrivalNanos() + MAX_LINGER_NANOS - nowNanos)
        : 0;
  }
}
