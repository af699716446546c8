package io.yardmaster.ingest.row;

import java.util.BitSet;

/** Tracks which rows of one batch are still to be loaded. */
public final class RowSelection {
  /** Told once of each invalid row. It fails the whole load by throwing. */
  @FunctionalInterface
  public interface RejectionListener {
    void handleRejection(int row, String reason);
  }

  private final RejectionListener listener;
  private final BitSet removedRows = new BitSet(0);
  private boolean hasNulledValue;

  public RowSelection(RejectionListener listener) {
    this.listener = listener;
  }

  public boolean isSelected(int row) {
    return !removedRows.get(row);
  }

  public int getRemovedCount() {
    return removedRows.cardinality();
  }

  /** Returns whether a value that did not fit its column became NULL. */
  public boolean hasNulledValue() {
    return hasNulledValue;
  }

  void markValueNulled() {
    hasNulledValue = true;
  }

  /** Removes a valid row that the header where excludes. */
  public void removeRow(int row) {
    removedRows.set(row);
  }

  /** Removes an invalid row, unless it is removed already. */
  public void rejectRow(int row, String reason) {
    if (isSelected(row)) {
      removeRow(row);
      listener.handleRejection(row, reason);
    }
  }
}
