package io.yardmaster.simulator.cluster;

import io.yardmaster.admission.AdmissionSettings;
import io.yardmaster.cluster.MinimumFeatureLevel;
import io.yardmaster.common.Settings;
import io.yardmaster.ingest.IngestSettings;
import io.yardmaster.master.context.MasterSettings;
import io.yardmaster.metadata.FeatureLevel;
import io.yardmaster.simulator.node.NodeHost;
import io.yardmaster.simulator.runtime.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * The parameters of one run. Each seed enables only some faults and draws its own rates, because a
 * run with everything at once rarely gets far enough for the interleavings that matter.
 *
 * @param deadNodeCount further nodes that register, and are lost just before the tables are created
 */
public record Scenario(
    int nodeCount,
    int deadNodeCount,
    int tableCount,
    Duration requestInterval,
    Duration faultInterval,
    List<Fault> faults,
    double messageFaultProbability,
    NodeHost.Options nodeOptions,
    Settings settings) {
  static final int COORDINATOR_COUNT = 3;
  public static final int REPLICATION_FACTOR = 3;

  private static final List<Fault> DATA_FAULTS =
      List.of(Fault.DISK_WIPE, Fault.DISK_ROLLBACK, Fault.REPLICA_CORRUPTION, Fault.NODE_LOSS);

  public static Scenario drawScenario(Scheduler scheduler) {
    double faultShare = scheduler.drawElement(List.of(0.25, 0.5, 1.0));
    int nodeCount = scheduler.getRandom().nextInt(REPLICATION_FACTOR, 7);
    return new Scenario(
        nodeCount,
        scheduler.drawBoolean(0.15) ? scheduler.getRandom().nextInt(1, 4) : 0,
        scheduler.getRandom().nextInt(1, 3),
        scheduler.drawDuration(40, 400),
        scheduler.drawDuration(200, 2_000),
        Stream.of(Fault.values())
            .filter(fault -> fault == Fault.ELECTION || scheduler.drawBoolean(faultShare))
            .toList(),
        scheduler.drawElement(List.of(0.0, 0.005, 0.02, 0.08)),
        new NodeHost.Options(
            scheduler.drawDuration(2_000, 20_000),
            scheduler.drawDuration(300, 5_000),
            scheduler.drawDuration(5, 3_000),
            scheduler.drawElement(List.of(20, 1_000, 1_000))),
        // Timeouts of minutes or days are shortened, so that they expire within a run.
        Settings.DEFAULTS
            .with(
                MasterSettings.BOOTSTRAP_FEATURE_LEVEL,
                String.valueOf(
                    scheduler
                        .getRandom()
                        .nextInt(MinimumFeatureLevel.LEVEL, FeatureLevel.HIGHEST + 1)))
            .with(MasterSettings.DEAD_NODE_GRACE_PERIOD, drawTimeout(scheduler))
            .with(MasterSettings.RECYCLE_BIN_RETENTION, drawTimeout(scheduler))
            .with(MasterSettings.ID_BLOCK_TIMEOUT, drawTimeout(scheduler))
            // The key index holds no row, some or all.
            .with(
                AdmissionSettings.KEY_INDEX_BYTES,
                List.of("1", "1KiB", "0", "0").get(nodeCount % 4))
            // Of the small two-phase loads, none, some or all are journaled.
            .with(
                IngestSettings.MAX_JOURNALED_LOAD_BYTES,
                scheduler.drawElement(List.of("0", "150", "64KiB")))
            // The others are staged, or from feature level 4 mostly logged.
            .with(
                IngestSettings.MAX_LOGGED_LOAD_BYTES,
                scheduler.drawElement(List.of("0", "32MiB", "32MiB")))
            .with(IngestSettings.LOAD_COMMIT_TIMEOUT, drawTimeout(scheduler))
            .with(IngestSettings.LOAD_PUBLISH_TIMEOUT, drawTimeout(scheduler))
            .with(IngestSettings.LOAD_PRECOMMIT_TIMEOUT, drawTimeout(scheduler)));
  }

  /** Returns whether a fault can destroy the replicas of a node. */
  public boolean destroysData() {
    return faults.stream().anyMatch(DATA_FAULTS::contains);
  }

  /** Returns this scenario with only the faults that a single replica survives. */
  public Scenario withoutDataFaults() {
    return new Scenario(
        nodeCount,
        deadNodeCount,
        tableCount,
        requestInterval,
        faultInterval,
        faults.stream().filter(fault -> !DATA_FAULTS.contains(fault)).toList(),
        messageFaultProbability,
        nodeOptions,
        settings);
  }

  private static String drawTimeout(Scheduler scheduler) {
    return scheduler.drawDuration(1_000, 15_000).toMillis() + "ms";
  }
}
