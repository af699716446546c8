package io.yardmaster.resultcache.view;

/** Where a view sorts the keys that its queries limit to a range, such as the time. */
public enum RangeOrder {
  /** A range is contiguous in each group, so a sum over it costs one search for each group. */
  LAST,
  /**
   * Among the other keys, and so before those with more values. The rows of a range are then in few
   * pieces, which suits a reader that visits each of them, as a distinct count does.
   */
  BY_CARDINALITY
}
