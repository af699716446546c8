package io.yardmaster.server.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.yardmaster.consensus.JournalStatus;
import io.yardmaster.master.client.ClusterContext;
import io.yardmaster.server.http.HttpReply;
import io.yardmaster.server.http.HttpRouter;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * The endpoints for Prometheus and load balancers. They need no account, and name no user's data.
 */
public final class MonitoringRoutes {
  private static final Duration READINESS_TIMEOUT = Duration.ofSeconds(2);

  private MonitoringRoutes() {}

  public static void addRoutes(
      HttpRouter router, ClusterContext cluster, PrometheusMeterRegistry registry) {
    new ClusterGauges(cluster).registerGauges();
    router.addRoute(
        "GET",
        "/metrics",
        _ ->
            HttpReply.ofBytes(
                    200,
                    "text/plain; version=0.0.4; charset=utf-8",
                    registry.scrape().getBytes(UTF_8))
                .toFuture());
    router.addRoute("GET", "/api/ready", _ -> checkReadiness(cluster));
  }

  /** A read barrier proves that a master exists and that this coordinator has caught up with it. */
  private static CompletableFuture<HttpReply> checkReadiness(ClusterContext cluster) {
    return cluster
        .metadata()
        .awaitReadBarrier()
        .thenApply(_ -> HttpReply.ofText(200, "ready\n"))
        .orTimeout(READINESS_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .exceptionally(
            _ -> {
              JournalStatus journal = cluster.health().getJournalStatus();
              return HttpReply.ofText(
                  503,
                  "not ready: journal_state=%s %s\n".formatted(journal.state(), journal.detail()));
            });
  }
}
