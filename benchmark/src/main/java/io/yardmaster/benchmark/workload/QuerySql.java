package io.yardmaster.benchmark.workload;

import io.yardmaster.testing.history.Answer;
import io.yardmaster.testing.history.Digest;
import io.yardmaster.testing.history.Dimension;
import io.yardmaster.testing.history.Query;
import io.yardmaster.testing.history.QueryShape;
import io.yardmaster.testing.history.RankedGroup;
import io.yardmaster.testing.history.Row;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.function.IntConsumer;

/** Turns a {@link Query} into SQL, and its result set into an {@link Answer}. */
public final class QuerySql {
  private static final String MEASURES =
      "COUNT(*) AS row_total, SUM(parcel_count) AS parcels, SUM(weight_grams) AS weight, SUM(audit_code) AS audit_sum";

  private QuerySql() {}

  public static String formatQuery(String database, Query query) {
    return formatSelect(database, "", "", query, QuerySql::formatLiteral);
  }

  /**
   * Returns SQL that misses the plan cache through an alias, and the result cache through a
   * predicate that is true for every row and a bound that no weight reaches. One cache entry could
   * serve the predicate alone for every literal. {@code queryId} must be positive and never repeat.
   */
  public static String formatUniqueQuery(String database, Query query, long queryId) {
    return formatSelect(
            database,
            " AS t" + queryId,
            "weight_grams > -" + queryId + " AND ",
            query,
            QuerySql::formatLiteral)
        .replace("SUM(weight_grams)", "SUM(GREATEST(weight_grams, -" + queryId + "))");
  }

  /**
   * Returns SQL that must read every row, like an analyst's own calculation. Its added predicate is
   * always true, but depends on {@code divisor} and on a column that differs in each row.
   */
  public static String formatScanningQuery(String database, Query query, int divisor) {
    return formatSelect(
        database,
        "",
        "audit_code %% %1$d < %1$d AND ".formatted(divisor),
        query,
        QuerySql::formatLiteral);
  }

  /** Returns SQL with parameter markers, and appends their values to {@code parameters}. */
  public static String formatPreparedQuery(String database, Query query, List<Object> parameters) {
    return formatSelect(
        database,
        "",
        "",
        query,
        value -> {
          parameters.add(value);
          return "?";
        });
  }

  /** Returns SQL for all rows. Digests are linear, so its answer is that of the audit query. */
  public static String formatExport(String database, Table table) {
    return "SELECT event_date, 1, parcel_count, weight_grams, audit_code, shipment_id, hub_id, customer_id, status FROM %s.%s"
        .formatted(database, table.name());
  }

  private static String formatSelect(
      String database,
      String aliasClause,
      String filterPrefix,
      Query query,
      Function<Object, String> valueFormat) {
    String from = " FROM " + database + "." + query.table() + aliasClause;
    String where = " WHERE " + filterPrefix;
    if (query.shape() == QueryShape.LOOK_UP) {
      return "SELECT hub_id, customer_id, parcel_count, weight_grams, audit_code, status"
          + from
          + where
          + "event_date = "
          + valueFormat.apply(Freight.formatDate(query.minAge()))
          + " AND shipment_id = "
          + valueFormat.apply(
              Freight.getShipmentId(query.minAge(), query.filterValues().getFirst()));
    }
    where += formatConditions(query, valueFormat);
    String limit = " LIMIT " + QueryShape.TOP_GROUP_COUNT;
    if (query.shape() == QueryShape.LATEST_ROWS_OF_HUB) {
      return "SELECT shipment_id, event_time, parcel_count, weight_grams, audit_code"
          + from
          + where
          + " ORDER BY event_time DESC, audit_code DESC"
          + limit;
    }
    String key = getColumn(query.shape().getGrouping());
    String select = "SELECT " + key + ", " + MEASURES;
    String grouping = where + " GROUP BY " + key;
    return switch (query.shape()) {
      case REGIONS_OF_CUSTOMER ->
          select + from + " JOIN " + database + ".hubs ON hub_id = id" + grouping;
      case TOP_CUSTOMERS_OF_HUB ->
          select + from + grouping + " ORDER BY weight DESC, " + key + limit;
      case DISTINCT_CUSTOMERS_BY_HUB ->
          select + ", COUNT(DISTINCT customer_id) AS customers" + from + grouping;
      case OLDEST_OF_STATUS_BY_HUB -> select + ", MIN(event_time) AS oldest" + from + grouping;
      default -> select + from + grouping;
    };
  }

  private static String formatConditions(Query query, Function<Object, String> valueFormat) {
    QueryShape shape = query.shape();
    StringJoiner conditions = new StringJoiner(" AND ");
    if (shape != QueryShape.RECENT_HUBS) {
      conditions.add(
          "event_date BETWEEN "
              + valueFormat.apply(Freight.formatDate(query.maxAge()))
              + " AND "
              + valueFormat.apply(Freight.formatDate(query.minAge())));
    }
    if (shape.getFilter() != Dimension.CONSTANT) {
      List<String> values =
          query.filterValues().stream()
              .map(value -> valueFormat.apply(toSqlValue(query, shape.getFilter(), value)))
              .toList();
      conditions.add(
          getColumn(shape.getFilter())
              + (values.size() == 1
                  ? " = " + values.getFirst()
                  : " IN (" + String.join(", ", values) + ")"));
    }
    if (shape.getRange() != Dimension.CONSTANT) {
      String column = getColumn(shape.getRange());
      conditions.add(
          column
              + " >= "
              + valueFormat.apply(toSqlValue(query, shape.getRange(), query.rangeStart())));
      conditions.add(
          column
              + " < "
              + valueFormat.apply(toSqlValue(query, shape.getRange(), query.rangeEnd())));
    }
    return conditions.toString();
  }

  public static Answer readAnswer(QueryShape shape, ResultSet result) throws SQLException {
    return readAnswer(shape, result, _ -> {});
  }

  /** Passes the index of each row to {@code rowListener}, which may block. */
  public static Answer readAnswer(QueryShape shape, ResultSet result, IntConsumer rowListener)
      throws SQLException {
    Digest digest = Digest.EMPTY;
    List<RankedGroup> ranking = new ArrayList<>();
    for (int rowIndex = 0; result.next(); rowIndex++) {
      rowListener.accept(rowIndex);
      int key = readKey(shape.getGrouping(), result);
      boolean isTableRow = shape == QueryShape.LOOK_UP || shape == QueryShape.LATEST_ROWS_OF_HUB;
      long rowCount = isTableRow ? 1 : result.getLong(2);
      digest =
          digest.plus(
              Digest.ofGroup(
                  key, rowCount, result.getLong(3), result.getLong(4), result.getLong(5)));
      readScore(shape, result).ifPresent(score -> ranking.add(new RankedGroup(key, score)));
    }
    if (!shape.isTopN()) {
      Collections.sort(ranking);
    }
    return new Answer(digest, ranking);
  }

  private static int readKey(Dimension grouping, ResultSet result) throws SQLException {
    return switch (grouping) {
      case AGE -> Freight.parseAge(result.getString(1));
      case STATUS -> Freight.STATUSES.indexOf(result.getString(1));
      case SHIPMENT -> Freight.getShipment(result.getLong(1));
      case ATTRIBUTES ->
          Dimension.combineAttributes(
              result.getInt(1), result.getInt(2), Freight.STATUSES.indexOf(result.getString(6)));
      default -> result.getInt(1);
    };
  }

  private static OptionalLong readScore(QueryShape shape, ResultSet result) throws SQLException {
    return switch (shape) {
      case TOP_CUSTOMERS_OF_HUB -> OptionalLong.of(result.getLong(4));
      case DISTINCT_CUSTOMERS_BY_HUB -> OptionalLong.of(result.getLong(6));
      case OLDEST_OF_STATUS_BY_HUB -> OptionalLong.of(readSecond(result, 6));
      case LATEST_ROWS_OF_HUB ->
          OptionalLong.of(Row.computeRecency(readSecond(result, 2), result.getLong(5)));
      default -> OptionalLong.empty();
    };
  }

  /** For a string, Connector/J would parse the time and print it again with a format string. */
  private static int readSecond(ResultSet result, int column) throws SQLException {
    return result.getObject(column, LocalDateTime.class).toLocalTime().toSecondOfDay();
  }

  private static String formatLiteral(Object value) {
    return value instanceof String ? "'" + value + "'" : value.toString();
  }

  private static Object toSqlValue(Query query, Dimension dimension, int value) {
    return switch (dimension) {
      case STATUS -> Freight.STATUSES.get(value);
      case SECOND -> Freight.formatTimestamp(query.minAge(), value);
      default -> value;
    };
  }

  private static String getColumn(Dimension dimension) {
    return switch (dimension) {
      case AGE -> "event_date";
      case HUB -> "hub_id";
      case REGION -> "region_id";
      case CUSTOMER -> "customer_id";
      case STATUS -> "status";
      case WEIGHT -> "weight_grams";
      case SECOND -> "event_time";
      case CONSTANT, SHIPMENT, ATTRIBUTES ->
          throw new IllegalArgumentException("No column holds dimension=" + dimension);
    };
  }
}
