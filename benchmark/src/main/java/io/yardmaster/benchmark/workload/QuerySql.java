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
import java.util.stream.Collectors;

/** Turns a {@link Query} into SQL, and its result set into an {@link Answer}. */
public final class QuerySql {
  private static final String MEASURES =
      "COUNT(*) AS row_total, SUM(parcel_count) AS parcels, SUM(weight_grams) AS weight, SUM(audit_code) AS audit_sum";

  private QuerySql() {}

  public static String formatQuery(String database, Query query) {
    String from = " FROM " + database + "." + query.table();
    if (query.shape() == QueryShape.LOOK_UP) {
      return "SELECT hub_id, customer_id, parcel_count, weight_grams, audit_code, status"
          + from
          + " WHERE event_date = '"
          + Freight.formatDate(query.minAge())
          + "' AND shipment_id = "
          + Freight.getShipmentId(query.minAge(), query.filterValues().getFirst());
    }
    String key = getColumn(query.shape().getGrouping());
    StringBuilder sql =
        new StringBuilder("SELECT ").append(key).append(", ").append(MEASURES).append(from);
    if (query.shape().getGrouping() == Dimension.REGION) {
      sql.append(" JOIN ").append(database).append(".hubs ON hub_id = id");
    }
    sql.append(" WHERE event_date BETWEEN '").append(Freight.formatDate(query.maxAge()));
    sql.append("' AND '").append(Freight.formatDate(query.minAge())).append('\'');
    if (query.shape().getFilter() != Dimension.CONSTANT) {
      sql.append(" AND ")
          .append(getColumn(query.shape().getFilter()))
          .append(formatComparison(query.filterValues()));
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
    Digest digest = Digest.EMPTY;
    List<RankedGroup> ranking = new ArrayList<>();
    while (result.next()) {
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

  private static String formatComparison(List<Integer> values) {
    return values.size() == 1
        ? " = " + values.getFirst()
        : values.stream().map(String::valueOf).collect(Collectors.joining(", ", " IN (", ")"));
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
