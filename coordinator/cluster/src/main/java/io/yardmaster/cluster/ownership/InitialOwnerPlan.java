package io.yardmaster.cluster.ownership;

import io.yardmaster.cluster.proto.OwnerPlan;
import java.time.Duration;

/**
 * The assignments with which a new master starts, so that nothing moves: those of a running
 * coordinator, or after a restart of all, the newest saved ones. Confined to one thread.
 */
public final class InitialOwnerPlan {
  /** Until then, a coordinator that a new master has not heard of may well be alive. */
  private static final Duration MIN_WAIT = Duration.ofSeconds(3);

  /** After a restart of all coordinators, one that starts late has its results on disk. */
  private static final Duration MAX_WAIT = Duration.ofMinutes(1);

  private OwnerPlan plan = OwnerPlan.getDefaultInstance();

  /** Considers the plan in a coordinator's heartbeat. */
  public void offerPlan(OwnerPlan offered) {
    if (offered.getAssignmentsCount() > 0
        && (plan.getAssignmentsCount() == 0 || getTimeMillis(offered) > getTimeMillis(plan))) {
      plan = offered;
    }
  }

  public OwnerPlan getPlan() {
    return plan;
  }

  /** Returns whether the balancer may start, which takes all work from absent coordinators. */
  public boolean isSettled(Duration masterUptime, boolean areAllServing) {
    boolean isOfRunningCoordinator =
        plan.getAssignmentsCount() > 0 && plan.getSavedTimeMillis() == 0;
    return masterUptime.compareTo(isOfRunningCoordinator || areAllServing ? MIN_WAIT : MAX_WAIT)
        >= 0;
  }

  private static long getTimeMillis(OwnerPlan plan) {
    return plan.getSavedTimeMillis() == 0 ? Long.MAX_VALUE : plan.getSavedTimeMillis();
  }
}
