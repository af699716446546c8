package io.yardmaster.testing.history;

/** The queries that the checker can evaluate. Each returns a row count and three sums per group. */
public enum QueryShape {
  LOOK_UP(Dimension.SHIPMENT, Dimension.ATTRIBUTES, 31),
  STATUSES_OF_HUB(Dimension.HUB, Dimension.STATUS, 7),
  HUBS_OF_CUSTOMER(Dimension.CUSTOMER, Dimension.HUB, 7),
  REGIONS_OF_CUSTOMER(Dimension.CUSTOMER, Dimension.REGION, 7),
  DAILY_TOTALS(Dimension.CONSTANT, Dimension.AGE, Integer.MAX_VALUE),
  /** Returns the first {@link #TOP_GROUP_COUNT} groups in the order of {@link RankedGroup}. */
  TOP_CUSTOMERS_OF_HUB(Dimension.HUB, Dimension.CUSTOMER, 7),
  AD_HOC(Dimension.CUSTOMER, Dimension.STATUS, Integer.MAX_VALUE);

  public static final int TOP_GROUP_COUNT = 10;

  private final Dimension filter;
  private final Dimension grouping;
  private final int dayLimit;

  QueryShape(Dimension filter, Dimension grouping, int dayLimit) {
    this.filter = filter;
    this.grouping = grouping;
    this.dayLimit = dayLimit;
  }

  public Dimension getFilter() {
    return filter;
  }

  public Dimension getGrouping() {
    return grouping;
  }

  /** Returns how many of the newest partitions a query may read; the checker indexes no others. */
  public int getDayLimit() {
    return dayLimit;
  }
}
