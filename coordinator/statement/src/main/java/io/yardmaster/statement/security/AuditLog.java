package io.yardmaster.statement.security;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.yardmaster.common.ErrorCode;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The audit and slow-query logs: one JSON object per line, so that a user's text forges no entry.
 */
public final class AuditLog {
  private static final Logger auditLogger = LoggerFactory.getLogger("io.yardmaster.audit");
  private static final Logger slowQueryLogger = LoggerFactory.getLogger("io.yardmaster.slow_query");

  /**
   * A finished statement.
   *
   * @param text without passwords
   * @param error null on success
   */
  public record StatementEvent(
      Identity identity,
      int connectionId,
      @Nullable String database,
      String text,
      Duration duration,
      long rowCount,
      @Nullable ErrorCode error) {
    private ObjectNode toJson() {
      return createEntry("statement", identity, error == null ? "OK" : error.name())
          .put("connection_id", connectionId)
          .put("database", database)
          .put("duration_ms", duration.toMillis())
          .put("row_count", rowCount)
          .put("text", text);
    }
  }

  private AuditLog() {}

  public static void recordLogin(Identity identity, String outcome) {
    auditLogger.info("{}", createEntry("login", identity, outcome));
  }

  /** {@code reason} names the missing privilege and its object. */
  public static void recordDeniedRequest(Identity identity, String reason) {
    auditLogger.info(
        "{}", createEntry("request", identity, ErrorCode.ACCESS_DENIED.name()).put("text", reason));
  }

  public static void recordStatement(StatementEvent event) {
    auditLogger.info("{}", event.toJson());
  }

  public static void recordSlowQuery(StatementEvent event) {
    slowQueryLogger.info("{}", event.toJson());
  }

  private static ObjectNode createEntry(String event, Identity identity, String outcome) {
    return JsonNodeFactory.instance
        .objectNode()
        .put("event", event)
        .put("user", identity.user())
        .put("host", identity.host())
        .put("outcome", outcome);
  }
}
