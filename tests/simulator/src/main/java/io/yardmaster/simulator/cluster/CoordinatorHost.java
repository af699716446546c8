package io.yardmaster.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.MeterRegistry;
import io.yardmaster.admission.Admission;
import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.cluster.MetadataStateMachine;
import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.common.EventLoop;
import io.yardmaster.common.LiveOverrides;
import io.yardmaster.common.Settings;
import io.yardmaster.ingest.LoadService;
import io.yardmaster.master.Master;
import io.yardmaster.master.context.MasterEnvironment;
import io.yardmaster.master.context.MasterSettings;
import io.yardmaster.metadata.history.MemoryStore;
import io.yardmaster.query.cache.DispatchingViewScanner;
import io.yardmaster.query.dispatch.DispatchingTabletScanner;
import io.yardmaster.query.dispatch.StageDispatcher;
import io.yardmaster.query.resource.PublishLatencyListener;
import io.yardmaster.resultcache.delta.DeltaSource;
import io.yardmaster.resultcache.delta.DeltaStore;
import io.yardmaster.resultcache.store.CacheEnvironment;
import io.yardmaster.resultcache.store.ResultCache;
import io.yardmaster.simulator.journal.JournalMember;
import io.yardmaster.simulator.runtime.Host;
import io.yardmaster.simulator.runtime.Rule;
import io.yardmaster.simulator.runtime.Scheduler;
import io.yardmaster.simulator.runtime.VirtualProcess;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A coordinator's machine. Each process wires the production services as the server does. */
public final class CoordinatorHost extends Host {
  private final SimulatedCluster cluster;
  private final Settings settings;
  private final DeltaDefect deltaDefect;
  private @Nullable Services services;

  /**
   * The services of one process.
   *
   * @param clientLoop stands for the threads that serve client connections
   */
  public record Services(
      VirtualProcess process,
      EventLoop clientLoop,
      JournalMember journal,
      VirtualTransport transport,
      ClusterContext context,
      Admission admission,
      LoadService loads,
      StageDispatcher dispatcher,
      DeltaSource deltas,
      ResultCache cache) {}

  CoordinatorHost(
      Scheduler scheduler,
      String address,
      Settings settings,
      SimulatedCluster cluster,
      DeltaDefect deltaDefect) {
    super(scheduler, cluster.getNetwork(), address);
    this.cluster = cluster;
    this.deltaDefect = deltaDefect;
    this.settings = settings.with(CoordinatorSettings.RPC_ADDRESS, address);
  }

  public Services getServices() {
    return requireNonNull(services);
  }

  @Override
  protected void initializeProcess() {
    VirtualProcess process = getProcess();
    RandomGenerator random = scheduler.getRandom();
    MeterRegistry meters = new EventCountingRegistry(scheduler);
    VirtualTransport transport = new VirtualTransport(scheduler, cluster, this);
    LiveOverrides overrides = new LiveOverrides(MasterSettings.ALL);
    MetadataStateMachine stateMachine =
        new MetadataStateMachine(new MemoryStore(), overrides::replaceValues);
    JournalMember journal = cluster.getJournal().startMember(this, stateMachine);
    Executor background = task -> process.scheduleTask(scheduler.drawDuration(0.05, 100), task);
    ClusterContext context =
        Master.start(
            new MasterEnvironment(
                // Masters that differ in this setting mix both layouts in one table.
                settings
                    .withOverrides(overrides)
                    .with(
                        MasterSettings.TABLET_VERSION_COUNTERS,
                        String.valueOf(scheduler.drawBoolean(0.8))),
                process.createEventLoop(),
                background,
                random,
                stateMachine,
                journal,
                transport,
                transport,
                transport,
                meters),
            /* isServing= */ () -> true);

    Admission admission =
        new Admission(
            context.settings(), meters, process.createEventLoop(), /* heapBytes= */ 2L << 30);
    context
        .changes()
        .addListener(new PublishLatencyListener(admission.getScanConcurrencyLimiter()));
    LoadService loads = new LoadService(context, admission, process.createEventLoop(), random);
    StageDispatcher dispatcher =
        new StageDispatcher(
            settings,
            meters,
            admission,
            transport,
            context.topology(),
            process.createEventLoop(),
            random);
    EventLoop deltaLoop = process.createEventLoop();
    DeltaSource deltas =
        new DeltaStore(
            context,
            admission,
            deltaLoop,
            background,
            new DispatchingTabletScanner(dispatcher, context.metadata(), deltaLoop));
    services =
        new Services(
            process,
            process.createEventLoop(),
            journal,
            transport,
            context,
            admission,
            loads,
            dispatcher,
            deltas,
            startCache(context, admission, dispatcher, deltas, background));
  }

  private ResultCache startCache(
      ClusterContext context,
      Admission admission,
      StageDispatcher dispatcher,
      DeltaSource deltas,
      Executor background) {
    EventLoop loop = getProcess().createEventLoop();
    return ResultCache.start(
        new CacheEnvironment(
            settings,
            context.meterRegistry(),
            admission,
            context.metadata()::getImage,
            new CountingDeltaSource(scheduler, deltas, deltaDefect),
            image ->
                DispatchingViewScanner.createDetached(dispatcher, loop, image)
                    .withPacing(admission),
            loop,
            background,
            scheduler.getRandom(),
            context.ownership()::listFormerTables,
            alert -> loop.execute(() -> scheduler.checkRule(false, Rule.S13, "%s", alert))),
        context,
        /* disk= */ null);
  }
}
