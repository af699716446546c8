package io.yardmaster.resultcache.view;

import io.yardmaster.engine.operator.MemoryPool;
import io.yardmaster.engine.operator.RowOrder;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a large change of the top rows of a single series. The state would keep only its first
 * rows, so the others need be neither hashed nor sorted.
 */
final class TopRowChanges {
  /** Half of the selected rows may be retracted, and still leave a full state. */
  private static final int SELECTED_ROWS_PER_CAPACITY = 2;

  private TopRowChanges() {}

  /** Returns null if all rows must be evaluated. */
  static @Nullable ViewChanges tryEvaluate(
      ViewDefinition view, List<Batch> removedRows, List<Batch> addedRows, MemoryPool memory) {
    Truncation truncation = view.getTruncation();
    if (truncation == null || truncation.limit() == 0 || view.getLeadingKeyCount() > 0) {
      return null;
    }
    int selectedCount = SELECTED_ROWS_PER_CAPACITY * truncation.getCapacity();
    if (countRows(addedRows) <= 2L * selectedCount) {
      return null;
    }

    PlanWriter plan = new PlanWriter();
    view.getQuery().source().writePlan(plan, view.getQuery().conjuncts());
    plan.addProject(view.getQuery().keys());
    var rowPlan = List.copyOf(plan.getNodes());
    plan.addSort(truncation.listSortKeys(0), selectedCount);
    List<Batch> firstRows = DeltaEvaluator.evaluatePlan(plan.getNodes(), addedRows, memory);
    if (countRows(firstRows) < selectedCount) {
      return null;
    }

    Batch lastBatch = firstRows.getLast();
    Batch cutoff = lastBatch.slice(lastBatch.getRowCount() - 1, lastBatch.getRowCount());
    RowOrder order = new RowOrder(truncation.listSortKeys(0));
    List<Batch> changes = new ArrayList<>();
    long retractedCount = 0;
    for (Batch removed : removedRows) {
      for (Batch rows : DeltaEvaluator.evaluatePlan(rowPlan, List.of(removed), memory)) {
        Batch retracted = rows.retainRows(row -> order.compareRows(rows, row, cutoff, 0) <= 0);
        retractedCount += retracted.getRowCount();
        if (retractedCount > truncation.getCapacity()) {
          return null;
        }
        changes.add(appendMeasures(retracted.compact(), /* rowCount= */ -1, /* cutoffMark= */ 0));
      }
    }
    firstRows.forEach(
        rows -> changes.add(appendMeasures(rows, /* rowCount= */ 1, /* cutoffMark= */ 0)));
    changes.add(appendMeasures(cutoff, /* rowCount= */ 0, /* cutoffMark= */ 1));
    return new ViewChanges(changes, /* hasCutoff= */ true);
  }

  private static long countRows(List<Batch> batches) {
    return batches.stream().mapToLong(Batch::getRowCount).sum();
  }

  /** Appends the values of {@link Truncation#MEASURES}. */
  private static Batch appendMeasures(Batch keys, long rowCount, long cutoffMark) {
    int count = keys.getRowCount();
    return keys.appendColumns(
        Batch.of(
            count,
            Vector.of(Types.BIGINT, rowCount).repeat(0, count),
            Vector.of(Types.BIGINT, cutoffMark).repeat(0, count)));
  }
}
