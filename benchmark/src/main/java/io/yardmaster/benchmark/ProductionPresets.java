package io.yardmaster.benchmark;

import io.yardmaster.benchmark.ClusterRequirements.MemberDefaults;
import io.yardmaster.benchmark.ProductionOptions.Preset;
import io.yardmaster.benchmark.production.data.Domains;
import io.yardmaster.benchmark.production.traffic.BodyEncoders;
import io.yardmaster.benchmark.production.traffic.LoadStream.Arrivals;
import io.yardmaster.benchmark.production.traffic.LoadTraffic;
import io.yardmaster.benchmark.production.traffic.MixedWorkload;
import io.yardmaster.benchmark.production.traffic.SingleTableWorkload;
import io.yardmaster.benchmark.production.traffic.SingleTableWorkload.Writes;
import io.yardmaster.benchmark.production.traffic.TrackingWorkload;
import io.yardmaster.benchmark.production.traffic.Workload;
import io.yardmaster.benchmark.workload.KeyModel;
import io.yardmaster.benchmark.workload.Warehouse;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Completes the options with the defaults of their scenario, scaled to the machine. */
final class ProductionPresets {
  private static final int CHECKPOINT_WRITER_COUNT = 200;
  private static final int ONE_STREAM_INTERVAL_SECONDS = 15;

  /** A smaller run uses too little of its heaps to allocate them in advance. */
  private static final double MIN_SCALE_FOR_FIXED_HEAP = 0.5;

  /** As in the systemd unit. Unlike -Xms, these options also hold if the user replaces -Xmx. */
  private static final List<String> FIXED_HEAP_OPTIONS =
      List.of(
          "-XX:InitialRAMPercentage=100",
          "-XX:MaxHeapFreeRatio=100",
          "-XX:+AlwaysPreTouch",
          "-XX:+UseTransparentHugePages");

  /**
   * A node of a local cluster starts with 32 MiB, and its collector stops it while the heap grows
   * and shrinks. -Xms0 cancels that initial size.
   */
  private static final List<String> FIXED_NODE_HEAP_OPTIONS =
      List.of(
          "-Xms0",
          "-XX:InitialRAMPercentage=100",
          "-XX:NewRatio=5",
          "-XX:+UseTransparentHugePages");

  private final ProductionOptions options;
  private final Preset scenario;
  private final double scale;

  /** Fits the defaults to {@code machine}, which is absent for a cluster that runs elsewhere. */
  ProductionPresets(ProductionOptions options, Optional<MachineSize> machine) {
    this.options = options;
    scenario = options.scenario;
    double inputBytes =
        scenario.inputBytes * Math.max(1, (options.seconds + options.warmUpSeconds) / 90.0);
    scale =
        options.requestedScale.orElse(
            machine.map(size -> size.computeScale(inputBytes)).orElse(1.0));
  }

  double getScale() {
    return scale;
  }

  double getPeakFactor() {
    return scenario == Preset.MIXED ? options.peakFactor : 1;
  }

  ClusterRequirements createRequirements(MachineSize machine) {
    int zoneCount = options.fault.map(ProductionFault::getZoneCount).orElse(0);
    int count =
        options.nodeCount.orElse(
            Math.clamp(
                Math.round(scenario.nodeCount * scale),
                Math.max(3, 2 * zoneCount),
                scenario.nodeCount));
    Map<String, String> nodeSettings = new TreeMap<>(Map.of("stale_rowset_retention", "20s"));
    // These few nodes merge as many rowsets as 300 would. That would hide the limit of one
    // partition.
    if (scenario != Preset.SINGLE_TABLE && scenario != Preset.CHECKPOINTS) {
      nodeSettings.put("node_compaction_rate", "1600");
    }
    return new ClusterRequirements(
        new MemberDefaults(
            options.fault.map(ProductionFault::getCoordinatorSettings).orElse(Map.of()),
            listCoordinatorOptions(machine)),
        new MemberDefaults(nodeSettings, listNodeOptions(machine, count)),
        count,
        zoneCount,
        false,
        options.nodeDelayMillis > 0 ? count : 0);
  }

  private List<String> listCoordinatorOptions(MachineSize machine) {
    List<String> jvmOptions = new ArrayList<>();
    jvmOptions.add(machine.formatCoordinatorHeapOption());
    // TimeMeter cannot attribute the CPU time of a compiler thread that has exited.
    jvmOptions.add("-XX:-UseDynamicNumberOfCompilerThreads");
    if (hasFixedHeaps()) {
      jvmOptions.addAll(FIXED_HEAP_OPTIONS);
    }
    return jvmOptions;
  }

  private List<String> listNodeOptions(MachineSize machine, int nodeCount) {
    List<String> jvmOptions = new ArrayList<>();
    jvmOptions.add(machine.formatNodeHeapOption(nodeCount));
    if (hasFixedHeaps()) {
      jvmOptions.addAll(FIXED_NODE_HEAP_OPTIONS);
    }
    return jvmOptions;
  }

  private boolean hasFixedHeaps() {
    return scale >= MIN_SCALE_FOR_FIXED_HEAP && "Linux".equals(System.getProperty("os.name"));
  }

  int getCustomerCount() {
    return hasTrackingTables() ? 50_000 : 2000;
  }

  List<Workload> createWorkloads(Domains domains, BodyEncoders encoders) {
    List<Workload> workloads = new ArrayList<>();
    switch (scenario) {
      case MIXED ->
          workloads.add(new MixedWorkload(createMixedSettings(), domains, encoders, options.seed));
      case SINGLE_TABLE, CHECKPOINTS, ONE_STREAM ->
          workloads.add(
              new SingleTableWorkload(
                  createSingleTableSettings(), domains, encoders, options.seed));
      case BI, SELECTIVE -> {}
    }
    if (hasTrackingTables()) {
      workloads.add(new TrackingWorkload(createTrackingSettings(), domains, options.seed));
    }
    return workloads;
  }

  private boolean hasTrackingTables() {
    return scenario == Preset.BI
        || scenario == Preset.SELECTIVE
        || options.biQueriesPerSecond.isPresent()
        || options.selectiveQueriesPerSecond.isPresent();
  }

  private MixedWorkload.Settings createMixedSettings() {
    double bytesPerSecond = 1e6 * options.megabytesPerSecond.orElse(100 * scale);
    int tablets = options.tabletCount.orElse((int) (Profile.CUSTOMER.tabletCount * scale));
    Warehouse.BucketCounts buckets =
        (scale > 0.5 ? Profile.CUSTOMER : scale > 0.1 ? Profile.LOCAL : Profile.CI).bucketCounts;
    return new MixedWorkload.Settings(
        options
            .tableCount
            .map(
                count ->
                    Warehouse.createWithTableCount(
                        count, tablets, buckets, KeyModel.getLoadShares()))
            .orElseGet(() -> Warehouse.createScaled(tablets, buckets)),
        options
            .loadsPerMinute
            .map(rate -> rate / 60)
            .orElse(bytesPerSecond / MixedWorkload.MEAN_LOAD_BYTES),
        bytesPerSecond,
        options.twoPhaseShare,
        options.queriesPerSecond.orElse(scenario.queriesPerSecond * scale),
        options.uncachedQueriesPerSecond);
  }

  private SingleTableWorkload.Settings createSingleTableSettings() {
    int rowCount =
        options.rowsPerLoad.orElse(
            scenario == Preset.ONE_STREAM
                ? (int) (2_500_000 * scale * 18 / options.columnCount)
                : 5000);
    double loadsPerSecond =
        switch (scenario) {
          case ONE_STREAM -> 1.0 / ONE_STREAM_INTERVAL_SECONDS;
          case CHECKPOINTS ->
              options
                  .rowsPerSecond
                  .map(rate -> rate / rowCount)
                  .orElse(
                      scale
                          * CHECKPOINT_WRITER_COUNT
                          / LoadTraffic.CHECKPOINT_INTERVAL.toSeconds());
          default -> options.rowsPerSecond.orElse(535_000 * scale) / rowCount;
        };
    Arrivals arrivals =
        switch (scenario) {
          case ONE_STREAM -> Arrivals.PERIODIC;
          case CHECKPOINTS -> Arrivals.CHECKPOINTS;
          default -> Arrivals.POISSON;
        };
    return new SingleTableWorkload.Settings(
        options.writes,
        options.columnCount,
        options.bucketCount.orElse(48),
        options.preloadRowCount.orElse(
            (int) (scale * (options.writes == Writes.APPEND ? 100_000 : 7_000_000))),
        options.format,
        options.isCompressed,
        arrivals,
        loadsPerSecond,
        rowCount,
        options.queriesPerSecond.orElse(scenario.queriesPerSecond * scale),
        options.uncachedQueriesPerSecond);
  }

  private TrackingWorkload.Settings createTrackingSettings() {
    return new TrackingWorkload.Settings(
        options.preloadRowCount.orElse((int) (35_000_000 * scale)),
        options.bucketCount.orElse(8),
        options.changedRowsPerSecond.orElse(
            scale * (scenario == Preset.SELECTIVE ? 30_000 : 40_000)),
        options.biQueriesPerSecond.orElse(scenario == Preset.BI ? 300 * scale : 0),
        options.selectiveQueriesPerSecond.orElse(scenario == Preset.SELECTIVE ? 3000 * scale : 0));
  }
}
