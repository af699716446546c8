package io.yardmaster.benchmark.production.query;

import static io.yardmaster.benchmark.production.query.Dimension.CUSTOMER;
import static io.yardmaster.benchmark.production.query.Dimension.EVENT_DATE;
import static io.yardmaster.benchmark.production.query.Dimension.HUB;
import static io.yardmaster.benchmark.production.query.Dimension.REGION;
import static io.yardmaster.benchmark.production.query.Dimension.SHIPMENT_ID;
import static io.yardmaster.benchmark.production.query.Dimension.STATUS;
import static io.yardmaster.benchmark.production.query.Dimension.TIME;
import static io.yardmaster.benchmark.production.query.QueryTemplate.Source.ROWS;
import static io.yardmaster.benchmark.production.query.QueryTemplate.defineQuery;

import com.google.common.collect.ImmutableList;
import io.yardmaster.benchmark.production.query.QueryTemplate.Columns;
import io.yardmaster.benchmark.production.query.QueryTemplate.Source;
import io.yardmaster.benchmark.production.query.Window.Anchor;

/** Queries of one fact table with daily partitions. */
public final class TableQueries {
  private static final Window RECENT_DAYS = Window.ofSince(EVENT_DATE, Anchor.RECENT_DAY, 0);
  private static final String DATE_RANGE = "event_date BETWEEN '${start_date}' AND '${today}'";
  private static final String KEY_CONDITION =
      "event_date = '${key_date}' AND shipment_id = ${values}";

  public static final QueryTemplate LOOK_UP =
      defineQuery("look_up", ROWS)
          .setFilter(SHIPMENT_ID)
          .setGrouping(HUB, CUSTOMER, STATUS)
          .setColumns(Columns.VALUES)
          .build(
              "SELECT hub_id, customer_id, status, weight_grams, audit_code FROM ${table} WHERE "
                  + KEY_CONDITION);

  public static final QueryTemplate WHOLE_ROW =
      defineQuery("whole_row", ROWS)
          .setFilter(SHIPMENT_ID)
          .setColumns(Columns.WHOLE_ROW)
          .build("SELECT * FROM ${table} WHERE " + KEY_CONDITION);

  /** Its set of customers never repeats. */
  public static final QueryTemplate AD_HOC =
      defineQuery("ad_hoc", ROWS)
          .setFilter(CUSTOMER, 5)
          .setWindow(Window.ofSince(EVENT_DATE, Anchor.DISTANT_DAY, 0))
          .setGrouping(STATUS)
          .build(
              "SELECT status, ${totals} FROM ${table} WHERE "
                  + DATE_RANGE
                  + " AND customer_id IN (${values}) GROUP BY status");

  /** Its predicate is always true, but is new each time and needs a column of every row. */
  public static final QueryTemplate UNCACHED =
      defineQuery("uncached", ROWS)
          .setGrouping(STATUS)
          .build(
              "SELECT status, ${totals} FROM ${table} WHERE audit_code % ${nonce} < ${nonce} GROUP BY status");

  private static final QueryTemplate STATUSES_OF_HUB =
      defineQuery("statuses_of_hub", ROWS)
          .setFilter(HUB)
          .setWindow(RECENT_DAYS)
          .setGrouping(STATUS)
          .build(
              "SELECT status, ${totals} FROM ${table} WHERE "
                  + DATE_RANGE
                  + " AND hub_id = ${values} GROUP BY status");

  private static final QueryTemplate HUBS_OF_CUSTOMER =
      defineQuery("hubs_of_customer", ROWS)
          .setFilter(CUSTOMER)
          .setWindow(RECENT_DAYS)
          .setGrouping(HUB)
          .build(
              "SELECT hub_id, ${totals} FROM ${table} WHERE "
                  + DATE_RANGE
                  + " AND customer_id = ${values} GROUP BY hub_id");

  private static final QueryTemplate DAILY_TOTALS =
      defineQuery("daily_totals", ROWS)
          .setWindow(RECENT_DAYS)
          .setGrouping(EVENT_DATE)
          .build(
              "SELECT event_date, ${totals} FROM ${table} WHERE "
                  + DATE_RANGE
                  + " GROUP BY event_date");

  private static final QueryTemplate REGIONS_OF_CUSTOMER =
      defineQuery("regions_of_customer", ROWS)
          .setFilter(CUSTOMER)
          .setWindow(RECENT_DAYS)
          .setGrouping(REGION)
          .build(
              "SELECT region, ${totals} FROM ${table} t JOIN hubs h ON t.hub_id = h.hub_id WHERE "
                  + DATE_RANGE
                  + " AND customer_id = ${values} GROUP BY region");

  private static final QueryTemplate TOP_CUSTOMERS_OF_HUB =
      defineQuery("top_customers_of_hub", ROWS)
          .setFilter(HUB)
          .setWindow(RECENT_DAYS)
          .setGrouping(CUSTOMER)
          .setForm(new ResultForm.TopGroups(ResultRow::weightGrams, 10))
          .build(
              "SELECT customer_id, ${totals} FROM ${table} WHERE "
                  + DATE_RANGE
                  + " AND hub_id = ${values} GROUP BY customer_id ORDER BY weight DESC, customer_id LIMIT 10");

  /** The panels of the small-load profiles, each as often as it is drawn there. */
  public static final ImmutableList<QueryTemplate> PANELS =
      ImmutableList.of(
          STATUSES_OF_HUB,
          STATUSES_OF_HUB,
          STATUSES_OF_HUB,
          HUBS_OF_CUSTOMER,
          HUBS_OF_CUSTOMER,
          DAILY_TOTALS,
          REGIONS_OF_CUSTOMER,
          REGIONS_OF_CUSTOMER,
          TOP_CUSTOMERS_OF_HUB,
          TOP_CUSTOMERS_OF_HUB,
          TOP_CUSTOMERS_OF_HUB);

  /** Panels over all rows of a table, for the scenarios that have only one. */
  public static final ImmutableList<QueryTemplate> SINGLE_TABLE_PANELS =
      ImmutableList.of(
          defineQuery("hub_totals", ROWS)
              .setGrouping(HUB)
              .build("SELECT hub_id, ${totals} FROM ${table} GROUP BY hub_id"),
          defineQuery("statuses_of_customer", ROWS)
              .setFilter(CUSTOMER)
              .setGrouping(STATUS)
              .build(
                  "SELECT status, ${totals} FROM ${table} WHERE customer_id = ${values} GROUP BY status"),
          defineQuery("top_customers", ROWS)
              .setGrouping(CUSTOMER)
              .setForm(new ResultForm.TopGroups(ResultRow::weightGrams, 10))
              .build(
                  "SELECT customer_id, ${totals} FROM ${table} GROUP BY customer_id ORDER BY weight DESC, customer_id LIMIT 10"),
          defineQuery("top_hubs_and_statuses", ROWS)
              .setGrouping(HUB, STATUS)
              .setForm(new ResultForm.TopGroups(ResultRow::count, 20))
              .build(
                  "SELECT hub_id, status, ${totals} FROM ${table} GROUP BY hub_id, status ORDER BY 3 DESC, 1, 2 LIMIT 20"),
          defineQuery("latest_rows", ROWS)
              .setPage(TIME, new ResultForm.Page(true, 0, 20))
              .build(
                  "SELECT event_time, shipment_id, weight_grams, audit_code FROM ${table} ORDER BY event_time DESC, shipment_id DESC LIMIT 20"));

  /** The final check of a dataset's first table. It reads the nodes, and not the result cache. */
  public static final QueryTemplate AUDIT = createAudit("audit", ROWS, "${table}");

  private TableQueries() {}

  static QueryTemplate createAudit(String name, Source source, String table) {
    return defineQuery(name, source)
        .setGrouping(STATUS)
        .build("SELECT status, ${totals} FROM " + table + " GROUP BY status");
  }
}
