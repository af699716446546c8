package io.yardmaster.query.operator;

import com.google.common.primitives.Ints;
import io.yardmaster.query.spill.Workspace;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The rows of a funnel that have the same time, each as the bit mask of the conditions that it
 * satisfies. A row can be only one event of a chain, so assigning rows to events is a bipartite
 * matching.
 */
final class TiedEvents {
  /** A chain cannot use more rows than it has events, so further equal rows change nothing. */
  private static final int MAX_COPY_COUNT = Long.SIZE;

  private static final int NO_ROW = -1;

  private final LongArrayList rows = new LongArrayList();
  private final int[] rowsByEvent = new int[Long.SIZE];
  private final Workspace.Allocation memory;
  private int reservedRowCount = MAX_COPY_COUNT;
  private boolean hasRowWithSeveralEvents;

  TiedEvents(Workspace workspace) {
    memory = workspace.createAllocation();
  }

  /** Rows must be added in ascending order of {@code events}. */
  void addRow(long events) {
    if (rows.size() >= MAX_COPY_COUNT && rows.getLong(rows.size() - MAX_COPY_COUNT) == events) {
      return;
    }
    if (rows.size() == reservedRowCount) {
      reservedRowCount *= 2;
      memory.resize(2L * Long.BYTES * reservedRowCount);
    }
    rows.add(events);
    hasRowWithSeveralEvents |= Long.bitCount(events) > 1;
  }

  void clear() {
    rows.clear();
    hasRowWithSeveralEvents = false;
  }

  void releaseMemory() {
    memory.resize(0);
  }

  LongList getRows() {
    return rows;
  }

  /** Returns whether the conditions leave the order of the rows open. */
  boolean isAmbiguous() {
    return hasRowWithSeveralEvents && rows.size() > 1;
  }

  /**
   * Returns how many consecutive events from {@code firstEvent} on can each have a row of their
   * own.
   */
  int matchEvents(int firstEvent) {
    Arrays.fill(rowsByEvent, NO_ROW);
    int event = firstEvent;
    while (assignRow(event, new BitSet())) {
      event++;
    }
    return event - firstEvent;
  }

  /**
   * Sorts the rows by event. Those that continue a chain of {@code chainLength} events count as the
   * event that they supply, and the others as their first.
   */
  void sortForChain(int chainLength) {
    int eventCount = matchEvents(chainLength);
    LongArrayList sorted = new LongArrayList(rows.size());
    for (int event = -1; event < Long.SIZE; event++) {
      if (event >= chainLength && event < chainLength + eventCount) {
        sorted.add(rows.getLong(rowsByEvent[event]));
      }
      for (int row = 0; row < rows.size(); row++) {
        long events = rows.getLong(row);
        int firstEvent = events == 0 ? -1 : Long.numberOfTrailingZeros(events);
        if (firstEvent == event && findEvent(row) < 0) {
          sorted.add(events);
        }
      }
    }
    rows.clear();
    rows.addAll(sorted);
  }

  /** Finds a row for {@code event}, and another for the event that had this row. */
  private boolean assignRow(int event, BitSet visitedEvents) {
    visitedEvents.set(event);
    for (int row = 0; row < rows.size(); row++) {
      if ((rows.getLong(row) & (1L << event)) != 0) {
        int owner = findEvent(row);
        if (owner < 0 || (!visitedEvents.get(owner) && assignRow(owner, visitedEvents))) {
          rowsByEvent[event] = row;
          return true;
        }
      }
    }
    return false;
  }

  private int findEvent(int row) {
    return Ints.indexOf(rowsByEvent, row);
  }
}
