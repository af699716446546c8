package io.yardmaster.benchmark.production.data;

/**
 * The values of one row's core columns. It is mutable, so that one instance serves a whole load.
 */
public final class Row {
  /** The revision of a write that has not happened. Revisions count a dataset's loads from 1. */
  public static final int NO_REVISION = 0;

  /** The {@link #lastScanSecond} of a shipment without scans. */
  public static final int NEVER_SCANNED = Integer.MIN_VALUE;

  /** The days between the row's {@code event_date} and today. */
  public int age;

  public long shipmentId;
  public int second;
  public int hub;
  public int customer;
  public int status;
  public long weightGrams;
  public long auditCode;

  /** Only in the tracking tables. */
  public int createdSecond;

  /** Not a column: the time of the latest scan of a tracked shipment, which the checker sets. */
  public int lastScanSecond;

  long keyHash;
  int revision;

  /** The last load that wrote all columns, or {@link #NO_REVISION}. */
  int fullRevision;

  public int getServiceLevel() {
    return (int) (keyHash >>> 62);
  }

  public int getPromisedSecond() {
    return createdSecond + (1 + getServiceLevel()) * DataClock.DAY_SECONDS / 2;
  }
}
