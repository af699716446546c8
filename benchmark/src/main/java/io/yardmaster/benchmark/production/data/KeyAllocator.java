package io.yardmaster.benchmark.production.data;

import io.yardmaster.benchmark.production.data.PlannedLoad.KeySet;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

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

    // Queries read these two without the monitor, which planning a large load holds for long.
    volatile int keyCount;

    /** The keys below it are truncated, and are never written again. */
    volatile int firstLiveIndex;

    /** The planned loads with keys of this day that are not known to be visible. */
    int openLoadCount;

    boolean isClosed;
  }

  private final int firstWritableIndex;
  private final Map<Integer, Day> daysByAge = new ConcurrentHashMap<>();
  private final List<PlannedLoad> loads = new ArrayList<>();
  private final Queue<PlannedLoad> visibleLoads = new ConcurrentLinkedQueue<>();

  /** Keys below {@code firstWritableIndex} are never drawn for an update. */
  KeyAllocator(int firstWritableIndex) {
    this.firstWritableIndex = firstWritableIndex;
  }

  /** Returns all loads, in the order of their revisions. */
  public synchronized List<PlannedLoad> listLoads() {
    return List.copyOf(loads);
  }

  /** Returns the number of keys of a day, including those of loads that are not yet visible. */
  public int countKeys(int age) {
    return getDay(age).keyCount;
  }

  /** Returns the lowest index of a day's keys that is not truncated. */
  public int getFirstLiveIndex(int age) {
    return getDay(age).firstLiveIndex;
  }

  /**
   * Sends the later loads of a day to another one, until {@link #reopenDay}. Close one at a time.
   */
  public synchronized void closeDay(int age) {
    getDay(age).isClosed = true;
  }

  public synchronized void reopenDay(int age) {
    getDay(age).isClosed = false;
  }

  /**
   * Plans the truncation of a closed day, unless one of its loads is still open: the order of the
   * two would be unknown. {@code minSecond} is as in {@link #planLoad}.
   */
  public synchronized Optional<PlannedLoad> planTruncation(
      FactTable table, int age, int minSecond) {
    unlockKeys(minSecond);
    Day day = getDay(age);
    if (day.openLoadCount > 0) {
      return Optional.empty();
    }
    KeySet keys =
        new KeySet(age, NO_INDEXES, day.firstLiveIndex, day.keyCount - day.firstLiveIndex);
    day.firstLiveIndex = day.keyCount;
    return Optional.of(addLoad(table, false, 0, PlannedLoad.TRUNCATION, List.of(keys)));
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
    unlockKeys(minSecond);
    List<KeySet> keySets = new ArrayList<>();
    for (int position = 0; position < ages.size(); position++) {
      int dayRowCount = (rowCount + position) / ages.size();
      int age = ages.get(position);
      if (getDay(age).isClosed) {
        age =
            IntStream.iterate(0, other -> other + 1)
                .filter(other -> !ages.contains(other))
                .findFirst()
                .orElseThrow();
      }
      getDay(age).openLoadCount++;
      keySets.add(drawKeys(table, age, dayRowCount, existingShare, random));
    }
    return addLoad(table, isPartial, second, PlannedLoad.LIVE, keySets);
  }

  /** Lets later loads write the keys of {@code load}, which is visible. */
  public void releaseKeys(PlannedLoad load) {
    if (load.historyStep() == PlannedLoad.LIVE) {
      visibleLoads.add(load);
    }
  }

  /** Holding the locks for the rest of a second makes the times of each key's writes distinct. */
  private void unlockKeys(int minSecond) {
    visibleLoads.removeIf(
        load -> {
          if (load.second() >= minSecond) {
            return false;
          }
          for (KeySet keys : load.keySets()) {
            Day day = getDay(keys.age());
            day.openLoadCount--;
            Arrays.stream(keys.listedIndexes()).forEach(day.lockedIndexes::clear);
            day.lockedIndexes.clear(keys.rangeStart(), keys.rangeStart() + keys.rangeLength());
          }
          return true;
        });
  }

  private KeySet drawKeys(
      FactTable table, int age, int rowCount, double existingShare, RandomGenerator random) {
    Day day = getDay(age);
    IntArrayList indexes = new IntArrayList();
    int firstIndex = Math.max(firstWritableIndex, day.firstLiveIndex);
    int existingCount =
        day.keyCount > firstIndex ? (int) (rowCount * existingShare + random.nextDouble()) : 0;
    for (long draw = 0;
        indexes.size() < existingCount && draw < (long) MAX_DRAW_COUNT * existingCount;
        draw++) {
      int index = random.nextInt(firstIndex, day.keyCount);
      if (!day.lockedIndexes.get(index)) {
        day.lockedIndexes.set(index);
        indexes.add(index);
      }
    }
    int firstNewIndex = day.keyCount;
    day.keyCount = firstNewIndex + (existingShare < 1 ? rowCount - indexes.size() : 0);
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
