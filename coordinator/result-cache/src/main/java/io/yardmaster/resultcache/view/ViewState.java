package io.yardmaster.resultcache.view;

import com.google.common.collect.Lists;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.resultcache.run.SortedRun;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a view at one version of one partition. Immutable.
 *
 * <p>They are the sum of runs of geometrically falling sizes, as in a log-structured merge tree.
 * The first is the base; the others hold signed changes. Successive states share their larger runs.
 */
public final class ViewState {
  /** Each run has more than this many times the rows of the next. */
  private static final int RUN_SIZE_RATIO = 8;

  private final ViewDefinition definition;
  private final List<SortedRun> runs;
  private final long retainedBytes;

  ViewState(ViewDefinition definition, List<SortedRun> runs) {
    this.definition = definition;
    this.runs = List.copyOf(runs);
    retainedBytes =
        definition.estimateRetainedBytes()
            + runs.stream().mapToLong(SortedRun::getRetainedBytes).sum();
  }

  /**
   * Returns the state after a change of the partition, in amortized time proportional to the
   * change. The batches may span several versions, and have {@link ViewDefinition#getInputColumns}.
   *
   * @return null if the view must be built again, because it cannot follow the change
   * @throws EngineException if an expression fails for a row, or a sum overflows
   */
  public @Nullable ViewState advance(List<Batch> removedRows, List<Batch> addedRows) {
    RowLayout layout = definition.getLayout();
    List<Batch> changes = evaluateChanges(addedRows);
    for (Batch retracted : evaluateChanges(removedRows)) {
      if (!layout.isInvertible()) {
        return null;
      }
      changes.add(layout.negateRows(retracted));
    }
    if (changes.isEmpty()) {
      return this;
    }
    List<SortedRun> newRuns = new ArrayList<>(runs);
    long mergedRowCount = changes.stream().mapToLong(Batch::getRowCount).sum();
    while (!newRuns.isEmpty()
        && newRuns.getLast().getRowCount() <= RUN_SIZE_RATIO * mergedRowCount) {
      SortedRun run = newRuns.removeLast();
      changes.addFirst(run.readRows(0, run.getRowCount()));
      mergedRowCount += run.getRowCount();
    }
    Batch merged = changes.size() == 1 ? changes.getFirst() : layout.mergeRows(changes);
    definition
        .createRun(newRuns.isEmpty() ? definition.truncateRows(merged) : merged)
        .ifPresent(newRuns::add);
    return new ViewState(definition, newRuns);
  }

  public ViewDefinition getDefinition() {
    return definition;
  }

  /** Returns the heap size of the rows, plus an estimate for the definition. */
  public long getRetainedBytes() {
    return retainedBytes;
  }

  /** Returns the number of stored rows, in which a recently changed group counts several times. */
  public long getRowCount() {
    return runs.stream().mapToLong(SortedRun::getRowCount).sum();
  }

  /** Returns the input of {@link ViewDefinition#decodeState}. It has no checksum. */
  public byte[] encode() {
    ByteArrayDataOutput output = ByteStreams.newDataOutput(Math.toIntExact(retainedBytes));
    Truncation truncation = definition.getTruncation();
    if (truncation != null) {
      output.writeInt(truncation.reserve());
    }
    output.writeInt(runs.size());
    runs.forEach(run -> run.writeTo(output));
    return output.toByteArray();
  }

  /** Returns whether this and {@code other}, a state of the same view, can stem from equal rows. */
  public boolean isConsistentWith(ViewState other) {
    return StateComparison.areConsistent(this, (ViewState) other);
  }

  List<SortedRun> getRuns() {
    return runs;
  }

  /** Returns the rows that a merge of all runs would store. */
  Batch readAllRows() {
    RowLayout layout = definition.getLayout();
    return layout.normalizeRows(
        definition.truncateRows(
            layout.mergeRows(Lists.transform(runs, run -> run.readRows(0, run.getRowCount())))));
  }

  private List<Batch> evaluateChanges(List<Batch> changedRows) {
    RowLayout layout = definition.getLayout();
    List<Batch> results = DeltaEvaluator.evaluatePlan(definition.getQueryPlan(), changedRows);
    // An aggregate without keys returns a row even if no changed row passes its filter.
    results.removeIf(batch -> batch.getColumn(layout.getKeyCount()).getLong(0) == 0);
    return results;
  }
}
