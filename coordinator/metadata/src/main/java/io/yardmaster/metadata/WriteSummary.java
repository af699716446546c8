package io.yardmaster.metadata;

/**
 * What replay has derived from the writes into one partition, to check later commits against.
 *
 * @param sumBound no stored integer or decimal SUM exceeds this fraction of its type's limit; 0 if
 *     no bound is known
 * @param lastDeletionIndex the journal index at which the last deletion of a key became visible
 */
public record WriteSummary(double sumBound, long lastDeletionIndex) {
  public static final WriteSummary EMPTY = new WriteSummary(0, 0);

  public WriteSummary withSumBound(double newBound) {
    return new WriteSummary(newBound, lastDeletionIndex);
  }

  public WriteSummary withLastDeletionIndex(long newIndex) {
    return new WriteSummary(sumBound, newIndex);
  }
}
