package io.yardmaster.testing.history;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;

/**
 * Loads that become visible in the same instant, with the bounds on that instant that the history
 * has established so far.
 */
final class Transaction {
  private final List<LoadRecord> loads = new ArrayList<>(1);
  private long sentNanos = Long.MIN_VALUE;
  private long invisibleUntilNanos = Long.MIN_VALUE;
  private long visibleByNanos = LoadRecord.NEVER;

  void addLoad(LoadRecord load) {
    loads.add(load);
    sentNanos = Math.max(sentNanos, load.sentNanos());
    markInvisibleAt(load.sentNanos());
    markVisibleAt(load.visibleNanos());
  }

  void markInvisibleAt(long nanos) {
    invisibleUntilNanos = Math.max(invisibleUntilNanos, nanos);
  }

  void markVisibleAt(long nanos) {
    visibleByNanos = Math.min(visibleByNanos, nanos);
  }

  long getSentNanos() {
    return sentNanos;
  }

  long getInvisibleUntilNanos() {
    return invisibleUntilNanos;
  }

  long getVisibleByNanos() {
    return visibleByNanos;
  }

  long countAddedRows() {
    return loads.stream().mapToLong(load -> load.changes().added().size()).sum();
  }

  /** Appends the rows that satisfy {@code selection} to {@code target}, and returns it. */
  @CanIgnoreReturnValue
  RowChanges copyChanges(Predicate<Row> selection, RowChanges target) {
    forEachChange(
        (row, sign) -> {
          if (selection.test(row)) {
            (sign > 0 ? target.added() : target.removed()).add(row);
          }
        });
    return target;
  }

  void forEachChange(ObjIntConsumer<Row> action) {
    for (LoadRecord load : loads) {
      load.changes().forEach(action);
    }
  }

  /**
   * Returns what this transaction adds to a result over the rows that satisfy {@code selection}.
   */
  Digest computeDigest(Predicate<Row> selection, Dimension grouping) {
    Digest[] sum = {Digest.EMPTY};
    forEachChange(
        (row, sign) -> {
          if (selection.test(row)) {
            sum[0] = sum[0].plus(Digest.ofRow(grouping, row, sign));
          }
        });
    return sum[0];
  }

  @Override
  public String toString() {
    String label = "label=" + loads.getFirst().label();
    return loads.size() == 1
        ? label
        : "%s (one of %d in its transaction)".formatted(label, loads.size());
  }
}
