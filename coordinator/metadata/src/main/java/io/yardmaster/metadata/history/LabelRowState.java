package io.yardmaster.metadata.history;

/** Whether a table has the rows of an earlier load, as far as DDL decides that (S7). */
public enum LabelRowState {
  /** The load went to this table, or to one that it replaced. */
  PRESENT,
  /** Its table or partitions were replaced, and a partition that may have had the rows is gone. */
  POSSIBLY_REMOVED,
  /** Some of the partitions that the load wrote were truncated or dropped since. */
  PARTLY_REMOVED,
  REMOVED,
  OTHER_TABLE
}
