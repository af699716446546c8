package io.yardmaster.resultcache.keyed;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import io.yardmaster.engine.expression.RowFilter;
import io.yardmaster.engine.operator.MemoryPool;
import io.yardmaster.engine.operator.MemoryReservation;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.planner.expression.InterruptibleFunctions;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import io.yardmaster.resultcache.delta.Delta;
import io.yardmaster.resultcache.view.ViewDefinition;
import io.yardmaster.resultcache.view.ViewState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The states of the <i>outer views</i>, whose input is the plan of a {@link KeyedView}, with the
 * inputs from which they follow. Its methods throw {@link EngineException} if an expression fails
 * or a limit is exceeded. Immutable.
 *
 * @param outerStates by the fingerprints of their views
 */
public record KeyedState(KeyedInputs inputs, Map<HashCode, ViewState> outerStates) {
  /** The rows of this many keys fit the processor's cache. */
  private static final int KEYS_PER_EVALUATION = 2_048;

  /** Bounds the memory of a change, and is large enough to add few runs to an outer state. */
  private static final int MAX_BUFFERED_ROW_COUNT = 1 << 16;

  /** Beyond these, the work for a single query is no longer small beside its scan. */
  private static final int MAX_EXCLUDED_ROW_COUNT = 200_000;

  private static final int MAX_INDEX_ROW_COUNT = 100_000;
  private static final int MAX_FILTERED_KEY_COUNT = 20_000;
  private static final long MAX_FILTERED_BUILDER_BYTES = 8 << 20;

  /**
   * The plan's rows of {@code keys} in {@code before} are removed, and those in {@code after}
   * added.
   *
   * @param netRows by the index of a source, the difference between its rows in both, if known
   */
  private record Change(
      KeyedInputs before, KeyedInputs after, KeySet keys, Map<Integer, HashRun> netRows) {
    Change(KeyedInputs before, KeyedInputs after, KeySet keys) {
      this(before, after, keys, Map.of());
    }
  }

  public long getRetainedBytes() {
    return outerStates.values().stream().mapToLong(ViewState::getRetainedBytes).sum();
  }

  public KeyedState withOuterStates(Map<HashCode, ViewState> states) {
    return new KeyedState(inputs, ImmutableMap.copyOf(states));
  }

  /**
   * Returns the state for {@code target}, without the outer views that cannot follow the change.
   *
   * @param deltasBySource all those between both inputs, in either direction
   */
  public KeyedState applyDeltas(
      KeyedInputs target, List<List<Delta>> deltasBySource, MemoryPool memory) {
    for (int index = 0; index < deltasBySource.size(); index++) {
      KeyedView.Source source = inputs.view().sources().get(index);
      if (source.role() == KeyedView.Role.UNINDEXED_DIMENSION
          && WeightedRows.sumDeltas(deltasBySource.get(index), source.layout().getTypes())
                  .getRowCount()
              > 0) {
        return new KeyedState(target, ImmutableMap.of());
      }
    }
    // One source changes at a time. Dimensions are last, when their indexes match the other
    // sources.
    List<Change> changes = new ArrayList<>();
    KeyedInputs current = inputs;
    for (KeyedView.Role role : List.of(KeyedView.Role.SHARED, KeyedView.Role.DIMENSION)) {
      for (int index = 0; index < deltasBySource.size(); index++) {
        if (inputs.view().sources().get(index).role() == role) {
          changes.add(createChange(current, target, index, deltasBySource.get(index), memory));
          current = current.withSource(index, target.arrangements().get(index));
        }
      }
    }
    return applyChanges(target, changes, memory);
  }

  /** Returns the state as if the rows that {@code bounds} exclude had been deleted. */
  public KeyedState excludeRows(List<KeyedView.UpperBound> bounds, MemoryPool memory) {
    KeyedInputs target = inputs;
    List<Vector> changedKeys = new ArrayList<>();
    try (ReadLimit limit = new ReadLimit(MAX_EXCLUDED_ROW_COUNT, memory)) {
      for (KeyedView.UpperBound bound : bounds) {
        target = target.excludeRows(bound, limit, changedKeys);
      }
      return applyChanges(
          target, List.of(new Change(inputs, target, KeySet.ofKeys(changedKeys))), memory);
    }
  }

  /**
   * Returns the states of {@code views} over only the keys that pass {@code filter}, whose index is
   * the last source.
   */
  public List<ViewState> buildFilteredStates(
      KeyedView.KeyFilter filter, List<ViewDefinition> views, MemoryPool memory) {
    RowFilter predicate =
        InterruptibleFunctions.COMPILER.compileFilter(
            filter.predicate(), filter.index().layout().getTypes());
    KeySet keys;
    try (ReadLimit limit = new ReadLimit(MAX_INDEX_ROW_COUNT, memory)) {
      Batch indexRows =
          inputs.readKeys(
              inputs.arrangements().size() - 1, KeySet.ofKeys(List.of(filter.values())), limit);
      keys = KeySet.ofKeys(List.of(predicate.filter(indexRows).getColumn(0)));
    }
    new ReadLimit(MAX_FILTERED_KEY_COUNT, memory).addRows(keys.countKeys());
    OuterViewBuild build = new OuterViewBuild(inputs, views, memory, MAX_FILTERED_BUILDER_BYTES);
    keys.splitKeys(KEYS_PER_EVALUATION).forEach(build::addKeys);
    return build.finishStates();
  }

  /** Returns the columns of {@code planRows} that {@code view} reads. */
  static List<Batch> selectViewColumns(List<Batch> planRows, ViewDefinition view) {
    List<Integer> columns =
        List.copyOf(Lists.transform(view.getInputColumns(), Column::getColumnId));
    return planRows.stream()
        .filter(rows -> rows.getRowCount() > 0)
        .map(rows -> rows.selectColumns(columns))
        .toList();
  }

  /** Returns the step in which one source of {@code current} becomes that of {@code target}. */
  private static Change createChange(
      KeyedInputs current,
      KeyedInputs target,
      int sourceIndex,
      List<Delta> deltas,
      MemoryPool memory) {
    KeyedView.Source source = current.view().sources().get(sourceIndex);
    // An upsert that changes none of the source's columns cancels here.
    Batch rows = WeightedRows.sumDeltas(deltas, source.layout().getTypes());
    KeySet keys = KeySet.ofKeys(List.of(rows.getColumn(source.layout().keyIndex())));
    KeyedInputs after = current.withSource(sourceIndex, target.arrangements().get(sourceIndex));
    if (rows.getRowCount() == 0) {
      return new Change(current, after, keys);
    }
    if (source.role() == KeyedView.Role.DIMENSION) {
      try (ReadLimit limit = new ReadLimit(KeyedEvaluator.MAX_INPUT_ROW_COUNT, memory)) {
        Batch references = target.readKeys(sourceIndex + 1, keys, limit);
        return new Change(current, after, KeySet.ofKeys(List.of(references.getColumn(0))));
      }
    }
    if (current.view().plan().isLinearIn(sourceIndex)) {
      return new Change(
          current.withSourceRows(sourceIndex, WeightedRows.expandRows(rows, -1)),
          current.withSourceRows(sourceIndex, WeightedRows.expandRows(rows, 1)),
          keys);
    }
    return new Change(
        current, after, keys, Map.of(sourceIndex, HashRun.ofWeightedRows(source.layout(), rows)));
  }

  private KeyedState applyChanges(KeyedInputs target, List<Change> changes, MemoryPool memory) {
    Map<HashCode, ViewState> states = new LinkedHashMap<>(outerStates);
    List<Batch> buffer = new ArrayList<>();
    MemoryReservation bufferMemory = memory.createReservation();
    try {
      for (Change change : states.isEmpty() ? List.<Change>of() : changes) {
        for (KeySet keys : change.keys().splitKeys(KEYS_PER_EVALUATION)) {
          buffer.add(computeDifference(change, keys, memory));
          bufferMemory.resize(buffer.stream().mapToLong(Batch::getRetainedBytes).sum());
          if (buffer.stream().mapToLong(Batch::getRowCount).sum() > MAX_BUFFERED_ROW_COUNT) {
            advanceStates(states, buffer, memory);
            buffer.clear();
          }
        }
      }
      advanceStates(states, buffer, memory);
    } finally {
      bufferMemory.release();
    }
    return new KeyedState(target, ImmutableMap.copyOf(states));
  }

  /** Returns the weighted rows that {@code change} adds to the plan's rows for {@code keys}. */
  private Batch computeDifference(Change change, KeySet keys, MemoryPool memory) {
    try (KeyedEvaluator before = new KeyedEvaluator(change.before(), memory);
        KeyedEvaluator after = before.createSuccessor(change.after(), change.netRows())) {
      List<Batch> batches = new ArrayList<>();
      before.evaluateKeys(keys).forEach(rows -> batches.add(WeightedRows.appendWeights(rows, -1)));
      after.evaluateKeys(keys).forEach(rows -> batches.add(WeightedRows.appendWeights(rows, 1)));
      List<DataType> types = WeightedRows.appendWeightType(inputs.view().plan().types());
      return WeightedRows.cancelRemovals(WeightedRows.concatenateBatches(batches, types)).compact();
    }
  }

  private static void advanceStates(
      Map<HashCode, ViewState> states, List<Batch> changes, MemoryPool memory) {
    List<Batch> removed = changes.stream().map(rows -> WeightedRows.expandRows(rows, -1)).toList();
    List<Batch> added = changes.stream().map(rows -> WeightedRows.expandRows(rows, 1)).toList();
    for (HashCode fingerprint : List.copyOf(states.keySet())) {
      states.computeIfPresent(
          fingerprint,
          (_, state) ->
              state.advance(
                  selectViewColumns(removed, state.getDefinition()),
                  selectViewColumns(added, state.getDefinition()),
                  memory));
    }
  }
}
