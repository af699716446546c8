package io.yardmaster.resultcache.view;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import com.google.common.math.LongMath;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.engine.vector.KeyTable;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.planner.expression.TimeLiterals;
import io.yardmaster.resultcache.run.RowRanges;
import io.yardmaster.resultcache.run.SortedRun;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The sums by group of the largest runs that a query reads, with a hash table of the groups. While
 * those runs and the query's literals stay, a refresh searches and hashes only the other runs, and
 * copies these sums. Immutable.
 */
final class GroupTotals {
  /** Fewer groups are merged in about a millisecond. */
  private static final int MIN_GROUP_COUNT = 4_096;

  /** A run with less than this fraction of its state's rows is soon merged into another. */
  private static final int MIN_RUN_SHARE_DIVISOR = 4;

  /** A {@link ReaderKey} with its state's key. A slot has one for each state that it sums. */
  private static final long READER_KEY_BYTES = 512;

  /** What a reader selects from any run of the same view. It retains no literal. */
  private record ReaderKey(Object stateKey, HashCode selectionHash) {}

  private final Batch rows;
  private final KeyTable groups;
  private final long sumBound;

  private GroupTotals(List<RunSelection> selections, RowLayout layout) {
    rows = RunSelection.sumGroups(selections, layout).compact();
    groups = RowLayout.createKeyTable(selectGroups(rows, layout));
    sumBound = RunSelection.computeSumBound(selections);
  }

  /**
   * Returns what {@link MeasureReader#mergeMeasures} does for all groups of {@code layout}, or null
   * if they are few, or their sums may exceed 64 bits.
   *
   * @param stateKeys identifies the state of each of {@code reads} across versions
   */
  static @Nullable Batch tryMergeMeasures(
      List<ViewRead> reads,
      List<Object> stateKeys,
      RowLayout layout,
      DerivedData derivedData,
      WorkingMemory memory) {
    List<ReaderKey> slotKey = new ArrayList<>();
    List<Object> runIdentities = new ArrayList<>();
    List<ViewRead> stableReads = new ArrayList<>();
    List<ViewRead> otherReads = new ArrayList<>();
    for (ViewRead read : reads) {
      List<SortedRun> otherRuns = new ArrayList<>(read.state().getRuns());
      List<SortedRun> stableRuns = listStableRuns(read);
      if (!stableRuns.isEmpty()) {
        slotKey.add(
            new ReaderKey(stateKeys.get(otherReads.size()), read.reader().computeSelectionHash()));
        runIdentities.addAll(Lists.transform(stableRuns, SortedRun::getIdentity));
        stableReads.add(read.withRuns(stableRuns));
        otherRuns.removeAll(stableRuns);
      }
      otherReads.add(read.withRuns(otherRuns));
    }
    if (stableReads.isEmpty()) {
      return null;
    }
    Optional<GroupTotals> totals =
        derivedData.useValues(
            slotKey,
            values ->
                values.getOrCompute(
                    runIdentities,
                    () -> tryCreate(stableReads, layout, memory),
                    created ->
                        READER_KEY_BYTES * slotKey.size()
                            + created.map(GroupTotals::getRetainedBytes).orElse(0L)));
    return totals.isEmpty() ? null : totals.orElseThrow().tryAddRows(otherReads, layout, memory);
  }

  private static List<SortedRun> listStableRuns(ViewRead read) {
    ViewReader reader = read.reader();
    if (Iterables.any(
        reader.getPulledUpConjuncts(),
        conjunct -> TimeLiterals.findVaryingTime(conjunct) != null)) {
      return List.of();
    }
    long minRowCount =
        Math.max(MIN_GROUP_COUNT, read.state().getRowCount() / MIN_RUN_SHARE_DIVISOR);
    List<SortedRun> runs = new ArrayList<>();
    for (SortedRun run : read.state().getRuns()) {
      long maxGroupCount = 1;
      for (int key : reader.getGroupKeys()) {
        maxGroupCount = LongMath.saturatedMultiply(maxGroupCount, run.getKey(key).getCardinality());
      }
      if (run.getRowCount() >= minRowCount && maxGroupCount >= MIN_GROUP_COUNT) {
        runs.add(run);
      }
    }
    return runs;
  }

  private static Optional<GroupTotals> tryCreate(
      List<ViewRead> reads, RowLayout layout, WorkingMemory memory) {
    List<RunSelection> selections = ViewRead.selectRows(reads, layout.getKeyCount());
    if (selections.stream().mapToLong(selection -> selection.ranges().size()).sum()
            < MIN_GROUP_COUNT
        || !RunSelection.areSummable(selections)) {
      return Optional.empty();
    }
    memory.reserveBytes(RunSelection.estimateWorkingBytes(selections, RowRanges::size));
    return Optional.of(new GroupTotals(selections, layout));
  }

  private @Nullable Batch tryAddRows(List<ViewRead> reads, RowLayout layout, WorkingMemory memory) {
    int keyCount = layout.getKeyCount();
    List<RunSelection> selections = ViewRead.selectRows(reads, keyCount);
    if (LongMath.saturatedAdd(sumBound, RunSelection.computeSumBound(selections))
        == Long.MAX_VALUE) {
      return null;
    }
    memory.reserveBytes(
        rows.getRetainedBytes() + RunSelection.estimateWorkingBytes(selections, RowRanges::size));
    Batch merged =
        selections.isEmpty() ? rows : addRows(RunSelection.sumGroups(selections, layout), layout);
    Vector rowCounts = merged.getColumn(keyCount);
    return merged.retainRows(row -> rowCounts.getLong(row) > 0);
  }

  /** {@code changes} have distinct groups. */
  private Batch addRows(Batch changes, RowLayout layout) {
    Batch changedGroups = selectGroups(changes, layout);
    int[] groupIds = groups.findKeys(changedGroups);
    Batch newGroups = changedGroups.retainRows(row -> groupIds[row] == KeyTable.ABSENT);
    BatchBuilder allGroups = new BatchBuilder(layout.types().subList(0, layout.getKeyCount()));
    allGroups.appendAll(selectGroups(rows, layout));
    allGroups.appendAll(newGroups);
    int groupCount = allGroups.getRowCount();
    Vector[] measures = new Vector[layout.measures().size()];
    for (int index = 0; index < measures.length; index++) {
      int column = layout.getKeyCount() + index;
      long[] sums = Arrays.copyOf(rows.getColumn(column).getSlots(), groupCount);
      Vector addends = changes.getColumn(column);
      int nextId = rows.getRowCount();
      for (int row = 0; row < groupIds.length; row++) {
        if (groupIds[row] == KeyTable.ABSENT) {
          sums[nextId++] = addends.getLong(row);
        } else {
          sums[groupIds[row]] += addends.getLong(row);
        }
      }
      measures[index] = Vector.wrap(layout.types().get(column), sums);
    }
    return allGroups.build().appendColumns(Batch.of(groupCount, measures));
  }

  private long getRetainedBytes() {
    return rows.getRetainedBytes() + groups.getRetainedBytes();
  }

  private static Batch selectGroups(Batch rows, RowLayout layout) {
    return rows.selectColumns(RowLayout.listIndexes(0, layout.getKeyCount()));
  }
}
