package io.yardmaster.benchmark.production.query;

import static io.yardmaster.benchmark.production.data.DataClock.DAY_SECONDS;
import static io.yardmaster.benchmark.production.query.Dimension.CREATED_AT;
import static io.yardmaster.benchmark.production.query.Dimension.CUSTOMER;
import static io.yardmaster.benchmark.production.query.Dimension.CUSTOMER_NAME;
import static io.yardmaster.benchmark.production.query.Dimension.DAY;
import static io.yardmaster.benchmark.production.query.Dimension.FIVE_MINUTE_EPOCH;
import static io.yardmaster.benchmark.production.query.Dimension.HOUR;
import static io.yardmaster.benchmark.production.query.Dimension.HUB;
import static io.yardmaster.benchmark.production.query.Dimension.LAST_SCAN_TIME;
import static io.yardmaster.benchmark.production.query.Dimension.PROMISED_AT;
import static io.yardmaster.benchmark.production.query.Dimension.REGION;
import static io.yardmaster.benchmark.production.query.Dimension.SEGMENT;
import static io.yardmaster.benchmark.production.query.Dimension.SERVICE_LEVEL;
import static io.yardmaster.benchmark.production.query.Dimension.SHIPMENT_ID;
import static io.yardmaster.benchmark.production.query.Dimension.STATUS;
import static io.yardmaster.benchmark.production.query.Dimension.TIME;
import static io.yardmaster.benchmark.production.query.Dimension.TRACKING_SUFFIX;
import static io.yardmaster.benchmark.production.query.Dimension.WEIGHT_KILOGRAMS;
import static io.yardmaster.benchmark.production.query.QueryTemplate.Source.LATEST_SCANS;
import static io.yardmaster.benchmark.production.query.QueryTemplate.Source.ROWS;
import static io.yardmaster.benchmark.production.query.QueryTemplate.Source.SCANS;
import static io.yardmaster.benchmark.production.query.QueryTemplate.Source.SHIPMENTS_WITH_LATEST_SCAN;
import static io.yardmaster.benchmark.production.query.QueryTemplate.defineQuery;
import static io.yardmaster.benchmark.production.query.Window.Anchor.CLIENT_TIME;
import static io.yardmaster.benchmark.production.query.Window.Anchor.SERVER_TIME;

import com.google.common.collect.ImmutableList;
import io.yardmaster.benchmark.production.data.Domains;
import io.yardmaster.benchmark.production.data.Row;
import io.yardmaster.benchmark.production.query.QueryTemplate.Columns;
import io.yardmaster.benchmark.production.query.ResultForm.Page;

/**
 * Queries of the tables {@code shipments} and {@code scan_events}, as BI tools and a portal write
 * them.
 */
public final class TrackingQueries {
  private static final int HOUR_SECONDS = 3600;
  private static final Window LAST_DAY = Window.ofLast(DAY_SECONDS);
  private static final Window SINCE_YESTERDAY = Window.ofSince(TIME, CLIENT_TIME, DAY_SECONDS);
  private static final Window SINCE_LAST_WEEK = Window.ofSince(TIME, CLIENT_TIME, 7 * DAY_SECONDS);

  public static final ImmutableList<String> VIEW_STATEMENTS =
      ImmutableList.of(
          "CREATE VIEW open_shipments AS SELECT * FROM shipments WHERE status != 'delivered'",
          """
          CREATE VIEW shipment_details AS SELECT s.*, c.name AS customer_name, h.region
          FROM shipments s JOIN customers c ON s.customer_id = c.customer_id JOIN hubs h ON s.hub_id = h.hub_id""");

  /** Panels that filter and aggregate one changing table. */
  private static final ImmutableList<QueryTemplate> AGGREGATES =
      ImmutableList.of(
          defineQuery("statistic", SCANS)
              .setFilter(HUB)
              .setWindow(Window.ofLast(HOUR_SECONDS))
              .setGrouping(STATUS)
              .build(
                  """
                  SELECT status, ${totals} FROM scan_events
                  WHERE event_time BETWEEN '${start}' AND '${last}' AND hub_id = ${values} GROUP BY 1 ORDER BY 1"""),
          defineQuery("time_series_grafana", SCANS)
              .setWindow(LAST_DAY)
              .setGrouping(FIVE_MINUTE_EPOCH, STATUS)
              .build(
                  """
                  SELECT UNIX_TIMESTAMP(event_time) DIV 300 * 300 AS time, status AS metric, ${totals} FROM scan_events
                  WHERE event_time BETWEEN FROM_UNIXTIME(${start_epoch}) AND FROM_UNIXTIME(${last_epoch})
                  GROUP BY 1, 2 ORDER BY 1"""),
          defineQuery("time_series_superset", SCANS)
              .setFilter(HUB)
              .setWindow(Window.ofLast(28 * DAY_SECONDS))
              .setGrouping(DAY)
              .build(
                  """
                  SELECT DATE(event_time) AS __timestamp, ${totals} FROM scan_events
                  WHERE event_time >= STR_TO_DATE('${start}', '%Y-%m-%d %H:%i:%s')
                    AND event_time < STR_TO_DATE('${end}', '%Y-%m-%d %H:%i:%s') AND hub_id IN (${values})
                  GROUP BY DATE(event_time) ORDER BY row_total DESC LIMIT 10000"""),
          defineQuery("variable_filter", SCANS)
              .setCondition(TrackingQueries::isUnderway)
              .setFilter(HUB, 4)
              .setWindow(Window.ofLast(6 * HOUR_SECONDS))
              .setGrouping(HUB, STATUS)
              .build(
                  """
                  SELECT hub_id, status, ${totals} FROM scan_events
                  WHERE event_time BETWEEN '${start}' AND '${last}' AND hub_id IN (${values})
                    AND status IN ('in_transit', 'on_vehicle', 'picked_up') GROUP BY 1, 2 ORDER BY 1, 2"""),
          defineQuery("current_state", ROWS)
              .setCondition(TrackingQueries::isOpen)
              .setFilter(HUB)
              .setGrouping(STATUS)
              .build(
                  "SELECT status, ${totals} FROM open_shipments WHERE hub_id = ${values} GROUP BY 1 ORDER BY 1"),
          defineQuery("current_time", ROWS)
              .setCondition(TrackingQueries::isOpen)
              .setWindow(Window.ofBefore(PROMISED_AT, SERVER_TIME, 0))
              .setGrouping(SERVICE_LEVEL)
              .build(
                  "SELECT service_level, ${totals} FROM open_shipments WHERE promised_at < NOW() GROUP BY 1 ORDER BY 1"),
          defineQuery("distinct_customers", SCANS)
              .setFilter(HUB)
              .setWindow(LAST_DAY)
              .setGrouping(HOUR, CUSTOMER)
              .setForm(new ResultForm.DistinctCount(CUSTOMER))
              .build(
                  """
                  SELECT DATE_TRUNC(event_time, 'hour') AS time, ${totals}, COUNT(DISTINCT customer_id) AS customers
                  FROM scan_events WHERE event_time BETWEEN '${start}' AND '${last}' AND hub_id = ${values}
                  GROUP BY 1 ORDER BY 1"""),
          defineQuery("percentile", SCANS)
              .setWindow(Window.ofLast(6 * HOUR_SECONDS))
              .setGrouping(STATUS, WEIGHT_KILOGRAMS)
              .setForm(new ResultForm.Percentile(WEIGHT_KILOGRAMS, 0.95))
              .build(
                  """
                  SELECT status, ${totals}, PERCENTILE(weight_grams DIV 1000, 0.95) AS kilograms_p95 FROM scan_events
                  WHERE event_time BETWEEN '${start}' AND '${last}' GROUP BY 1 ORDER BY 1"""),
          defineQuery("subquery_superset", SCANS)
              .setWindow(LAST_DAY)
              .setGrouping(HOUR, HUB)
              .setForm(new ResultForm.TopSeries(HUB, 5))
              .build(
                  """
                  SELECT DATE_TRUNC(event_time, 'hour') AS __timestamp, hub_id, ${totals}
                  FROM (SELECT * FROM scan_events) AS virtual_table
                  JOIN (SELECT hub_id AS hub_id__, COUNT(*) AS mme_inner__ FROM (SELECT * FROM scan_events) AS virtual_table
                        WHERE event_time >= '${start}' AND event_time < '${end}'
                        GROUP BY hub_id ORDER BY mme_inner__ DESC, hub_id LIMIT 5) AS series_limit ON hub_id = hub_id__
                  WHERE event_time >= '${start}' AND event_time < '${end}' GROUP BY 1, 2 ORDER BY 1, 2 LIMIT 10000"""),
          defineQuery("paging", SCANS)
              .setFilter(HUB)
              .setWindow(Window.ofLast(6 * HOUR_SECONDS))
              .setPage(TIME, new Page(true, 100, 50))
              .build(
                  """
                  SELECT event_time, shipment_id, weight_grams, audit_code FROM scan_events
                  WHERE hub_id = ${values} AND event_time BETWEEN '${start}' AND '${last}'
                  ORDER BY event_time DESC, shipment_id DESC LIMIT 50 OFFSET 100"""));

  private static final ImmutableList<QueryTemplate> DIMENSION_JOINS =
      ImmutableList.of(
          defineQuery("small_join", SCANS)
              .setWindow(LAST_DAY)
              .setGrouping(REGION)
              .build(
                  """
                  SELECT h.region, ${totals} FROM scan_events e JOIN hubs h ON e.hub_id = h.hub_id
                  WHERE e.event_time BETWEEN '${start}' AND '${last}' GROUP BY 1 ORDER BY 1"""),
          defineQuery("customer_join_metabase", SCANS)
              .setWindow(Window.ofSince(TIME, SERVER_TIME, DAY_SECONDS))
              .setGrouping(SEGMENT)
              .build(
                  """
                  SELECT `Customers`.`segment` AS `Customers__segment`, ${totals} FROM `scan_events`
                  LEFT JOIN `customers` AS `Customers` ON `scan_events`.`customer_id` = `Customers`.`customer_id`
                  WHERE `scan_events`.`event_time` >= DATE_ADD(NOW(), INTERVAL -24 HOUR)
                  GROUP BY `Customers`.`segment` ORDER BY `Customers`.`segment` ASC"""),
          defineQuery("customer_join_view", ROWS)
              .setFilter(REGION)
              .setWindow(Window.ofSince(CREATED_AT, CLIENT_TIME, 7 * DAY_SECONDS))
              .setGrouping(CUSTOMER_NAME)
              .setForm(new ResultForm.TopGroups(ResultRow::weightGrams, 10))
              .build(
                  """
                  SELECT customer_name, ${totals} FROM shipment_details WHERE region = '${region}' AND created_at >= '${start}'
                  GROUP BY 1 ORDER BY weight DESC, 1 LIMIT 10"""));

  /** Panels that join both changing tables, or keep state for each shipment. */
  private static final ImmutableList<QueryTemplate> KEYED_PANELS =
      ImmutableList.of(
          defineQuery("fact_join", SCANS)
              .setWindow(LAST_DAY)
              .setGrouping(SERVICE_LEVEL)
              .build(
                  """
                  SELECT s.service_level, COUNT(*), SUM(e.weight_grams), SUM(e.audit_code)
                  FROM scan_events e JOIN shipments s ON e.shipment_id = s.shipment_id
                  WHERE e.event_time BETWEEN '${start}' AND '${last}' GROUP BY 1 ORDER BY 1"""),
          defineQuery("fact_join_list", SCANS)
              .setFilter(HUB)
              .setWindow(Window.ofSince(TIME, CLIENT_TIME, 900))
              .setPage(TIME, new Page(true, 0, 50))
              .build(
                  """
                  SELECT e.event_time, e.shipment_id, e.weight_grams, e.audit_code, s.promised_at, c.name
                  FROM scan_events e JOIN shipments s ON e.shipment_id = s.shipment_id
                  JOIN customers c ON s.customer_id = c.customer_id
                  WHERE e.event_time >= '${start}' AND e.hub_id = ${values}
                  ORDER BY e.event_time DESC, e.shipment_id DESC LIMIT 50"""),
          defineQuery("latest_status_row_number", LATEST_SCANS)
              .setWindow(SINCE_YESTERDAY)
              .setGrouping(STATUS)
              .build(
                  """
                  SELECT status, ${totals}
                  FROM (SELECT status, weight_grams, audit_code,
                          ROW_NUMBER() OVER (PARTITION BY shipment_id ORDER BY event_time DESC) AS recency
                        FROM scan_events WHERE event_time >= '${start}') scans
                  WHERE recency = 1 GROUP BY 1 ORDER BY 1"""),
          defineQuery("latest_status_max_by", LATEST_SCANS)
              .setCondition(TrackingQueries::isUnderway)
              .setWindow(SINCE_YESTERDAY)
              .setGrouping(HUB)
              .setForm(new ResultForm.TopGroups(ResultRow::count, 20))
              .build(
                  """
                  SELECT last_hub_id, COUNT(*), SUM(last_weight), SUM(last_audit_code)
                  FROM (SELECT MAX_BY(hub_id, event_time) AS last_hub_id, MAX_BY(status, event_time) AS last_status,
                          MAX_BY(weight_grams, event_time) AS last_weight, MAX_BY(audit_code, event_time) AS last_audit_code
                        FROM scan_events WHERE event_time >= '${start}' GROUP BY shipment_id) last_scans
                  WHERE last_status IN ('in_transit', 'on_vehicle', 'picked_up') GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20"""),
          defineQuery("anti_join_not_exists", SHIPMENTS_WITH_LATEST_SCAN)
              .setCondition(TrackingQueries::isOpen)
              .setWindow(Window.ofBefore(LAST_SCAN_TIME, SERVER_TIME, 2 * HOUR_SECONDS))
              .setGrouping(STATUS)
              .build(
                  """
                  SELECT status, ${totals} FROM open_shipments s
                  WHERE NOT EXISTS (SELECT 1 FROM scan_events e
                                    WHERE e.shipment_id = s.shipment_id AND e.event_time >= NOW() - INTERVAL 2 HOUR)
                  GROUP BY 1 ORDER BY 1"""),
          defineQuery("anti_join_list", SHIPMENTS_WITH_LATEST_SCAN)
              .setCondition(TrackingQueries::isOpen)
              .setFilter(HUB)
              .setWindow(Window.ofBefore(LAST_SCAN_TIME, CLIENT_TIME, 6 * HOUR_SECONDS))
              .setPage(CREATED_AT, new Page(false, 0, 100))
              .build(
                  """
                  SELECT s.created_at, s.shipment_id, s.weight_grams, s.audit_code
                  FROM open_shipments s LEFT JOIN scan_events e ON e.shipment_id = s.shipment_id AND e.event_time >= '${end}'
                  WHERE s.hub_id = ${values} AND e.shipment_id IS NULL ORDER BY 1, 2 LIMIT 100"""),
          defineQuery("distinct_shipments", LATEST_SCANS)
              .setWindow(SINCE_YESTERDAY)
              .setColumns(Columns.COUNT)
              .build(
                  "SELECT COUNT(DISTINCT shipment_id) AS shipments FROM scan_events WHERE event_time >= '${start}'"));

  public static final QueryTemplate SUBSTRING_SEARCH =
      defineQuery("substring_search", ROWS)
          .setFilter(TRACKING_SUFFIX)
          .setPage(CREATED_AT, new Page(true, 0, 20))
          .build(
              """
              SELECT created_at, shipment_id, weight_grams, audit_code FROM shipments
              WHERE tracking_number LIKE '%${tracking_suffix}%' ORDER BY 1 DESC, 2 DESC LIMIT 20""");

  public static final ImmutableList<QueryTemplate> BI_QUERIES =
      ImmutableList.<QueryTemplate>builder()
          .addAll(AGGREGATES)
          .addAll(DIMENSION_JOINS)
          .addAll(KEYED_PANELS)
          .build();

  public static final QueryTemplate WHOLE_SHIPMENT =
      defineQuery("shipment_by_id", ROWS)
          .setFilter(SHIPMENT_ID)
          .setColumns(Columns.WHOLE_ROW)
          .build("SELECT * FROM shipments WHERE shipment_id = ${values}");

  public static final QueryTemplate WHOLE_SCANS =
      defineQuery("scans_by_id", SCANS)
          .setFilter(SHIPMENT_ID)
          .setColumns(Columns.WHOLE_ROW)
          .build("SELECT * FROM scan_events WHERE shipment_id = ${values} ORDER BY event_time");

  public static final ImmutableList<QueryTemplate> SELECTIVE_QUERIES =
      ImmutableList.of(
          WHOLE_SHIPMENT,
          WHOLE_SCANS,
          defineQuery("scans_by_tracking_number", SCANS)
              .setFilter(SHIPMENT_ID)
              .setGrouping(TIME, STATUS, HUB)
              .setColumns(Columns.VALUES)
              .build(
                  """
                  SELECT event_time, status, hub_id, weight_grams, audit_code FROM scan_events
                  WHERE tracking_number = '${tracking_number}' ORDER BY event_time"""),
          defineQuery("portal_summary", SCANS)
              .setFilter(CUSTOMER)
              .setWindow(SINCE_LAST_WEEK)
              .setGrouping(DAY, STATUS)
              .build(
                  """
                  SELECT DATE(event_time) AS scan_date, status, ${totals} FROM scan_events
                  WHERE customer_id = ${values} AND event_time >= '${start}' GROUP BY 1, 2 ORDER BY 1, 2"""),
          defineQuery("portal_list", ROWS)
              .setFilter(CUSTOMER)
              .setPage(TIME, new Page(true, 0, 25))
              .build(
                  """
                  SELECT updated_at, shipment_id, weight_grams, audit_code, tracking_number FROM shipments
                  WHERE customer_id = ${values} ORDER BY updated_at DESC, shipment_id DESC LIMIT 25"""),
          defineQuery("portal_join", SCANS)
              .setFilter(CUSTOMER)
              .setWindow(SINCE_LAST_WEEK)
              .setGrouping(SERVICE_LEVEL)
              .build(
                  """
                  SELECT s.service_level, COUNT(*), SUM(e.weight_grams), SUM(e.audit_code)
                  FROM shipments s JOIN scan_events e ON e.shipment_id = s.shipment_id
                  WHERE s.customer_id = ${values} AND e.event_time >= '${start}' GROUP BY 1 ORDER BY 1"""));

  /** Like {@link TableQueries#AUDIT}, for the scans. */
  public static final QueryTemplate SCAN_AUDIT =
      TableQueries.createAudit("scan_audit", SCANS, "scan_events");

  private TrackingQueries() {}

  private static boolean isOpen(Row row) {
    return row.status != Domains.DELIVERED;
  }

  private static boolean isUnderway(Row row) {
    return switch (Domains.STATUSES.get(row.status)) {
      case "in_transit", "on_vehicle", "picked_up" -> true;
      default -> false;
    };
  }
}
