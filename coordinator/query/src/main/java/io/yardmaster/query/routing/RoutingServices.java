package io.yardmaster.query.routing;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.yardmaster.admission.Admission;
import io.yardmaster.admission.OwnedQueryLimiter;
import io.yardmaster.admission.SchedulingDelayMeter;
import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.query.QueryExecutor;

/** What the routed queries of one coordinator share. Thread-safe. */
final class RoutingServices {
  private static final String PREFIX = "yardmaster.query.routing.";

  final ClusterContext cluster;
  final Admission admission;
  final QueryExecutor localExecutor;
  final String ownAddress;
  final QueryServer server;
  final OwnerSelector selector;
  final Timer ownAnswers;
  final Timer peerAnswers;
  final Counter hedges;
  final Counter failovers;
  final Counter oversizedResults;

  RoutingServices(
      ClusterContext cluster,
      Admission admission,
      SchedulingDelayMeter delayMeter,
      QueryExecutor localExecutor) {
    this.cluster = cluster;
    this.admission = admission;
    this.localExecutor = localExecutor;
    ownAddress = cluster.settings().get(CoordinatorSettings.RPC_ADDRESS);
    server =
        new QueryServer(
            cluster,
            admission,
            new OwnedQueryLimiter(
                admission,
                cluster.settings(),
                cluster.meterRegistry(),
                delayMeter::getDelayNanos,
                Runtime.getRuntime().availableProcessors()),
            localExecutor);
    selector = new OwnerSelector(ownAddress, admission.getClock(), cluster.ownership()::getWeight);
    MeterRegistry registry = cluster.meterRegistry();
    ownAnswers = registry.timer(PREFIX + "answers", "owner", "self");
    peerAnswers = registry.timer(PREFIX + "answers", "owner", "peer");
    hedges = registry.counter(PREFIX + "retries", "cause", "late");
    failovers = registry.counter(PREFIX + "retries", "cause", "failed");
    oversizedResults = registry.counter(PREFIX + "retries", "cause", "oversized");
  }
}
