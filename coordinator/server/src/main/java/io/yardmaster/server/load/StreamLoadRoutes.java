package io.yardmaster.server.load;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ImmutableMap;
import com.google.common.net.HostAndPort;
import io.yardmaster.admission.Budget;
import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.cluster.MetadataView;
import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Futures;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.ingest.IngestSettings;
import io.yardmaster.ingest.stream.HeaderReader;
import io.yardmaster.ingest.stream.LoadBody;
import io.yardmaster.ingest.stream.RowReport;
import io.yardmaster.ingest.stream.StreamLoadReply;
import io.yardmaster.ingest.stream.StreamLoadRequest;
import io.yardmaster.ingest.stream.StreamLoader;
import io.yardmaster.server.http.BasicAuthentication;
import io.yardmaster.server.http.HttpCall;
import io.yardmaster.server.http.HttpReply;
import io.yardmaster.server.http.HttpRouter;
import io.yardmaster.statement.diagnostics.Diagnostics;
import io.yardmaster.statement.proto.Incident;
import io.yardmaster.statement.security.Identity;
import io.yardmaster.statement.security.Privilege;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Stream Load, and the logs of its rejected rows. */
final class StreamLoadRoutes {
  private static final String ERROR_LOG_PATH = "/api/_load_error_log";

  private static final long MAX_ERROR_LOG_CHARACTERS = 8 << 20;
  private static final int ERROR_LOG_OVERHEAD = 256;

  private record ErrorLog(String database, String table, String user, String text) {}

  private final StreamLoader loader;
  private final Diagnostics diagnostics;
  private final MetadataView metadata;
  private final boolean isStrictByDefault;
  private final HostAndPort ownAddress;

  /** Least recently used: a frequency-based cache would evict the newest log before it is read. */
  private final Cache<String, ErrorLog> errorLogs =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_ERROR_LOG_CHARACTERS)
          .<String, ErrorLog>weigher((_, log) -> log.text().length() + ERROR_LOG_OVERHEAD)
          .expireAfterWrite(Duration.ofDays(1))
          .build();

  StreamLoadRoutes(ClusterContext cluster, StreamLoader loader, Diagnostics diagnostics) {
    this.diagnostics = diagnostics;
    this.loader = loader;
    metadata = cluster.metadata();
    isStrictByDefault = cluster.settings().get(IngestSettings.LOAD_STRICT_MODE);
    ownAddress =
        ConnectorRoutes.getReachableAddress(
            cluster.settings().get(CoordinatorSettings.HTTP_ADDRESS),
            cluster.settings().get(CoordinatorSettings.RPC_ADDRESS));
  }

  void addRoutes(HttpRouter router, BasicAuthentication authentication, Budget loadMemory) {
    router.addRoute(
        "PUT",
        "/api/{db}/{table}/_stream_load",
        new SparkConnectorRoute(
            authentication,
            new KafkaConnectorRoute(
                (body, ownsLabel) ->
                    authentication.requireUser(
                        (call, identity) -> runLoad(call, identity, body, ownsLabel),
                        this::recordRefusal),
                loadMemory)));
    router.addRoute("GET", ERROR_LOG_PATH, authentication.requireUser(this::getErrorLog));
  }

  private CompletableFuture<HttpReply> runLoad(
      HttpCall call, Identity identity, LoadBody body, boolean ownsLabel) {
    if (call.findHeader("content-length")
        .or(() -> call.findHeader("transfer-encoding"))
        .isEmpty()) {
      recordRefusal();
      // HTTP gives such a request an empty body, which would use up the label.
      throw new YardmasterException(
          ErrorCode.INVALID_ARGUMENT,
          "The load has no body: expected the header Content-Length or Transfer-Encoding");
    }
    String database = call.getPathParameter("db");
    String table = call.getPathParameter("table");
    StreamLoadRequest request =
        new StreamLoadRequest(
            database,
            table,
            identity.user(),
            addDefaultHeaders(call.headers()),
            body,
            image -> identity.checkPrivilege(image, Privilege.LOAD_PRIV, database, table));
    return loader
        .runLoad(request)
        .thenApply(reply -> ownsLabel ? reply.withDuplicateAsSuccess() : reply)
        .thenApply(
            reply -> {
              recordFailure(request, identity, reply);
              return toHttpReply(request, reply, call.encrypted());
            });
  }

  private void recordRefusal() {
    loader.recordRefusal();
    diagnostics.traffic().countFailedLoad();
  }

  private Map<String, String> addDefaultHeaders(Map<String, String> headers) {
    return isStrictByDefault || new HeaderReader(headers).findText("strict_mode").isPresent()
        ? headers
        : ImmutableMap.<String, String>builder()
            .put("strict_mode", "false")
            .putAll(headers)
            .buildKeepingLast();
  }

  private void recordFailure(StreamLoadRequest request, Identity identity, StreamLoadReply reply) {
    RowReport rows = reply.rows();
    StreamLoadReply.Timing timing = reply.timing();
    reply
        .findFailure()
        .ifPresent(
            failure ->
                diagnostics.recordFailedLoad(
                    identity,
                    failure,
                    Incident.newBuilder()
                        .setId(reply.label())
                        .setDatabase(request.database())
                        .setTable(request.table())
                        .setDurationMillis(
                            timing.beginMillis() + timing.readMillis() + timing.commitMillis())
                        .setRowCount(rows.getTotalCount())
                        .setFilteredRowCount(rows.getFilteredCount())
                        .setDetails(rows.formatErrorLog())));
  }

  private HttpReply toHttpReply(
      StreamLoadRequest request, StreamLoadReply reply, boolean encrypted) {
    Optional<YardmasterException> denial = reply.findFailure(ErrorCode.ACCESS_DENIED);
    if (denial.isPresent()) {
      throw denial.get(); // Doris answers it like a wrong password.
    }
    String errorUrl = null;
    if (reply.rows().getFilteredCount() > 0) {
      String id = UUID.randomUUID().toString();
      errorLogs.put(
          id,
          new ErrorLog(
              request.database(), request.table(), request.user(), reply.rows().formatErrorLog()));
      errorUrl =
          "%s://%s%s?file=%s"
              .formatted(encrypted ? "https" : "http", ownAddress, ERROR_LOG_PATH, id);
    }
    HttpReply httpReply =
        HttpReply.ofBytes(
            reply.isOutcomeUnknown() ? 503 : 200,
            HttpReply.JSON_CONTENT_TYPE,
            reply.toJson(errorUrl));
    return reply.isRetryable() ? httpReply.withHeader("retry-after", "1") : httpReply;
  }

  /** A log quotes rows, so anyone but their sender must be allowed to read the table. */
  private CompletableFuture<HttpReply> getErrorLog(HttpCall call, Identity identity) {
    ErrorLog log = errorLogs.getIfPresent(call.findQueryParameter("file").orElse(""));
    if (log == null) {
      return HttpReply.ofText(404, "This coordinator has no such error log, or no longer.\n")
          .toFuture();
    }
    Privilege privilege =
        identity.user().equals(log.user()) ? Privilege.LOAD_PRIV : Privilege.SELECT_PRIV;
    identity.checkPrivilege(
        Futures.await(metadata.awaitReadBarrier()), privilege, log.database(), log.table());
    return HttpReply.ofText(200, log.text()).toFuture();
  }
}
