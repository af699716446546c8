package io.yardmaster.server.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableMap;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.cluster.ClusterHealth;
import io.yardmaster.cluster.MinimumFeatureLevel;
import io.yardmaster.cluster.proto.NodeStatus;
import io.yardmaster.consensus.JournalStatus;
import io.yardmaster.consensus.Membership;
import io.yardmaster.server.http.HttpReply;
import io.yardmaster.server.http.HttpRouter;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * The endpoints for Prometheus and load balancers. They need no account, and name no user's data.
 */
public record MonitoringRoutes(
    ClusterContext cluster, PrometheusMeterRegistry registry, BooleanSupplier isServing) {
  private static final Duration READINESS_TIMEOUT = Duration.ofSeconds(2);

  /**
   * The executors must use platform threads: a virtual one queues behind every runnable session.
   */
  public void addRoutes(HttpRouter router, Executor healthExecutor, Executor metricsExecutor) {
    new ClusterGauges(cluster).registerGauges();
    router.addRoute(
        "GET",
        "/metrics",
        metricsExecutor,
        _ ->
            HttpReply.ofBytes(
                    200,
                    "text/plain; version=0.0.4; charset=utf-8",
                    registry.scrape().getBytes(UTF_8))
                .toFuture());
    router.addRoute("GET", "/api/health", healthExecutor, _ -> getHealth().toFuture());
    router.addRoute("GET", "/api/ready", healthExecutor, _ -> checkReadiness());
  }

  /** Uses local state only, so that it answers without a master too. */
  private HttpReply getHealth() {
    ClusterHealth health = cluster.health();
    Membership membership = health.getMembership();
    JournalStatus journal = health.getJournalStatus();
    String role =
        switch (journal.state()) {
          case LEADER -> "master";
          case OBSERVER -> "observer";
          case FOLLOWER, NO_LEADER, RECOVERING, FAILED -> "follower";
        };
    return HttpReply.ofSuccess(
        ImmutableMap.of(
            "role",
            role,
            "journal_state",
            journal.state(),
            "detail",
            journal.detail(),
            "total_frontend_num",
            membership.voters().size() + membership.observers().size(),
            "total_backend_num",
            cluster.metadata().getImage().nodes().size(),
            "online_backend_num",
            health.isStatusCurrent()
                ? health.getStatus().getNodesList().stream().filter(NodeStatus::getAlive).count()
                : 0));
  }

  /** A read barrier proves that a master exists and that this coordinator has caught up with it. */
  private CompletableFuture<HttpReply> checkReadiness() {
    if (cluster.topology().isIsolated()) {
      return HttpReply.ofText(503, "not ready: cannot reach enough of the live backends\n")
          .toFuture();
    }
    return cluster
        .metadata()
        .awaitReadBarrier()
        .thenApply(
            image -> {
              if (image.awaitsAdoption()) {
                return HttpReply.ofText(503, "not ready: awaiting `adopt run`\n");
              }
              return isServing.getAsBoolean()
                  ? HttpReply.ofText(200, "ready\n")
                  : HttpReply.ofText(503, "not ready: starting or stopping\n");
            })
        .orTimeout(READINESS_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .exceptionally(
            _ -> {
              var rejection = MinimumFeatureLevel.findRejection(cluster.metadata().getImage());
              if (rejection.isPresent()) {
                return HttpReply.ofText(
                    503, "not ready: %s\n".formatted(rejection.get().getMessage()));
              }
              JournalStatus journal = cluster.health().getJournalStatus();
              return HttpReply.ofText(
                  503,
                  "not ready: journal_state=%s %s\n".formatted(journal.state(), journal.detail()));
            });
  }
}
