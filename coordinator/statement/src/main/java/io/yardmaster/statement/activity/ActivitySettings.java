package io.yardmaster.statement.activity;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import io.yardmaster.common.Setting;
import io.yardmaster.statement.support.TableName;
import java.time.Duration;
import java.util.List;

/** Settings of the measurements by node and by table. */
public final class ActivitySettings {
  public static final Setting<Duration> SLOW_NODE_THRESHOLD =
      Setting.ofDuration(
          "slow_node_threshold",
          "25ms",
          "A node is reported as slow if its calls take three times as long as the median node's, and at least this much longer.");
  public static final Setting<List<TableName>> METRICS_TABLES =
      new Setting<>(
          "metrics_tables",
          "",
          "The tables that have metrics of their own, such as freight.scans, billing.*; at most 100 are exported. /metrics needs no account, and then reveals their names and traffic.",
          ActivitySettings::parseTablePatterns);

  public static final List<Setting<?>> ALL = List.of(SLOW_NODE_THRESHOLD, METRICS_TABLES);

  /** In place of a table's name: all tables of the database. */
  static final String WILDCARD = "*";

  private ActivitySettings() {}

  private static List<TableName> parseTablePatterns(String text) {
    return Splitter.on(',')
        .trimResults()
        .omitEmptyStrings()
        .splitToStream(text)
        .map(
            pattern -> {
              List<String> parts = Splitter.on('.').limit(2).splitToList(pattern);
              checkArgument(
                  parts.size() == 2 && !parts.contains("") && !parts.getFirst().equals(WILDCARD),
                  "expected a comma-separated list of database.table or database.*");
              return new TableName(parts.getFirst(), parts.getLast());
            })
        .toList();
  }
}
