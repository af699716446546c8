package io.yardmaster.resultcache.view;

import io.yardmaster.admission.RequestControl;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.KeyTable;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.protocol.DataType;
import io.yardmaster.resultcache.run.RowRanges;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Computes COUNT DISTINCT directly from the states of all partitions.
 *
 * <p>The partial result has a row for each group, value and partition, which the final aggregate
 * would hash. Here only the runs' dictionaries are hashed, and a row costs one array update.
 */
final class DistinctCounter {
  /** The rows in [{@code start}, {@code end}) of the run of one selection. */
  private record Segment(int selectionIndex, int start, int end) {}

  private final List<RunSelection> selections = new ArrayList<>();
  private final List<List<Segment>> segmentsByGroup = new ArrayList<>();

  /** {@code groups} has distinct values of the first group expressions of {@code lookups}. */
  DistinctCounter(List<AggregateLookup> lookups, List<List<ViewState>> states, Batch groups) {
    int groupCount = groups.getColumnCount();
    for (int partition = 0; partition < lookups.size(); partition++) {
      selections.addAll(lookups.get(partition).selectRows(states.get(partition), groupCount));
    }
    selections.sort(Comparator.comparing(RunSelection::isBase));
    KeyTable groupTable = RowLayout.createKeyTable(groups);
    while (segmentsByGroup.size() < groups.getRowCount()) {
      segmentsByGroup.add(new ArrayList<>());
    }
    for (int index = 0; index < selections.size(); index++) {
      RowRanges ranges = selections.get(index).ranges();
      int[] groupIds = groupTable.findKeys(selections.get(index).readGroups());
      for (int range = 0; range < groupIds.length; range++) {
        if (groupIds[range] != KeyTable.ABSENT) {
          segmentsByGroup
              .get(groupIds[range])
              .add(new Segment(index, ranges.getStart(range), ranges.getEnd(range)));
        }
      }
    }
  }

  /** Returns how many values of the group expression at {@code groupIndex} each group has. */
  Vector countValues(int groupIndex, DataType type, WorkingMemory memory) {
    ValueMultiset values = new ValueMultiset(selections, groupIndex, type, memory);
    long[] distinctCounts = new long[segmentsByGroup.size()];
    for (int group = 0; group < distinctCounts.length; group++) {
      RequestControl.checkCurrent();
      for (Segment segment : segmentsByGroup.get(group)) {
        values.addRows(segment.selectionIndex(), segment.start(), segment.end());
      }
      distinctCounts[group] = values.countDistinctAndClear();
    }
    return Vector.wrap(Types.BIGINT, distinctCounts);
  }
}
