package io.yardmaster.benchmark.workload;

import io.yardmaster.testing.history.Answer;
import io.yardmaster.testing.history.Digest;
import io.yardmaster.testing.history.Dimension;
import io.yardmaster.testing.history.Query;
import io.yardmaster.testing.history.QueryShape;
import io.yardmaster.testing.history.RankedGroup;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;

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
   * predicate that is true for every row. {@code queryId} must be positive and never repeat.
   */
  public static String formatUniqueQuery(String database, Query query, long queryId) {
    return formatSelect(
        database,
        " AS t" + queryId,
        "weight_grams > -" + queryId + " AND ",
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
    String key = getColumn(query.shape().getGrouping());
    StringBuilder sql =
        new StringBuilder("SELECT ").append(key).append(", ").append(MEASURES).append(from);
    if (query.shape().getGrouping() == Dimension.REGION) {
      sql.append(" JOIN ").append(database).append(".hubs ON hub_id = id");
    }
    sql.append(where).append("event_date BETWEEN ");
    sql.append(valueFormat.apply(Freight.formatDate(query.maxAge()))).append(" AND ");
    sql.append(valueFormat.apply(Freight.formatDate(query.minAge())));
    if (query.shape().getFilter() != Dimension.CONSTANT) {
      sql.append(" AND ")
          .append(getColumn(query.shape().getFilter()))
          .append(formatComparison(query.filterValues(), valueFormat));
    }
    sql.append(" GROUP BY ").append(key);
    if (query.shape() == QueryShape.TOP_CUSTOMERS_OF_HUB) {
      sql.append(" ORDER BY weight DESC, ")
          .append(key)
          .append(" LIMIT ")
          .append(QueryShape.TOP_GROUP_COUNT);
    }
    return sql.toString();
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
      int key =
          switch (shape.getGrouping()) {
            case AGE -> Freight.parseAge(result.getString(1));
            case STATUS -> Freight.STATUSES.indexOf(result.getString(1));
            case ATTRIBUTES ->
                Dimension.combineAttributes(
                    result.getInt(1),
                    result.getInt(2),
                    Freight.STATUSES.indexOf(result.getString(6)));
            default -> result.getInt(1);
          };
      long rowCount = shape == QueryShape.LOOK_UP ? 1 : result.getLong(2);
      long weightGrams = result.getLong(4);
      digest =
          digest.plus(
              Digest.ofGroup(key, rowCount, result.getLong(3), weightGrams, result.getLong(5)));
      if (shape == QueryShape.TOP_CUSTOMERS_OF_HUB) {
        ranking.add(new RankedGroup(key, weightGrams));
      }
    }
    return new Answer(digest, List.copyOf(ranking));
  }

  private static String formatLiteral(Object value) {
    return value instanceof String ? "'" + value + "'" : value.toString();
  }

  private static String formatComparison(
      List<Integer> values, Function<Object, String> valueFormat) {
    return values.size() == 1
        ? " = " + valueFormat.apply(values.getFirst())
        : values.stream().map(valueFormat).collect(Collectors.joining(", ", " IN (", ")"));
  }

  private static String getColumn(Dimension dimension) {
    return switch (dimension) {
      case AGE -> "event_date";
      case HUB -> "hub_id";
      case REGION -> "region_id";
      case CUSTOMER -> "customer_id";
      case STATUS -> "status";
      case CONSTANT, SHIPMENT, ATTRIBUTES ->
          throw new IllegalArgumentException("No column holds dimension=" + dimension);
    };
  }
}
