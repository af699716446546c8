package io.yardmaster.benchmark.production.data;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.List;
import java.util.Locale;

/** The columns that queries filter, group and sum. Their values come from a {@link Row}. */
enum CoreColumn {
  EVENT_DATE("DATE", "NOT NULL", true),
  SHIPMENT_ID("BIGINT", "NOT NULL", true),
  HUB_ID("INT", "NOT NULL", true),
  CUSTOMER_ID("INT", "NOT NULL DEFAULT '0'", false),
  STATUS("VARCHAR(16)", "NOT NULL", true),
  EVENT_TIME("DATETIME", "NOT NULL", true),
  UPDATED_AT("DATETIME", "NOT NULL", true),
  WEIGHT_GRAMS("BIGINT", "NOT NULL", true),
  /** A random number whose sums identify the loads that an answer contains. */
  AUDIT_CODE("BIGINT", "NOT NULL", true),
  TRACKING_NUMBER("VARCHAR(24)", "NULL", false),
  SERVICE_LEVEL("VARCHAR(12)", "NULL", false),
  CREATED_AT("DATETIME", "NULL", false),
  PROMISED_AT("DATETIME", "NULL", false);

  private static final byte[][] STATUS_NAMES = encodeNames(Domains.STATUSES);
  private static final byte[][] SERVICE_LEVEL_NAMES = encodeNames(Domains.SERVICE_LEVELS);

  final String type;
  final String constraint;
  final boolean isInPartialUpdate;

  CoreColumn(String type, String constraint, boolean isInPartialUpdate) {
    this.type = type;
    this.constraint = constraint;
    this.isInPartialUpdate = isInPartialUpdate;
  }

  String getColumnName() {
    return name().toLowerCase(Locale.ROOT);
  }

  boolean isNumeric() {
    return type.endsWith("INT");
  }

  void appendValue(TextBuffer text, Row row, DataClock clock) {
    switch (this) {
      case EVENT_DATE -> clock.appendDate(text, -row.age);
      case SHIPMENT_ID -> text.appendNumber(row.shipmentId);
      case HUB_ID -> text.appendNumber(row.hub);
      case CUSTOMER_ID -> text.appendNumber(row.customer);
      case STATUS -> text.append(STATUS_NAMES[row.status]);
      case EVENT_TIME, UPDATED_AT -> clock.appendTime(text, row.second);
      case WEIGHT_GRAMS -> text.appendNumber(row.weightGrams);
      case AUDIT_CODE -> text.appendNumber(row.auditCode);
      case TRACKING_NUMBER -> ShipmentIds.appendTrackingNumber(text, row.shipmentId);
      case SERVICE_LEVEL -> text.append(SERVICE_LEVEL_NAMES[row.getServiceLevel()]);
      case CREATED_AT -> clock.appendTime(text, row.createdSecond);
      case PROMISED_AT -> clock.appendTime(text, row.getPromisedSecond());
    }
  }

  private static byte[][] encodeNames(List<String> names) {
    return names.stream().map(name -> name.getBytes(US_ASCII)).toArray(byte[][]::new);
  }
}
