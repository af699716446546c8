package io.yardmaster.resultcache.keyed;

import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.protocol.Column;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** For each source of {@code view}, the arrangements of its partitions in one image. Immutable. */
public record KeyedInputs(KeyedView view, List<List<Arrangement>> arrangements) {
  /** With more, the changed keys of a few loads have as many rows as a scan reads. */
  private static final long MAX_MEAN_ROWS_PER_KEY = 1_000;

  /** Returns the version of each partition of each source. */
  public List<Long> listVersions() {
    return arrangements.stream().flatMap(List::stream).map(Arrangement::version).toList();
  }

  public boolean hasTooFewKeys() {
    return streamSharedArrangements()
        .anyMatch(rows -> rows.countStoredRows() > MAX_MEAN_ROWS_PER_KEY * rows.estimateKeyCount());
  }

  long estimateSharedWorkingBytes() {
    return streamSharedArrangements().mapToLong(Arrangement::estimateWorkingBytes).sum();
  }

  /** Returns the rows of {@code keys} in all partitions of a source. */
  Batch readKeys(int sourceIndex, KeySet keys, ReadLimit limit) {
    RowCollector rows = new RowCollector(view.sources().get(sourceIndex).layout(), limit);
    arrangements.get(sourceIndex).forEach(partition -> partition.readKeys(keys, rows));
    return WeightedRows.expandRows(rows.sumRows(), 1);
  }

  /** Returns whether all sources that {@code plan} reads have the same runs in {@code other}. */
  boolean hasSameSources(KeyedInputs other, KeyedPlan plan) {
    return switch (plan) {
      case KeyedPlan.Source(int index, _) ->
          arrangements.get(index).equals(other.arrangements.get(index));
      case KeyedPlan.Filter filter -> hasSameSources(other, filter.input());
      case KeyedPlan.Project project -> hasSameSources(other, project.input());
      case KeyedPlan.Join join ->
          hasSameSources(other, join.left()) && hasSameSources(other, join.right());
      case KeyedPlan.FirstRow firstRow -> hasSameSources(other, firstRow.input());
      case KeyedPlan.Aggregate aggregate -> hasSameSources(other, aggregate.input());
    };
  }

  /**
   * Returns the inputs without the rows that {@code bound} excludes, and adds the keys of those.
   */
  KeyedInputs excludeRows(KeyedView.UpperBound bound, ReadLimit limit, List<Vector> changedKeys) {
    KeyedColumns layout = view.sources().get(bound.sourceIndex()).layout();
    Column column = layout.columns().get(bound.columnIndex());
    List<Arrangement> partitions = new ArrayList<>();
    for (Arrangement rows : arrangements.get(bound.sourceIndex())) {
      Batch excluded = rows.readRowsAbove(column, bound.maxValue(), layout, limit);
      changedKeys.add(excluded.getColumn(layout.keyIndex()));
      partitions.add(rows.addRows(rows.version(), layout, WeightedRows.negateWeights(excluded)));
    }
    return withSource(bound.sourceIndex(), partitions);
  }

  KeyedInputs withSource(int sourceIndex, List<Arrangement> partitions) {
    List<List<Arrangement>> newArrangements = new ArrayList<>(arrangements);
    newArrangements.set(sourceIndex, partitions);
    return new KeyedInputs(view, newArrangements);
  }

  /** Returns inputs in which a source has only {@code rows}, and so no version. */
  KeyedInputs withSourceRows(int sourceIndex, Batch rows) {
    KeyedColumns layout = view.sources().get(sourceIndex).layout();
    return withSource(
        sourceIndex,
        rows.getRowCount() == 0
            ? List.of()
            : List.of(new Arrangement(layout, 0, List.of(HashRun.ofRows(layout, List.of(rows))))));
  }

  /** Returns true if the plan has no rows because a source has none. */
  boolean isKnownEmpty() {
    return IntStream.range(0, arrangements.size())
        .anyMatch(index -> arrangements.get(index).isEmpty() && view.plan().isLinearIn(index));
  }

  private Stream<Arrangement> streamSharedArrangements() {
    return IntStream.range(0, arrangements.size())
        .filter(index -> view.sources().get(index).role() == KeyedView.Role.SHARED)
        .mapToObj(arrangements::get)
        .flatMap(List::stream);
  }
}
