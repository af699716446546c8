package io.yardmaster.benchmark.production.query;

import io.yardmaster.benchmark.production.data.DataClock;
import io.yardmaster.benchmark.production.data.Dataset;
import io.yardmaster.benchmark.production.data.FactTable;
import io.yardmaster.benchmark.production.data.Row;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * A statement with variables, and a model of its result: the rows of {@code source} that pass
 * {@code condition}, whose {@code filter} has one of the query's values and whose time is in {@code
 * window} are counted and summed by {@code grouping}, and {@code form} makes the answer of that.
 *
 * @param sql see {@link QueryInstance#formatSql} for the variables
 */
public record QueryTemplate(
    String name,
    Source source,
    Predicate<Row> condition,
    Dimension filter,
    int filterValueCount,
    Window window,
    List<Dimension> grouping,
    Columns columns,
    ResultForm form,
    String sql) {

  /** The relation that a query reads. */
  public enum Source {
    /** The rows of the dataset's first table. */
    ROWS,
    SCANS,
    /** The latest scan of each shipment. */
    LATEST_SCANS,
    /** Tracked shipments, each with the time of its latest scan. */
    SHIPMENTS_WITH_LATEST_SCAN
  }

  /** What the select list has after the grouping's columns. Further columns are not checked. */
  public enum Columns {
    /** The count, the sums of {@code weight_grams} and {@code audit_code}, and any statistic. */
    TOTALS,
    /** Only the count, which does not identify the loads that the answer contains. */
    COUNT,
    /** {@code weight_grams} and {@code audit_code} of one row. */
    VALUES,
    /** All columns of one row. Their hash is its group. */
    WHOLE_ROW
  }

  static Builder defineQuery(String name, Source source) {
    return new Builder(name, source);
  }

  public long computeGroup(Dataset dataset, FactTable table, Row row) {
    if (columns == Columns.WHOLE_ROW) {
      return RowHashes.hashValues(dataset.listValues(table, row));
    }
    long group = 0;
    for (int index = 0; index < grouping.size(); index++) {
      group = grouping.get(index).appendValue(group, grouping.get(index).getValue(row));
    }
    return applyDirection(group);
  }

  /** Returns the rows in the order of {@link ResultForm#computeRows}, if they are correct. */
  public List<ResultRow> readAnswer(ResultSet result, DataClock clock) throws SQLException {
    List<ResultRow> rows = new ArrayList<>();
    while (result.next()) {
      ResultRow row = readRow(result, clock);
      // Without GROUP BY, an aggregate of no rows has one row.
      if (row.count() != 0 || !grouping.isEmpty()) {
        rows.add(row);
      }
    }
    if (form.coversAllGroups()) {
      rows.sort(ResultForm.GROUP_ORDER);
    }
    return rows;
  }

  private ResultRow readRow(ResultSet result, DataClock clock) throws SQLException {
    boolean hasStatistic = form instanceof ResultForm.Statistic;
    long group = 0;
    int column = 1;
    for (Dimension dimension : grouping.subList(0, grouping.size() - (hasStatistic ? 1 : 0))) {
      group = dimension.appendValue(group, dimension.readValue(result, column++, clock));
    }
    group = applyDirection(group);
    return switch (columns) {
      case TOTALS ->
          new ResultRow(
              group,
              result.getLong(column),
              result.getLong(column + 1),
              result.getLong(column + 2),
              hasStatistic ? Math.round(100 * result.getDouble(column + 3)) : 0);
      case COUNT -> new ResultRow(group, result.getLong(column), 0, 0, 0);
      case VALUES -> new ResultRow(group, 1, result.getLong(column), result.getLong(column + 1), 0);
      case WHOLE_ROW ->
          new ResultRow(
              RowHashes.hashResultRow(result),
              1,
              result.getLong("weight_grams"),
              result.getLong("audit_code"),
              0);
    };
  }

  private long applyDirection(long group) {
    return form instanceof ResultForm.Page page && page.isDescending() ? -group : group;
  }

  /** Starts with all rows in one group. */
  static final class Builder {
    private final String name;
    private final Source source;
    private Predicate<Row> condition = _ -> true;
    private Dimension filter = Dimension.NONE;
    private int filterValueCount = 1;
    private Window window = Window.ALL;
    private List<Dimension> grouping = List.of();
    private Columns columns = Columns.TOTALS;
    private ResultForm form = new ResultForm.AllGroups();

    private Builder(String name, Source source) {
      this.name = name;
      this.source = source;
    }

    Builder setCondition(Predicate<Row> condition) {
      this.condition = condition;
      return this;
    }

    Builder setFilter(Dimension filter) {
      return setFilter(filter, 1);
    }

    Builder setFilter(Dimension filter, int valueCount) {
      this.filter = filter;
      filterValueCount = valueCount;
      return this;
    }

    Builder setWindow(Window window) {
      this.window = window;
      return this;
    }

    Builder setGrouping(Dimension... dimensions) {
      grouping = List.of(dimensions);
      return this;
    }

    Builder setColumns(Columns columns) {
      this.columns = columns;
      return this;
    }

    Builder setForm(ResultForm form) {
      this.form = form;
      return this;
    }

    /** Lists rows by {@code time} and then by {@code shipment_id}. */
    Builder setPage(Dimension time, ResultForm.Page page) {
      return setGrouping(time, Dimension.SHIPMENT_ID).setColumns(Columns.VALUES).setForm(page);
    }

    QueryTemplate build(String sql) {
      return new QueryTemplate(
          name,
          source,
          condition,
          filter,
          filterValueCount,
          window,
          grouping,
          columns,
          form,
          sql.strip());
    }
  }
}
