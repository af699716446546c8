package io.yardmaster.metadata;

import com.google.protobuf.ByteString;
import io.yardmaster.metadata.proto.ClusterState;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.CommitOrBuilder;
import io.yardmaster.metadata.proto.LoggedRows;
import io.yardmaster.metadata.proto.UnfinishedTransaction;

/**
 * A journaled pre-commit has its rows in the image or in {@link SharedRedoLogs}, and no staged
 * rowset. Its second phase writes them in a transaction that other second phases share, and that
 * transaction's commit is its decision. See journal/shared-two-phase-loads.md.
 */
public final class JournaledPrecommits {
  /** Bounds the heap that the image spends on them (S12). It decides the outcome of records. */
  public static final long MAX_TOTAL_BYTES = 16 << 20;

  /** Counted for each load's status and label, which also bounds their number. */
  private static final int OVERHEAD_BYTES = 1024;

  private static final int EXTENT_BYTES = 64;

  private JournaledPrecommits() {}

  public static boolean isJournaled(UnfinishedTransaction transaction) {
    return !transaction.getRows().isEmpty();
  }

  /** Returns what a transaction with these fields counts against {@link #MAX_TOTAL_BYTES}. */
  public static long computeRetainedBytes(ByteString rows, LoggedRows loggedRows) {
    return rows.isEmpty()
        ? 0
        : (long) rows.size() + OVERHEAD_BYTES + (long) EXTENT_BYTES * loggedRows.getExtentsCount();
  }

  public static boolean hasCapacity(ClusterState cluster, CommitOrBuilder commit) {
    return commit.getRows().isEmpty()
        || cluster.getJournaledPrecommitBytes()
                + computeRetainedBytes(commit.getRows(), commit.getLoggedRows())
            <= MAX_TOTAL_BYTES;
  }

  /** Returns whether {@code commit} has the rows of pre-commits. It then has no other load. */
  public static boolean isSecondPhase(Commit commit) {
    return commit.getLabelsList().stream().anyMatch(label -> label.getPrecommitTxnId() != 0);
  }
}
