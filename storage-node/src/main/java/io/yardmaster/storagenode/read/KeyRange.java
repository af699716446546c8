package io.yardmaster.storagenode.read;

import io.yardmaster.engine.vector.Vector;
import io.yardmaster.storagenode.rowset.Keys;

/**
 * The keys between two key prefixes, both included. Each bound has one single-row vector per
 * column, and an empty bound excludes nothing.
 */
public record KeyRange(Vector[] lowerBound, Vector[] upperBound) {
  public static final KeyRange ALL = new KeyRange(new Vector[0], new Vector[0]);

  /** Returns the number of leading key columns that the bounds compare. */
  int getColumnCount() {
    return Math.max(lowerBound.length, upperBound.length);
  }

  /**
   * Returns true if the range holds at most one value of a key of {@code keyColumnCount} columns.
   */
  public boolean isSingleKey(int keyColumnCount) {
    return keyColumnCount > 0
        && lowerBound.length == keyColumnCount
        && upperBound.length == keyColumnCount
        && Keys.compareKeys(lowerBound, 0, upperBound, 0, keyColumnCount) >= 0;
  }

  boolean startsAfter(Vector[] keys, int row) {
    return Keys.compareKeys(keys, row, lowerBound, 0, lowerBound.length) < 0;
  }

  boolean endsBefore(Vector[] keys, int row) {
    return Keys.compareKeys(keys, row, upperBound, 0, upperBound.length) > 0;
  }
}
