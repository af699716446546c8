package io.yardmaster.benchmark.production.data;

import io.yardmaster.benchmark.production.data.PlannedLoad.KeySet;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Chooses the keys of a dataset's loads. A key is locked until its load is visible, so concurrent
 * loads write disjoint keys, and the change that each makes to an answer does not depend on their
 * order. Thread-safe.
 */
public final class KeyAllocator {
  private static final int MAX_DRAW_COUNT = 16;
  private static final int[] NO_INDEXES = new int[0];

  private static final class Day {
    final BitSet lockedIndexes = new BitSet();
    int keyCount;
  }

  private final int firstWritableIndex;
  private final Map<Integer, Day> daysByAge = new HashMap<>();
  private final List<PlannedLoad> loads = new ArrayList<>();
  private final List<PlannedLoad> visibleLockHolders = new ArrayList<>();

  /** Keys below {@code firstWritableIndex} are never drawn for an update. */
  KeyAllocator(int firstWritableIndex) {
    this.firstWritableIndex = firstWritableIndex;
  }

  /** Returns all loads, in the order of their revisions. */
  public synchronized List<PlannedLoad> listLoads() {
    return List.copyOf(loads);
  }

  /** Returns the number of keys of a day, including those of loads that are not yet visible. */
  public synchronized int countKeys(int age) {
    return getDay(age).keyCount;
  }

  /**
   * Plans preloaded rows, which take no locks: no other load may be sent until they are visible.
   */
  public synchronized PlannedLoad planHistory(
      FactTable table, int age, int firstIndex, int rowCount, int historyStep) {
    Day day = getDay(age);
    day.keyCount = Math.max(day.keyCount, firstIndex + rowCount);
    return addLoad(
        table, false, 0, historyStep, List.of(new KeySet(age, NO_INDEXES, firstIndex, rowCount)));
  }

  /**
   * Plans a load that is spread evenly over the days with the distinct {@code ages}. Where no
   * unlocked key is found it takes a new one, or omits the row if {@code existingShare} is 1.
   *
   * @param second the time of the rows
   * @param minSecond a lower bound on the {@code second} of this and all later loads
   */
  public synchronized PlannedLoad planLoad(
      FactTable table,
      boolean isPartial,
      List<Integer> ages,
      int rowCount,
      double existingShare,
      int second,
      int minSecond,
      RandomGenerator random) {
    // Holding the locks for the rest of a second makes the times of each key's writes distinct.
    visibleLockHolders.removeIf(
        load -> {
          if (load.second() < minSecond) {
            load.forEachKey((age, index) -> getDay(age).lockedIndexes.clear(index));
          }
          return load.second() < minSecond;
        });
    List<KeySet> keySets = new ArrayList<>();
    for (int position = 0; position < ages.size(); position++) {
      int dayRowCount = (rowCount + position) / ages.size();
      keySets.add(drawKeys(table, ages.get(position), dayRowCount, existingShare, random));
    }
    return addLoad(table, isPartial, second, PlannedLoad.LIVE, keySets);
  }

  /** Lets later loads write the keys of {@code load}, which is visible. */
  public synchronized void releaseKeys(PlannedLoad load) {
    if (needsLocks(load.table()) && load.historyStep() == PlannedLoad.LIVE) {
      visibleLockHolders.add(load);
    }
  }

  private KeySet drawKeys(
      FactTable table, int age, int rowCount, double existingShare, RandomGenerator random) {
    Day day = getDay(age);
    IntArrayList indexes = new IntArrayList();
    int existingCount =
        day.keyCount > firstWritableIndex
            ? (int) (rowCount * existingShare + random.nextDouble())
            : 0;
    for (long draw = 0;
        indexes.size() < existingCount && draw < (long) MAX_DRAW_COUNT * existingCount;
        draw++) {
      int index = random.nextInt(firstWritableIndex, day.keyCount);
      if (!day.lockedIndexes.get(index)) {
        day.lockedIndexes.set(index);
        indexes.add(index);
      }
    }
    int firstNewIndex = day.keyCount;
    day.keyCount += existingShare < 1 ? rowCount - indexes.size() : 0;
    if (needsLocks(table)) {
      day.lockedIndexes.set(firstNewIndex, day.keyCount);
    }
    return new KeySet(age, indexes.toIntArray(), firstNewIndex, day.keyCount - firstNewIndex);
  }

  private static boolean needsLocks(FactTable table) {
    return table.kind() != TableKind.EVENTS;
  }

  private PlannedLoad addLoad(
      FactTable table, boolean isPartial, int second, int historyStep, List<KeySet> keySets) {
    loads.add(new PlannedLoad(table, loads.size() + 1, isPartial, second, historyStep, keySets));
    return loads.getLast();
  }

  private Day getDay(int age) {
    return daysByAge.computeIfAbsent(age, _ -> new Day());
  }
}
