package io.yardmaster.resultcache.view;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.operator.MemoryPool;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.resultcache.run.SortedRun;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a view at one version of one partition. Immutable.
 *
 * <p>They are the sum of runs of geometrically falling sizes, as in a log-structured merge tree.
 * The first is the base; the others hold signed changes. Successive states share their larger runs.
 */
public final class ViewState {
  /**
   * A run is merged with the later ones once it has at most this many times their rows. A lower
   * ratio rewrites each row less often, and leaves more runs. See journal/dashboard-cpu.md.
   */
  private static final int RUN_SIZE_RATIO = 2;

  /** The same for the base, which bounds the rows that a query reads beyond it. */
  private static final int BASE_SIZE_RATIO = 4;

  /** Only a {@link Compaction} rewrites a larger run, so an advance takes a few milliseconds. */
  private static final int MAX_SMALL_RUN_ROW_COUNT = 8192;

  /** The same for a run of fewer rows that are wide. */
  private static final long MAX_SMALL_RUN_WORKING_BYTES = 4 << 20;

  /** A state whose compactions fall this far behind is built again. */
  private static final int MAX_RUN_COUNT = 64;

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
  public @Nullable ViewState advance(
      List<Batch> removedRows, List<Batch> addedRows, MemoryPool memory) {
    ViewChanges changes = ViewChanges.evaluate(definition, removedRows, addedRows, memory);
    return changes == null ? null : applyChanges(changes);
  }

  /** The second half of {@link #advance}, for changes of a view with this fingerprint. */
  public @Nullable ViewState applyChanges(ViewChanges viewChanges) {
    if (viewChanges.batches.isEmpty()) {
      return this;
    }

    List<Batch> changes = viewChanges.batches;
    List<SortedRun> newRuns = new ArrayList<>(runs);
    List<SortedRun> mergedRuns = new ArrayList<>();
    long mergedRowCount = changes.stream().mapToLong(Batch::getRowCount).sum();
    while (!newRuns.isEmpty()
        && (viewChanges.hasCutoff
            || (!isLarge(newRuns.getLast())
                && isMergeDue(newRuns, newRuns.size() - 1, mergedRowCount)))) {
      mergedRuns.addFirst(newRuns.removeLast());
      mergedRowCount += mergedRuns.getFirst().getRowCount();
    }
    Batch rows =
        changes.size() == 1 && !viewChanges.hasCutoff
            ? changes.getFirst()
            : definition.getLayout().mergeRows(changes);
    Optional<SortedRun> run = definition.createRun(rows, /* isBase= */ runs.isEmpty());
    if (!mergedRuns.isEmpty()) {
      run.ifPresent(mergedRuns::add);
      run = definition.mergeRuns(mergedRuns, /* isBase= */ newRuns.isEmpty());
    }
    run.ifPresent(newRuns::add);
    return newRuns.size() > MAX_RUN_COUNT ? null : new ViewState(definition, newRuns);
  }

  /** Returns the largest merge that is due and fits into {@code maxWorkingBytes}. */
  public Optional<Compaction> findCompaction(long maxWorkingBytes) {
    int end = runs.size();
    while (end > 0 && !isLarge(runs.get(end - 1))) {
      end--;
    }
    for (int start = 0; start < end - 1; start++) {
      if (isMergeDue(runs, start, countRows(runs.subList(start + 1, end)))) {
        Compaction compaction = new Compaction(definition, runs.subList(start, end), start == 0);
        if (compaction.estimateWorkingBytes() <= maxWorkingBytes) {
          return Optional.of(compaction);
        }
      }
    }
    return Optional.empty();
  }

  public ViewDefinition getDefinition() {
    return definition;
  }

  /** Returns the heap size of the rows, plus an estimate for the definition. */
  public long getRetainedBytes() {
    return retainedBytes;
  }

  /** Returns the heap size of the rows that {@code other} does not share. */
  public long getUnsharedBytes(ViewState other) {
    long byteCount = 0;
    for (SortedRun run : runs) {
      byteCount += other.runs.contains(run) ? 0 : run.getRetainedBytes();
    }
    return byteCount;
  }

  /** Returns about the peak memory for decoding and merging all rows. */
  public long estimateWorkingBytes() {
    return new Compaction(definition, runs, /* includesBase= */ true).estimateWorkingBytes();
  }

  /** Returns the number of stored rows, in which a recently changed group counts several times. */
  public long getRowCount() {
    return countRows(runs);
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

  /** Returns whether this and {@code other}, a fresh scan of its view, can stem from equal rows. */
  public boolean isConsistentWith(ViewState other) {
    return definition.isCumulative()
        ? ValueRange.readState(this).containsRange(ValueRange.readState(other))
        : StateComparison.areConsistent(this, other);
  }

  List<SortedRun> getRuns() {
    return runs;
  }

  /** Returns the rows that a merge of all runs would store. */
  Batch readAllRows() {
    RowLayout layout = definition.getLayout();
    return layout.normalizeRows(
        definition.truncateRows(layout.mergeRows(SortedRun.readAllRows(runs))));
  }

  private static boolean isMergeDue(List<SortedRun> runs, int index, long laterRowCount) {
    return runs.get(index).getRowCount()
        <= (index == 0 ? BASE_SIZE_RATIO : RUN_SIZE_RATIO) * laterRowCount;
  }

  private static boolean isLarge(SortedRun run) {
    return run.getRowCount() > MAX_SMALL_RUN_ROW_COUNT
        || run.estimateWorkingBytes(run.getRowCount()) > MAX_SMALL_RUN_WORKING_BYTES;
  }

  private static long countRows(List<SortedRun> runs) {
    return runs.stream().mapToLong(SortedRun::getRowCount).sum();
  }
}
