package io.yardmaster.cluster.ownership;

/**
 * The unit of ownership: the loads and deltas of a table, or one group of its cached queries.
 *
 * @param queryGroup 0 for the loads and deltas
 */
public record WorkKey(long tableId, int queryGroup) implements Comparable<WorkKey> {
  /** Enough to divide the panels of one table among 20 coordinators. */
  private static final int QUERY_GROUP_COUNT = 64;

  public static WorkKey ofTable(long tableId) {
    return new WorkKey(tableId, 0);
  }

  /** {@code planShape} must be the same on every coordinator. */
  public static WorkKey ofQuery(long tableId, long planShape) {
    return new WorkKey(tableId, 1 + Math.floorMod(planShape, QUERY_GROUP_COUNT));
  }

  /** The keyed views of a table share their arrangements, so their queries have one group. */
  public static WorkKey ofKeyedViews(long tableId) {
    return new WorkKey(tableId, 1 + QUERY_GROUP_COUNT);
  }

  boolean isTable() {
    return queryGroup == 0;
  }

  @Override
  public int compareTo(WorkKey other) {
    return tableId != other.tableId
        ? Long.compare(tableId, other.tableId)
        : Integer.compare(queryGroup, other.queryGroup);
  }
}
