package io.yardmaster.query.operator;

import io.yardmaster.engine.operator.Accumulator;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorBuilder;
import io.yardmaster.planner.plan.FunnelMode;
import io.yardmaster.protocol.DataType;
import io.yardmaster.query.spill.ExternalSorter;
import io.yardmaster.query.spill.Workspace;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * window_funnel: the length of the longest chain of events, in one pass over each group's rows in
 * time order. Of the chains of one length it follows only the one that started last, which can get
 * as far as any of them.
 */
final class FunnelAccumulator implements Accumulator {
  private static final int TIME_COLUMN = GroupValues.VALUE_COLUMN;
  private static final int EVENTS_COLUMN = TIME_COLUMN + 1;
  private static final long NO_CHAIN = Long.MIN_VALUE;

  private final GroupValues values;
  private final TiedEvents ties;

  /** The start time of the open chain of each length. */
  private final long[] startMicros = new long[Long.SIZE];

  /** {@link #startMicros} before the current row, or in mode INCREASE before its time. */
  private final long[] previousStartMicros = new long[Long.SIZE];

  private long windowMicros;
  private FunnelMode mode = FunnelMode.DEFAULT;

  FunnelAccumulator(Workspace workspace, long bufferBytes) {
    values =
        new GroupValues(
            List.of(Types.DATETIME, Types.BIGINT),
            ExternalSorter.createKeys(List.of(TIME_COLUMN, EVENTS_COLUMN)),
            workspace,
            bufferBytes);
    ties = new TiedEvents(workspace);
  }

  @Override
  public DataType getResultType() {
    return Types.INT;
  }

  @Override
  public void growTo(int groupCapacity) {}

  @Override
  public void addRows(int[] groups, Batch arguments) {
    if (groups.length > 0) {
      windowMicros = TimeUnit.SECONDS.toMicros(arguments.getColumn(2).getLong(0));
      mode = FunnelMode.valueOf(arguments.getColumn(3).getString(0));
      values.addRows(groups, arguments.selectColumns(List.of(0, 1)));
    }
  }

  @Override
  public Vector finish(int groupCount) {
    VectorBuilder results = new VectorBuilder(Types.INT, groupCount);
    for (int group = 0; group < groupCount; group++) {
      results.appendObject(values.advanceInGroup(group) ? (Object) findLongestChain(group) : null);
    }
    ties.releaseMemory();
    return results.build();
  }

  /** The values reserve their own memory. */
  @Override
  public long getRetainedBytes() {
    return 0;
  }

  private long findLongestChain(int group) {
    Arrays.fill(startMicros, NO_CHAIN);
    Arrays.fill(previousStartMicros, NO_CHAIN);
    int maxLength = 0;
    for (boolean hasRow = true; hasRow; ) {
      long timeMicros = values.getLong(TIME_COLUMN);
      ties.clear();
      do {
        ties.addRow(values.getLong(EVENTS_COLUMN));
        hasRow = values.advanceInGroup(group);
      } while (hasRow && values.getLong(TIME_COLUMN) == timeMicros);
      previousStartMicros[0] = timeMicros;
      System.arraycopy(startMicros, 1, previousStartMicros, 1, maxLength);
      maxLength =
          mode == FunnelMode.DEFAULT && ties.isAmbiguous()
              ? matchTies(timeMicros, maxLength)
              : applyTies(timeMicros, maxLength);
    }
    return maxLength;
  }

  /** No row ends a chain, so each takes the tied rows in the order that extends it most. */
  private int matchTies(long timeMicros, int maxLength) {
    int newMaxLength = maxLength;
    for (int length = 0; length <= maxLength; length++) {
      int newLength = length + (isOpen(length, timeMicros) ? ties.matchEvents(length) : 0);
      for (int index = length + 1; index <= newLength; index++) {
        startMicros[index] = Math.max(startMicros[index], previousStartMicros[length]);
      }
      newMaxLength = Math.max(newMaxLength, newLength);
    }
    return newMaxLength;
  }

  /** Applies the tied rows in one order, which suits the longest chain that they continue. */
  private int applyTies(long timeMicros, int maxLength) {
    if (ties.isAmbiguous()) {
      int length = maxLength;
      while (length > 0 && !(isOpen(length, timeMicros) && ties.matchEvents(length) > 0)) {
        length--;
      }
      ties.sortForChain(length);
    }
    int newMaxLength = maxLength;
    for (int row = 0; row < ties.getRows().size(); row++) {
      if (row > 0 && mode != FunnelMode.INCREASE) {
        System.arraycopy(startMicros, 1, previousStartMicros, 1, newMaxLength);
      }
      newMaxLength = applyRow(timeMicros, ties.getRows().getLong(row), newMaxLength);
    }
    return newMaxLength;
  }

  /** Returns whether a chain of {@code length} events can continue at {@code timeMicros}. */
  private boolean isOpen(int length, long timeMicros) {
    return previousStartMicros[length] != NO_CHAIN
        && timeMicros - previousStartMicros[length] <= windowMicros;
  }

  /** Extends or ends the chains of up to {@code maxLength} events, and returns the new maximum. */
  private int applyRow(long timeMicros, long events, int maxLength) {
    int newMaxLength = maxLength;
    for (int length = maxLength; length >= 0; length--) {
      long chainStartMicros = previousStartMicros[length];
      long nextEvent = 1L << length;
      boolean isExtended = (events & nextEvent) != 0 && isOpen(length, timeMicros);
      if (isExtended) {
        startMicros[length + 1] = Math.max(startMicros[length + 1], chainStartMicros);
        newMaxLength = Math.max(newMaxLength, length + 1);
      }
      boolean isRepetition = (events & (nextEvent - 1)) != 0;
      if (mode == FunnelMode.FIXED
          || (mode == FunnelMode.DEDUPLICATION && (isExtended || isRepetition))) {
        startMicros[length] = NO_CHAIN;
      }
    }
    return newMaxLength;
  }
}
