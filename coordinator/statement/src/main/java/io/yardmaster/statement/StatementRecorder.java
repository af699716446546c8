package io.yardmaster.statement;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Settings;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.statement.diagnostics.Diagnostics;
import io.yardmaster.statement.security.AuditLog;
import io.yardmaster.statement.security.StatementRedactor;
import io.yardmaster.statement.session.StatementContext;
import io.yardmaster.statement.session.StatementSettings;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Reports finished statements to the metrics, the logs and the {@link Diagnostics}. Thread-safe.
 */
final class StatementRecorder {
  private final MeterRegistry registry;
  private final Diagnostics diagnostics;
  private final QuerySample sample;
  private final Timer queryTimer;
  private final Timer writeTimer;
  private final Settings settings;

  StatementRecorder(
      Settings settings, MeterRegistry registry, Diagnostics diagnostics, QuerySample sample) {
    this.sample = sample;
    this.diagnostics = diagnostics;
    this.registry = registry;
    this.queryTimer = registry.timer("yardmaster.statement.duration", "kind", "query");
    this.writeTimer = registry.timer("yardmaster.statement.duration", "kind", "write");
    this.settings = settings;
  }

  /** {@code failure} is null on success. */
  void recordStatement(
      StatementContext context, long rowCount, @Nullable YardmasterException failure) {
    ErrorCode error = failure == null ? null : failure.getCode();
    Duration duration = context.getElapsedTime();
    if (context.isWrite() || context.getText().isQuery()) {
      (context.isWrite() ? writeTimer : queryTimer).record(duration);
    }
    if (error != null) {
      registry.counter("yardmaster.statement.errors", "code", error.name()).increment();
    } else {
      sample.offerStatement(context, duration);
    }
    boolean isSlow = duration.compareTo(settings.get(StatementSettings.SLOW_QUERY_THRESHOLD)) >= 0;
    diagnostics.recordStatement(context, rowCount, failure, isSlow);
    boolean isAudited =
        settings.get(StatementSettings.AUDIT_QUERIES)
            || context.isWrite()
            || error == ErrorCode.ACCESS_DENIED;
    // A password cannot be located reliably in text that does not parse. A write has been parsed.
    if ((error == ErrorCode.SYNTAX_ERROR && !context.isWrite()) || !(isSlow || isAudited)) {
      return;
    }
    AuditLog.StatementEvent event =
        new AuditLog.StatementEvent(
            context.getIdentity(),
            context.getConnectionId(),
            context.findCurrentDatabase().orElse(null),
            StatementRedactor.redactText(context.getText().sql()),
            duration,
            rowCount,
            error);
    if (isAudited) {
      AuditLog.recordStatement(event);
    }
    if (isSlow) {
      AuditLog.recordSlowQuery(event);
    }
  }
}
