package io.yardmaster.master.member;

import io.yardmaster.cluster.ownership.OwnerBalancer;
import io.yardmaster.cluster.ownership.OwnerCandidates;
import io.yardmaster.cluster.ownership.WorkKey;
import io.yardmaster.cluster.proto.ClusterStatus;
import io.yardmaster.cluster.proto.CoordinatorStatus;
import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.master.context.MasterContext;
import io.yardmaster.metadata.Feature;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Feeds the coordinators' heartbeats to the {@link OwnerBalancer}, and adds its plan to replies.
 */
public final class OwnerMonitor {
  private static final Logger logger = LoggerFactory.getLogger(OwnerMonitor.class);
  private static final Duration ROUND_INTERVAL = Duration.ofSeconds(1);

  /** Until then, a coordinator that a new master has not heard of may well be alive. */
  private static final Duration START_DELAY = Duration.ofSeconds(3);

  private final MasterContext masterContext;
  private final CoordinatorMonitor coordinators;
  private final OwnerCandidates candidates = new OwnerCandidates();
  private final OwnerBalancer balancer;
  private final long startNanos;
  private boolean hasPlan;

  public OwnerMonitor(MasterContext masterContext, CoordinatorMonitor coordinators) {
    this.masterContext = masterContext;
    this.coordinators = coordinators;
    startNanos = masterContext.nanoTime();
    balancer = new OwnerBalancer(startNanos);
  }

  public void start() {
    masterContext.scheduleRepeatedly(ROUND_INTERVAL, this::runRound);
  }

  /** A new master takes over the first plan that a coordinator still has, so nothing moves. */
  public void recordHeartbeat(CoordinatorStatus status, ClusterStatus.Builder reply) {
    balancer.recordCosts(status.getWorkCostsList());
    if (!hasPlan && status.getOwnerPlan().getAssignmentsCount() > 0) {
      balancer.adoptPlan(status.getOwnerPlan());
      hasPlan = true;
    }
    if (hasPlan) {
      reply
          .setOwnerPlan(balancer.getPlan())
          .setOwnedCores(balancer.getCores(status.getRpcAddress()));
    }
  }

  private void runRound() {
    List<CoordinatorStatus> liveCoordinators =
        candidates.updateCandidates(coordinators.listStatuses(), masterContext.nanoTime());
    if (liveCoordinators.isEmpty()
        || !masterContext.getImage().supports(Feature.OWNER_ASSIGNMENTS)
        || !masterContext.hasElapsed(START_DELAY, startNanos)) {
      return;
    }
    hasPlan = true;
    List<WorkKey> movedKeys =
        balancer.runRound(
            liveCoordinators,
            masterContext.getSetting(CoordinatorSettings.RPC_ADDRESS),
            masterContext.nanoTime());
    if (!movedKeys.isEmpty()) {
      logger.info("Replaced an owner of {}, to balance the coordinators", movedKeys);
    }
  }
}
