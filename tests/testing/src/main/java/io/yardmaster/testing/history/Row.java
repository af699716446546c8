package io.yardmaster.testing.history;

/**
 * A row as a query sees it, after the table's key model has been applied.
 *
 * @param age the partition, in days before the newest one
 * @param shipment the index of the shipment within its partition
 * @param auditCode a random measure of 36 to 40 bits, which makes the sum over any set of loads
 *     differ from the sum over any other set
 * @param second the event time, in seconds after the midnight that starts its partition
 */
public record Row(
    int age,
    int shipment,
    int hub,
    int customer,
    int status,
    long parcelCount,
    long weightGrams,
    long auditCode,
    int second) {
  static final int HUB_LIMIT = 1 << 8;
  static final int CUSTOMER_LIMIT = 1 << 12;

  /** Returns a score that orders a partition's rows by event time, and then by audit code. */
  public static long computeRecency(int second, long auditCode) {
    return ((long) second << 46) + auditCode;
  }
}
