package io.yardmaster.cluster.ownership;

import static java.util.Objects.requireNonNullElse;

import io.yardmaster.cluster.proto.ClusterStatus;
import io.yardmaster.cluster.proto.CoordinatorStatus;
import io.yardmaster.cluster.proto.OwnerPlan;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What a coordinator exchanges with the master's {@link OwnerBalancer} in its heartbeats: the cost
 * of its recent work and its scheduling delay, for the assignments and weights. Thread-safe.
 */
public final class OwnerExchange {
  /** Bounds a heartbeat, and the memory while no master answers. */
  private static final int MAX_KEY_COUNT = 4_096;

  private final Map<WorkKey, Long> cpuNanosByKey = new ConcurrentHashMap<>();
  private volatile OwnerRanking ranking = new OwnerRanking(Map.of(), Set.of());
  private volatile OwnerPlan plan = OwnerPlan.getDefaultInstance();
  private volatile boolean hasMasterPlan;
  private volatile Map<String, Double> weightsByAddress = Map.of();
  private volatile LongSupplier schedulingDelayNanos = () -> 0;

  /** Guarded by this. */
  private @Nullable OwnerPlanFile file;

  /**
   * Adds the costs since the last call to {@code heartbeat}, and the plan if the master has none.
   */
  public void fillHeartbeat(CoordinatorStatus.Builder heartbeat) {
    for (WorkKey key : List.copyOf(cpuNanosByKey.keySet())) {
      heartbeat
          .addWorkCostsBuilder()
          .setTableId(key.tableId())
          .setQueryGroup(key.queryGroup())
          .setCpuNanos(requireNonNullElse(cpuNanosByKey.remove(key), 0L));
    }
    heartbeat.setSchedulingDelayNanos(schedulingDelayNanos.getAsLong());
    if (!hasMasterPlan) {
      heartbeat.setOwnerPlan(plan);
    }
  }

  /** Keeps the previous assignments if {@code status} is that of a master without a plan. */
  public synchronized void updatePlan(ClusterStatus status) {
    hasMasterPlan = status.hasOwnerPlan();
    if (hasMasterPlan) {
      weightsByAddress = status.getOwnerWeightsMap();
      ranking = ranking.withWeights(weightsByAddress);
    }
    if (status.hasOwnerPlan() && !status.getOwnerPlan().equals(plan)) {
      setPlan(status.getOwnerPlan());
      if (file != null) {
        file.savePlan(plan);
      }
    }
  }

  /** Uses the plan in {@code planFile} until a master has one, and saves the later ones there. */
  void attachFile(OwnerPlanFile planFile) {
    OwnerPlan savedPlan = planFile.readPlan();
    synchronized (this) {
      file = planFile;
      if (hasMasterPlan) {
        planFile.savePlan(plan);
      } else {
        setPlan(savedPlan);
      }
    }
  }

  void attachDelayMeter(LongSupplier delayNanos) {
    schedulingDelayNanos = delayNanos;
  }

  double getWeight(String address) {
    return weightsByAddress.getOrDefault(address, 1.0);
  }

  void recordWork(WorkKey key, long cpuNanos) {
    if (cpuNanosByKey.size() < MAX_KEY_COUNT || cpuNanosByKey.containsKey(key)) {
      cpuNanosByKey.merge(key, cpuNanos, Long::sum);
    }
  }

  OwnerRanking getRanking() {
    return ranking;
  }

  private void setPlan(OwnerPlan newPlan) {
    plan = newPlan;
    ranking = OwnerRanking.decodePlan(newPlan).withWeights(weightsByAddress);
  }
}
