package io.yardmaster.testing.history;

/** An attribute of a row by which queries filter or group. */
public enum Dimension {
  /** Has the value 0 in every row. */
  CONSTANT,
  AGE,
  SHIPMENT,
  HUB,
  /** The hub's region, which queries obtain through a join. */
  REGION,
  CUSTOMER,
  STATUS,
  WEIGHT,
  SECOND,
  /** Hub, customer and status together. */
  ATTRIBUTES;

  private static final int REGION_COUNT = 8;

  public static int getRegion(int hub) {
    return hub % REGION_COUNT;
  }

  /** Returns the value of {@link #ATTRIBUTES}. */
  public static int combineAttributes(int hub, int customer, int status) {
    return hub << 16 | customer << 4 | status;
  }

  public int getValue(Row row) {
    return switch (this) {
      case CONSTANT -> 0;
      case AGE -> row.age();
      case SHIPMENT -> row.shipment();
      case HUB -> row.hub();
      case REGION -> getRegion(row.hub());
      case CUSTOMER -> row.customer();
      case STATUS -> row.status();
      case WEIGHT -> Math.toIntExact(row.weightGrams());
      case SECOND -> row.second();
      case ATTRIBUTES -> combineAttributes(row.hub(), row.customer(), row.status());
    };
  }
}
