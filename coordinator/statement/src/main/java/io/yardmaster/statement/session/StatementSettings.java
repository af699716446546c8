package io.yardmaster.statement.session;

import io.yardmaster.common.Setting;
import java.time.Duration;
import java.util.List;

/** Settings of SQL sessions. */
public final class StatementSettings {
  public static final Setting<Integer> MAX_CONNECTIONS =
      Setting.ofInt("max_connections", 10_000, 1, "Most MySQL connections on this coordinator.");
  public static final Setting<Duration> QUERY_TIMEOUT =
      Setting.ofDuration(
          "query_timeout",
          "15m",
          "Value of the variable query_timeout until SET GLOBAL changes it.");
  public static final Setting<Duration> SLOW_QUERY_THRESHOLD =
      Setting.ofDuration(
              "slow_query_threshold",
              "5s",
              "Statements that take at least this long go to the slow-query log.")
          .asLive();
  public static final Setting<Boolean> AUDIT_QUERIES =
      Setting.ofBoolean(
              "audit_queries",
              false,
              "Whether the audit log also has permitted reads. It writes a line per query, so turn it on only where every read must be accounted for.")
          .asLive();

  public static final List<Setting<?>> ALL =
      List.of(MAX_CONNECTIONS, QUERY_TIMEOUT, SLOW_QUERY_THRESHOLD, AUDIT_QUERIES);

  private StatementSettings() {}
}
