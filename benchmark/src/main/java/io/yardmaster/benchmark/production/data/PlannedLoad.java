package io.yardmaster.benchmark.production.data;

import java.util.List;

/**
 * All that the driver keeps of a load's rows: their keys. {@link Dataset} computes the values.
 *
 * @param revision the position among the loads of its dataset, from 1
 * @param second the time of its rows, unless they are history
 * @param historyStep for preloaded rows, how many earlier scans their shipments have; else {@link
 *     #LIVE}
 */
public record PlannedLoad(
    FactTable table,
    int revision,
    boolean isPartial,
    int second,
    int historyStep,
    List<KeySet> keySets) {
  public static final int LIVE = -1;

  /** The {@code historyStep} of a statement that removes the rows of its only key set's range. */
  static final int TRUNCATION = -2;

  /**
   * The keys of one day: {@code listedIndexes}, and {@code rangeLength} from {@code rangeStart}.
   */
  @SuppressWarnings("ArrayRecordComponent") // A boxed list would take six times the memory.
  public record KeySet(int age, int[] listedIndexes, int rangeStart, int rangeLength) {}

  /** Receives a key as the age of its day and its index in that day. */
  public interface KeyConsumer {
    void acceptKey(int age, int index);
  }

  public boolean isTruncation() {
    return historyStep == TRUNCATION;
  }

  public String getLabel() {
    return table.name() + "-" + revision;
  }

  public int countRows() {
    return keySets.stream()
        .mapToInt(keys -> keys.listedIndexes().length + keys.rangeLength())
        .sum();
  }

  /** Returns the number of rows whose key an earlier load has written. */
  public int countExistingKeys() {
    return keySets.stream().mapToInt(keys -> keys.listedIndexes().length).sum();
  }

  public void forEachKey(KeyConsumer consumer) {
    for (KeySet keys : keySets) {
      for (int index : keys.listedIndexes()) {
        consumer.acceptKey(keys.age(), index);
      }
      for (int offset = 0; offset < keys.rangeLength(); offset++) {
        consumer.acceptKey(keys.age(), keys.rangeStart() + offset);
      }
    }
  }
}
