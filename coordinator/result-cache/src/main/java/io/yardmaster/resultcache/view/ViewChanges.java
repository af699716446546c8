package io.yardmaster.resultcache.view;

import com.google.common.collect.Iterables;
import io.yardmaster.engine.operator.MemoryPool;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.engine.vector.Vector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The signed rows that a change of a partition adds to a view. They need no state to be computed,
 * and are usually far fewer than the changed rows. Used by one thread at a time.
 */
public final class ViewChanges {
  /** Each has distinct keys, unless {@link #hasCutoff}. */
  final List<Batch> batches;

  /** Whether rows of a {@link Truncation} were left out, which only a base may do. */
  final boolean hasCutoff;

  ViewChanges(List<Batch> batches, boolean hasCutoff) {
    this.batches = batches;
    this.hasCutoff = hasCutoff;
  }

  /** See {@link ViewState#advance}. */
  public static @Nullable ViewChanges evaluate(
      ViewDefinition view, List<Batch> removedRows, List<Batch> addedRows, MemoryPool memory) {
    ViewChanges topRows = TopRowChanges.tryEvaluate(view, removedRows, addedRows, memory);
    if (topRows != null) {
      return topRows;
    }

    RowLayout layout = view.getLayout();
    List<Batch> changes = evaluateRows(view, addedRows, memory);
    int addedBatchCount = changes.size();
    for (Batch retracted :
        evaluateRows(view, view.isCumulative() ? List.of() : removedRows, memory)) {
      if (!layout.isInvertible()) {
        return null;
      }
      changes.add(layout.negateRows(retracted));
    }
    // A group's key is that of its first row, so it would keep a sign that no row has any more.
    return changes.size() > addedBatchCount
            && Iterables.any(changes, rows -> hasNegativeZeroGroup(view, rows))
        ? null
        : new ViewChanges(changes, /* hasCutoff= */ false);
  }

  /** Returns a copy that retains nothing else, to be kept until the state is known. */
  public ViewChanges compact() {
    return new ViewChanges(batches.stream().map(Batch::compact).toList(), hasCutoff);
  }

  public long getRetainedBytes() {
    return batches.stream().mapToLong(Batch::getRetainedBytes).sum();
  }

  private static List<Batch> evaluateRows(
      ViewDefinition view, List<Batch> changedRows, MemoryPool memory) {
    List<Batch> results = DeltaEvaluator.evaluatePlan(view.getQueryPlan(), changedRows, memory);
    // An aggregate without keys returns a row even if no changed row passes its filter.
    results.removeIf(batch -> batch.getColumn(view.getLayout().getKeyCount()).getLong(0) == 0);
    if (results.size() > 1) {
      // The batches of one aggregate have distinct keys, so their concatenation needs no merge.
      BatchBuilder groups = new BatchBuilder(view.getLayout().types());
      results.forEach(groups::appendAll);
      results.clear();
      results.add(groups.build());
    }
    return results;
  }

  private static boolean hasNegativeZeroGroup(ViewDefinition view, Batch rows) {
    for (int column = 0; column < view.getLeadingKeyCount(); column++) {
      Vector keys = rows.getColumn(column);
      for (int row = 0; Types.isFloatingPoint(keys.getType()) && row < keys.size(); row++) {
        if (!keys.isNull(row) && Double.compare(keys.getDouble(row), -0.0) == 0) {
          return true;
        }
      }
    }
    return false;
  }
}
