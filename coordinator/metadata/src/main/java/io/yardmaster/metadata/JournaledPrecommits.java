package io.yardmaster.metadata;

import com.google.protobuf.ByteString;
import io.yardmaster.metadata.proto.ClusterState;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.UnfinishedTransaction;

/**
 * A journaled pre-commit has its rows in the image, and no rowset on any node. Its second phase
 * writes them in a transaction that other second phases share, and that transaction's commit is its
 * decision. See journal/shared-two-phase-loads.md.
 */
public final class JournaledPrecommits {
  /** Bounds the heap that the image spends on them (S12). It decides the outcome of records. */
  public static final long MAX_TOTAL_BYTES = 16 << 20;

  /** Counted for each load's status and label, which also bounds their number. */
  private static final int OVERHEAD_BYTES = 1024;

  private JournaledPrecommits() {}

  public static boolean isJournaled(UnfinishedTransaction transaction) {
    return !transaction.getRows().isEmpty();
  }

  /** Returns what a transaction with {@code rows} counts against {@link #MAX_TOTAL_BYTES}. */
  public static long computeRetainedBytes(ByteString rows) {
    return rows.isEmpty() ? 0 : (long) rows.size() + OVERHEAD_BYTES;
  }

  public static boolean hasCapacity(ClusterState cluster, ByteString rows) {
    return rows.isEmpty()
        || cluster.getJournaledPrecommitBytes() + computeRetainedBytes(rows) <= MAX_TOTAL_BYTES;
  }

  /** Returns whether {@code commit} has the rows of pre-commits. It then has no other load. */
  public static boolean isSecondPhase(Commit commit) {
    return commit.getLabelsList().stream().anyMatch(label -> label.getPrecommitTxnId() != 0);
  }
}
