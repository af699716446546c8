package io.yardmaster.master.member;

import io.yardmaster.cluster.ownership.InitialOwnerPlan;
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

  private final MasterContext masterContext;
  private final CoordinatorMonitor coordinators;
  private final OwnerCandidates candidates = new OwnerCandidates();
  private final InitialOwnerPlan initialPlan = new InitialOwnerPlan();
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

  /** Until the first round, each coordinator keeps the plan that it has, and reports it. */
  public void recordHeartbeat(CoordinatorStatus status, ClusterStatus.Builder reply) {
    balancer.recordCosts(status.getWorkCostsList());
    if (hasPlan) {
      reply
          .setOwnerPlan(balancer.getPlan())
          .putAllOwnerWeights(balancer.getReducedWeights())
          .setOwnedCores(balancer.getCores(status.getRpcAddress()));
    } else {
      initialPlan.offerPlan(status.getOwnerPlan());
    }
  }

  private void runRound() {
    List<CoordinatorStatus> members = coordinators.listStatuses();
    List<CoordinatorStatus> liveCoordinators =
        candidates.updateCandidates(members, masterContext.nanoTime());
    if (liveCoordinators.isEmpty()
        || !masterContext.getImage().supports(Feature.OWNER_ASSIGNMENTS)) {
      return;
    }
    if (!hasPlan) {
      if (!initialPlan.isSettled(
          Duration.ofNanos(masterContext.nanoTime() - startNanos),
          /* areAllServing= */ liveCoordinators.size() == members.size())) {
        return;
      }
      balancer.adoptPlan(initialPlan.getPlan());
      hasPlan = true;
    }
    List<WorkKey> movedKeys =
        balancer.runRound(
            liveCoordinators,
            masterContext.getSetting(CoordinatorSettings.RPC_ADDRESS),
            masterContext.nanoTime());
    if (!movedKeys.isEmpty()) {
      logger.info(
          "Replaced an owner of {}, to balance the coordinators; reducedWeights={}",
          movedKeys,
          balancer.getReducedWeights());
    }
  }
}
