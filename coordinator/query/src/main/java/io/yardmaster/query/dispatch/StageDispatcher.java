package io.yardmaster.query.dispatch;

import io.micrometer.core.instrument.MeterRegistry;
import io.yardmaster.admission.Admission;
import io.yardmaster.cluster.topology.Topology;
import io.yardmaster.common.EventLoop;
import io.yardmaster.common.Settings;
import io.yardmaster.query.QuerySettings;
import io.yardmaster.rpc.StorageClient;
import java.util.random.RandomGenerator;

/** Starts stages on storage nodes. Thread-safe, and never blocks. */
public final class StageDispatcher {
  private final DispatchServices services;
  private final int shuffleWidth;
  private final Settings settings;

  /**
   * Creates a dispatcher.
   *
   * @param eventLoop the clock and the timers; replies are handled on the thread that receives them
   * @param random must be thread-safe if several threads start stages or deliver replies
   */
  public StageDispatcher(
      Settings settings,
      MeterRegistry meterRegistry,
      Admission admission,
      StorageClient storageClient,
      Topology topology,
      EventLoop eventLoop,
      RandomGenerator random) {
    long fragmentBytes = settings.get(QuerySettings.MAX_FRAGMENT_MEMORY_BYTES);
    services =
        new DispatchServices(
            storageClient,
            eventLoop,
            random,
            topology,
            new NodeLinks(storageClient, eventLoop, random),
            new ReplicaSelector(topology, random),
            new ScanSplitter(settings.get(QuerySettings.SCAN_PARALLELISM)),
            new HedgePolicy(),
            new FragmentMemoryLimit(fragmentBytes),
            new MergeMemory(
                admission.createNodeQueues(
                    "merge_memory",
                    fragmentBytes > 0 ? fragmentBytes : Long.MAX_VALUE,
                    settings,
                    meterRegistry)),
            meterRegistry.counter("yardmaster.query.fragments"),
            meterRegistry.counter("yardmaster.query.fragment.seconds"),
            meterRegistry.counter("yardmaster.query.scan.rows"),
            meterRegistry.counter("yardmaster.query.scan.retries"),
            meterRegistry.counter("yardmaster.query.scan.hedges"));
    shuffleWidth = settings.get(QuerySettings.SHUFFLE_WIDTH);
    this.settings = settings;
  }

  /** Starts {@code stage} and its sources. The caller must close the output. */
  public StageOutput startStage(Stage stage, DispatchContext context) {
    FragmentGroup group = new FragmentGroup(services, context);
    StageOutput output = new StageOutput(group);
    if (stage.sources().isEmpty()) {
      group.execute(
          new ScanExecution(
                  services,
                  stage,
                  group,
                  output,
                  settings.get(QuerySettings.HEDGING_ENABLED) && context.extraFragmentsAllowed())
              ::start);
    } else {
      group.execute(() -> new ShuffleExecution(services, group, shuffleWidth).start(stage, output));
    }
    return output;
  }
}
