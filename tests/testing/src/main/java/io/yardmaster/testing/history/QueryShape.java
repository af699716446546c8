package io.yardmaster.testing.history;

/** The queries that the checker can evaluate. Each returns a row count and three sums per group. */
public enum QueryShape {
  LOOK_UP(Dimension.SHIPMENT, Dimension.ATTRIBUTES),
  STATUSES_OF_HUB(Dimension.HUB, Dimension.STATUS),
  HUBS_OF_CUSTOMER(Dimension.CUSTOMER, Dimension.HUB),
  REGIONS_OF_CUSTOMER(Dimension.CUSTOMER, Dimension.REGION),
  DAILY_TOTALS(Dimension.CONSTANT, Dimension.AGE),
  /** The groups with the highest weight. */
  TOP_CUSTOMERS_OF_HUB(Dimension.HUB, Dimension.CUSTOMER),
  /** A sliding window with a filter on the partition column. */
  RECENT_STATUSES_OF_HUB(Dimension.HUB, Dimension.STATUS, Dimension.SECOND),
  /** A sliding window without a filter on the partition column. */
  RECENT_HUBS(Dimension.CONSTANT, Dimension.HUB, Dimension.SECOND),
  /** Also returns the number of distinct customers of each group. */
  DISTINCT_CUSTOMERS_BY_HUB(Dimension.CONSTANT, Dimension.HUB),
  /** Also returns the minimum event time of each group. Reads today's partition only. */
  OLDEST_OF_STATUS_BY_HUB(Dimension.STATUS, Dimension.HUB),
  /** The rows with the highest {@link Row#computeRecency}. Reads today's partition only. */
  LATEST_ROWS_OF_HUB(Dimension.HUB, Dimension.SHIPMENT),
  AD_HOC(Dimension.CUSTOMER, Dimension.STATUS),
  AD_HOC_WEIGHT_RANGE(Dimension.CONSTANT, Dimension.STATUS, Dimension.WEIGHT);

  public static final int TOP_GROUP_COUNT = 10;

  private final Dimension filter;
  private final Dimension grouping;
  private final Dimension range;

  QueryShape(Dimension filter, Dimension grouping) {
    this(filter, grouping, Dimension.CONSTANT);
  }

  QueryShape(Dimension filter, Dimension grouping, Dimension range) {
    this.filter = filter;
    this.grouping = grouping;
    this.range = range;
  }

  /** Returns the dimension that a query compares with a list of values. */
  public Dimension getFilter() {
    return filter;
  }

  public Dimension getGrouping() {
    return grouping;
  }

  /** Returns the dimension that a query limits to a range. */
  public Dimension getRange() {
    return range;
  }

  /** Returns whether only the first {@link #TOP_GROUP_COUNT} groups by score are returned. */
  public boolean isTopN() {
    return this == TOP_CUSTOMERS_OF_HUB || this == LATEST_ROWS_OF_HUB;
  }
}
