package io.yardmaster.benchmark.production.data;

import static io.yardmaster.benchmark.production.data.CoreColumn.AUDIT_CODE;
import static io.yardmaster.benchmark.production.data.CoreColumn.CREATED_AT;
import static io.yardmaster.benchmark.production.data.CoreColumn.CUSTOMER_ID;
import static io.yardmaster.benchmark.production.data.CoreColumn.EVENT_DATE;
import static io.yardmaster.benchmark.production.data.CoreColumn.EVENT_TIME;
import static io.yardmaster.benchmark.production.data.CoreColumn.HUB_ID;
import static io.yardmaster.benchmark.production.data.CoreColumn.PROMISED_AT;
import static io.yardmaster.benchmark.production.data.CoreColumn.SERVICE_LEVEL;
import static io.yardmaster.benchmark.production.data.CoreColumn.SHIPMENT_ID;
import static io.yardmaster.benchmark.production.data.CoreColumn.STATUS;
import static io.yardmaster.benchmark.production.data.CoreColumn.TRACKING_NUMBER;
import static io.yardmaster.benchmark.production.data.CoreColumn.UPDATED_AT;
import static io.yardmaster.benchmark.production.data.CoreColumn.WEIGHT_GRAMS;

import com.google.common.collect.ImmutableList;
import io.yardmaster.benchmark.workload.KeyModel;

/** The layouts of fact tables. */
public enum TableKind {
  EVENTS(KeyModel.DUPLICATE, 2, "event_date", listDailyColumns()),
  SHIPMENTS(KeyModel.UNIQUE, 2, "event_date", listDailyColumns()),
  TOTALS(KeyModel.AGGREGATE, 5, "event_date", listDailyColumns()),
  /** The scans of the shipments in {@link #TRACKED_SHIPMENTS}, for BI and selective queries. */
  SCANS(
      KeyModel.DUPLICATE,
      2,
      "event_time",
      ImmutableList.of(
          SHIPMENT_ID,
          EVENT_TIME,
          HUB_ID,
          CUSTOMER_ID,
          STATUS,
          WEIGHT_GRAMS,
          AUDIT_CODE,
          TRACKING_NUMBER)),
  TRACKED_SHIPMENTS(
      KeyModel.UNIQUE,
      1,
      "",
      ImmutableList.of(
          SHIPMENT_ID,
          UPDATED_AT,
          HUB_ID,
          CUSTOMER_ID,
          STATUS,
          WEIGHT_GRAMS,
          AUDIT_CODE,
          TRACKING_NUMBER,
          SERVICE_LEVEL,
          CREATED_AT,
          PROMISED_AT));

  public final KeyModel keyModel;
  final int keyColumnCount;

  /** Empty if the table has no partitions. */
  final String partitionColumn;

  final ImmutableList<CoreColumn> columns;

  TableKind(
      KeyModel keyModel,
      int keyColumnCount,
      String partitionColumn,
      ImmutableList<CoreColumn> columns) {
    this.keyModel = keyModel;
    this.keyColumnCount = keyColumnCount;
    this.partitionColumn = partitionColumn;
    this.columns = columns;
  }

  /** Returns whether this is one of the two tables that share their keys. */
  public boolean isTracking() {
    return this == SCANS || this == TRACKED_SHIPMENTS;
  }

  private static ImmutableList<CoreColumn> listDailyColumns() {
    return ImmutableList.of(
        EVENT_DATE,
        SHIPMENT_ID,
        HUB_ID,
        CUSTOMER_ID,
        STATUS,
        EVENT_TIME,
        WEIGHT_GRAMS,
        AUDIT_CODE,
        TRACKING_NUMBER);
  }
}
