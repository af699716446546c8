package io.yardmaster.benchmark.production.query;

import static io.yardmaster.benchmark.production.data.DataClock.DAY_SECONDS;

import io.yardmaster.benchmark.production.data.DataClock;
import io.yardmaster.benchmark.production.data.Domains;
import io.yardmaster.benchmark.production.data.Row;
import io.yardmaster.benchmark.production.data.ShipmentIds;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;

/** An expression that a query filters or groups on, as an integer that sorts like its SQL value. */
public enum Dimension {
  NONE(0),
  HUB(7),
  REGION(3),
  CUSTOMER(20),
  CUSTOMER_NAME(20),
  SEGMENT(3),
  STATUS(3),
  SERVICE_LEVEL(2),
  WEIGHT_KILOGRAMS(7),
  SHIPMENT_ID(ShipmentIds.BIT_COUNT),
  TRACKING_SUFFIX(24),
  // Times are seconds of the DataClock.
  EVENT_DATE(Dimension.TIME_BIT_COUNT),
  DAY(Dimension.TIME_BIT_COUNT),
  HOUR(Dimension.TIME_BIT_COUNT),
  FIVE_MINUTE_EPOCH(Dimension.TIME_BIT_COUNT),
  TIME(Dimension.TIME_BIT_COUNT),
  CREATED_AT(Dimension.TIME_BIT_COUNT),
  PROMISED_AT(Dimension.TIME_BIT_COUNT),
  LAST_SCAN_TIME(Dimension.TIME_BIT_COUNT);

  private static final int TIME_BIT_COUNT = 25;

  final int bitCount;

  Dimension(int bitCount) {
    this.bitCount = bitCount;
  }

  public long getValue(Row row) {
    return switch (this) {
      case NONE -> 0;
      case HUB -> row.hub;
      case REGION -> Domains.getRegion(row.hub);
      case CUSTOMER, CUSTOMER_NAME -> row.customer;
      case SEGMENT -> Domains.getSegment(row.customer);
      case STATUS -> row.status;
      case SERVICE_LEVEL -> row.getServiceLevel();
      case WEIGHT_KILOGRAMS -> row.weightGrams / 1000;
      case SHIPMENT_ID -> row.shipmentId;
      case TRACKING_SUFFIX -> ShipmentIds.getTrackingSuffix(row.shipmentId);
      case EVENT_DATE -> (long) -row.age * DAY_SECONDS;
      case DAY -> row.second - Math.floorMod(row.second, DAY_SECONDS);
      case HOUR -> row.second - Math.floorMod(row.second, 3600);
      case FIVE_MINUTE_EPOCH -> row.second - Math.floorMod(row.second, 300);
      case TIME -> row.second;
      case CREATED_AT -> row.createdSecond;
      case PROMISED_AT -> row.getPromisedSecond();
      case LAST_SCAN_TIME -> row.lastScanSecond;
    };
  }

  long readValue(ResultSet result, int column, DataClock clock) throws SQLException {
    return switch (this) {
      case NONE, HUB, CUSTOMER, WEIGHT_KILOGRAMS, SHIPMENT_ID, TRACKING_SUFFIX ->
          result.getLong(column);
      case REGION -> Domains.REGIONS.indexOf(result.getString(column));
      case CUSTOMER_NAME ->
          Long.parseLong(result.getString(column).substring(Domains.CUSTOMER_NAME_PREFIX.length()));
      case SEGMENT -> Domains.SEGMENTS.indexOf(result.getString(column));
      case STATUS -> Domains.STATUSES.indexOf(result.getString(column));
      case SERVICE_LEVEL -> Domains.SERVICE_LEVELS.indexOf(result.getString(column));
      case EVENT_DATE, DAY ->
          clock.fromEpochSecond(
              result.getObject(column, LocalDate.class).toEpochDay() * DAY_SECONDS);
      case FIVE_MINUTE_EPOCH -> clock.fromEpochSecond(result.getLong(column));
      case HOUR, TIME, CREATED_AT, PROMISED_AT, LAST_SCAN_TIME ->
          clock.fromEpochSecond(
              result.getObject(column, LocalDateTime.class).toEpochSecond(ZoneOffset.UTC));
    };
  }

  /** Returns {@code group} with {@code value} in new low bits, so that groups sort like tuples. */
  long appendValue(long group, long value) {
    return (group << bitCount)
        + value
        + (bitCount == TIME_BIT_COUNT ? 1 << (TIME_BIT_COUNT - 1) : 0);
  }

  /** Returns the low bits of {@code group}, which {@link #appendValue} has added. */
  long extractValue(long group) {
    return group & ((1L << bitCount) - 1);
  }
}
