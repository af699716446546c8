package io.yardmaster.server;

import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Uninterruptibles;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.yardmaster.admission.Admission;
import io.yardmaster.admission.AdmissionSettings;
import io.yardmaster.admission.Budget;
import io.yardmaster.admission.ConnectionLimiter;
import io.yardmaster.admission.MemoryShare;
import io.yardmaster.admission.SchedulingDelayMeter;
import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.cluster.MetadataStateMachine;
import io.yardmaster.cluster.ownership.OwnerPlanFile;
import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.common.DeferringEventLoop;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.LiveOverrides;
import io.yardmaster.common.Setting;
import io.yardmaster.common.Settings;
import io.yardmaster.common.ThreadEventLoop;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.consensus.ConsensusSettings;
import io.yardmaster.consensus.raft.RaftJournal;
import io.yardmaster.ingest.IngestSettings;
import io.yardmaster.ingest.LoadService;
import io.yardmaster.ingest.stream.RecordLoader;
import io.yardmaster.jobs.JobService;
import io.yardmaster.jobs.replicacheck.ReplicaCheck;
import io.yardmaster.master.Master;
import io.yardmaster.master.context.MasterEnvironment;
import io.yardmaster.master.context.MasterSettings;
import io.yardmaster.metadata.history.RocksDbStore;
import io.yardmaster.metadata.replay.AppliedEntry;
import io.yardmaster.planner.QueryPlanner;
import io.yardmaster.query.QuerySettings;
import io.yardmaster.query.cache.ResultCacheFactory;
import io.yardmaster.query.execution.DistributedQueryExecutor;
import io.yardmaster.query.resource.PublishLatencyListener;
import io.yardmaster.query.routing.RoutingQueryExecutor;
import io.yardmaster.resultcache.delta.DeltaSource;
import io.yardmaster.resultcache.disk.DiskContext;
import io.yardmaster.resultcache.disk.DiskSettings;
import io.yardmaster.resultcache.store.KeyedViewStore;
import io.yardmaster.resultcache.store.ResultCache;
import io.yardmaster.routineload.RoutineLoadService;
import io.yardmaster.rpc.IoThread;
import io.yardmaster.rpc.RpcSettings;
import io.yardmaster.rpc.netty.NettyTransport;
import io.yardmaster.server.console.ConsoleRoutes;
import io.yardmaster.server.http.BasicAuthentication;
import io.yardmaster.server.http.HttpRouter;
import io.yardmaster.server.http.HttpServer;
import io.yardmaster.server.http.HttpSettings;
import io.yardmaster.server.load.LoadRoutes;
import io.yardmaster.server.monitoring.Metrics;
import io.yardmaster.server.monitoring.MonitoringRoutes;
import io.yardmaster.server.mysql.MysqlServer;
import io.yardmaster.sql.SqlTextParser;
import io.yardmaster.statement.SessionManager;
import io.yardmaster.statement.activity.ActivityService;
import io.yardmaster.statement.activity.ActivitySettings;
import io.yardmaster.statement.activity.NodeCallMeter;
import io.yardmaster.statement.index.IndexBuild;
import io.yardmaster.statement.rewrite.RewriteJob;
import io.yardmaster.statement.routineload.RoutineLoadAccess;
import io.yardmaster.statement.security.Authenticator;
import io.yardmaster.statement.security.SecuritySettings;
import io.yardmaster.statement.session.StatementSettings;
import io.yardmaster.statement.write.PlannerExpressionBinder;
import io.yardmaster.statement.write.QueryTableScanner;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects the modules into one running coordinator. */
public final class Coordinator implements AutoCloseable {
  /** Every setting that a configuration file may contain. */
  public static final List<Setting<?>> SETTINGS =
      Stream.of(
              CoordinatorSettings.ALL,
              ConsensusSettings.ALL,
              RpcSettings.ALL,
              MasterSettings.ALL,
              SecuritySettings.ALL,
              ServerSettings.ALL,
              HttpSettings.ALL,
              AdmissionSettings.ALL,
              IngestSettings.ALL,
              StatementSettings.ALL,
              ActivitySettings.ALL,
              List.<Setting<?>>of(
                  ReplicaCheck.INTERVAL,
                  RoutineLoadService.ALLOWED_BROKERS,
                  ResultCache.VERIFIED_ROWS_PER_SECOND,
                  ResultCache.MAX_LAG,
                  KeyedViewStore.MIN_ROW_COUNT,
                  RoutingQueryExecutor.MIN_ROW_COUNT),
              DiskSettings.ALL,
              QuerySettings.ALL)
          .flatMap(List::stream)
          .toList();

  private static final Logger logger = LoggerFactory.getLogger(Coordinator.class);

  private static final Duration MASTER_DISCOVERY_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration CACHE_SAVE_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(1);

  private final Settings settings;
  private final UnaryOperator<DeltaSource> deltaDecorator;
  private final PrometheusMeterRegistry registry;
  private final Deque<AutoCloseable> components = new ArrayDeque<>();

  private final ClientPorts clientPorts = new ClientPorts();
  private final RemovalHandler removalHandler = new RemovalHandler(clientPorts);
  private final WarmUp warmUp = new WarmUp();
  private final Admission admission;
  private final CountDownLatch warmUpEnd = new CountDownLatch(1);

  private Coordinator(Settings settings, UnaryOperator<DeltaSource> deltaDecorator) {
    this.settings = settings;
    this.deltaDecorator = deltaDecorator;
    this.registry =
        addComponent(new Metrics(settings.get(CoordinatorSettings.DATA_DIRECTORY))).getRegistry();
    this.admission =
        new Admission(
            settings,
            registry,
            new DeferringEventLoop(addComponent(new ThreadEventLoop("request-timers"))));
  }

  /** Returns once the ports are open, which may be before a master is elected. */
  public static Coordinator start(Settings settings) {
    return start(settings, UnaryOperator.identity());
  }

  /** Starts a coordinator whose result cache reads its deltas through {@code deltaDecorator}. */
  public static Coordinator start(Settings settings, UnaryOperator<DeltaSource> deltaDecorator) {
    settings.validate(SETTINGS);

    Coordinator coordinator =
        new Coordinator(settings.withOverrides(new LiveOverrides(SETTINGS)), deltaDecorator);
    try {
      coordinator.startComponents();
    } catch (RuntimeException e) {
      coordinator.close();
      throw e;
    }
    logger.info(
        "{} listens on mysql_address={} and http_address={}",
        settings.get(CoordinatorSettings.NAME),
        settings.get(CoordinatorSettings.MYSQL_ADDRESS),
        settings.get(CoordinatorSettings.HTTP_ADDRESS));
    return coordinator;
  }

  /** Blocks until an operator has dropped this coordinator from the cluster. */
  public void awaitRemoval() {
    removalHandler.awaitRemoval();
    logger.info("Stopping, because this coordinator was dropped from the cluster");
  }

  /** Stops the components in the reverse order of their start, so clients go first. */
  @Override
  public synchronized void close() {
    while (!components.isEmpty()) {
      AutoCloseable component = components.pop();
      try {
        component.close();
      } catch (Exception e) {
        logger.warn("Cannot close {}", component.getClass().getSimpleName(), e);
      }
    }
  }

  private void startComponents() {
    MetadataStateMachine stateMachine =
        new MetadataStateMachine(
            addComponent(openHistoryStore()), settings.getOverrides()::replaceValues);
    NettyTransport transport = addComponent(NettyTransport.start(settings, registry));
    NodeCallMeter nodeCalls =
        new NodeCallMeter(
            transport, Ticker.systemTicker(), settings.get(ActivitySettings.SLOW_NODE_THRESHOLD));
    ClusterContext cluster = joinCluster(stateMachine, transport, nodeCalls);
    cluster
        .ownership()
        .attachPlanFile(
            new OwnerPlanFile(
                settings.get(CoordinatorSettings.DATA_DIRECTORY).resolve("owner-plan"),
                startExecutor("owner-plan")));
    SchedulingDelayMeter delayMeter =
        new SchedulingDelayMeter(
            addComponent(new ThreadEventLoop("scheduling-delay")),
            Thread::startVirtualThread,
            registry);
    if (settings.get(AdmissionSettings.TARGET_SCHEDULING_DELAY).isPositive()) {
      cluster.ownership().attachDelayMeter(delayMeter::getDelayNanos);
    }
    serveClients(cluster, transport, delayMeter, nodeCalls);
  }

  private ClusterContext joinCluster(
      MetadataStateMachine stateMachine, NettyTransport transport, NodeCallMeter nodeCalls) {
    RaftJournal<AppliedEntry> journal =
        addComponent(
            RaftJournal.start(
                settings, stateMachine, transport, transport, registry, Coordinator::haltProcess));
    ExecutorService backgroundExecutor = startExecutor("master-background");
    ThreadEventLoop masterLoop = addComponent(transport.createEventLoop(IoThread.MASTER));
    journal.watchMasterLoop(masterLoop);
    return Master.start(
        new MasterEnvironment(
            limitCatalogToHeap(),
            masterLoop,
            backgroundExecutor,
            new SecureRandom(),
            stateMachine,
            journal,
            nodeCalls,
            transport,
            transport,
            registry),
        this::isServing);
  }

  /** Leaves a quarter of the memory that no request can take to the journal and the collector. */
  private Settings limitCatalogToHeap() {
    long maxBytes =
        Math.min(
            settings.get(MasterSettings.MAX_CATALOG_BYTES),
            admission.getSystemMemoryBytes() / 4 * 3);
    return settings.with(MasterSettings.MAX_CATALOG_BYTES, Long.toString(maxBytes));
  }

  private boolean isServing() {
    return warmUpEnd.getCount() == 0 && !clientPorts.isDraining();
  }

  private void serveClients(
      ClusterContext cluster,
      NettyTransport transport,
      SchedulingDelayMeter delayMeter,
      NodeCallMeter nodeCalls) {
    SqlTextParser parser = new SqlTextParser();
    Budget planCacheMemory = admission.getMemory(MemoryShare.PLAN_CACHE);
    planCacheMemory.reserve(planCacheMemory.getLimit());
    QueryPlanner planner = new QueryPlanner(parser, planCacheMemory.getLimit(), registry);
    cluster
        .changes()
        .addListener(new PublishLatencyListener(admission.getScanConcurrencyLimiter()));
    DistributedQueryExecutor executor =
        new DistributedQueryExecutor(cluster, admission, createCacheFactory(cluster));
    LoadService loads =
        new LoadService(
            cluster,
            admission,
            addComponent(transport.createEventLoop(IoThread.INGEST)),
            Thread::startVirtualThread,
            new SecureRandom(),
            new QueryTableScanner(executor));
    PlannerExpressionBinder binder = new PlannerExpressionBinder(parser, planner);
    RoutineLoadService routineLoads =
        addComponent(
            RoutineLoadService.start(
                cluster,
                admission,
                new RecordLoader(cluster.metadata(), loads, binder),
                RoutineLoadAccess::checkCreator));
    Authenticator authenticator = new Authenticator(cluster);
    SessionManager sessions =
        new SessionManager(
            cluster,
            admission,
            authenticator,
            parser,
            planner,
            new RoutingQueryExecutor(cluster, admission, delayMeter, executor),
            loads,
            routineLoads);
    new ActivityService(
            cluster,
            sessions.getDiagnostics().activity(),
            sessions.getDiagnostics().tableMetrics(),
            nodeCalls,
            addComponent(new ThreadEventLoop("activity")))
        .start();

    HttpRouter router = new HttpRouter();
    BasicAuthentication authentication = new BasicAuthentication(authenticator);
    LoadRoutes.addRoutes(router, authentication, cluster, loads, binder, sessions, admission);
    new MonitoringRoutes(cluster, registry, this::isServing)
        .addRoutes(router, startExecutor("http-health"), startExecutor("http-metrics"));
    new ConsoleRoutes(cluster, sessions, routineLoads).addRoutes(router, authentication);

    removalHandler.registerMethods(cluster);
    ThreadEventLoop jobLoop = addComponent(new ThreadEventLoop("jobs"));
    JobService.start(
        cluster,
        admission,
        jobLoop,
        List.of(
            new ReplicaCheck(settings, jobLoop.currentTimeMillis()),
            new IndexBuild(loads.getTransactionContext(), executor, admission),
            new RewriteJob(loads, executor, admission)));

    awaitWarmUp(cluster, sessions);
    ConnectionLimiter mysqlConnections =
        admission.createMysqlConnectionLimiter(settings.get(StatementSettings.MAX_CONNECTIONS));
    ConnectionLimiter httpConnections =
        admission.createHttpConnectionLimiter(settings.get(HttpSettings.MAX_HTTP_CONNECTIONS));
    addComponent(clientPorts)
        .open(
            () -> MysqlServer.start(settings, sessions, authenticator, admission, mysqlConnections),
            () ->
                HttpServer.start(
                    settings,
                    router,
                    httpConnections,
                    admission.getMemory(MemoryShare.HTTP_HEADERS)));
  }

  private ResultCacheFactory createCacheFactory(ClusterContext cluster) {
    ResultCacheFactory factory =
        ResultCacheFactory.forCluster(
            cluster,
            admission,
            addComponent(new ThreadEventLoop("deltas")),
            startExecutor(
                "cache-build", Math.clamp(Runtime.getRuntime().availableProcessors() - 1, 2, 4)),
            deltaDecorator,
            new DiskContext(
                settings.get(CoordinatorSettings.DATA_DIRECTORY).resolve("result-cache"),
                Release.getVersion(),
                startExecutor("cache-disk"),
                cluster.metadata()::awaitReadBarrier));
    return dispatcher -> {
      ResultCache cache = factory.startCache(dispatcher);
      components.push(
          () -> cache.saveEntries().get(CACHE_SAVE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS));
      return cache;
    };
  }

  /** Without a master it gives up early, so that {@code /api/ready} can tell an operator why. */
  private void awaitWarmUp(ClusterContext cluster, SessionManager sessions) {
    warmUp
        .runRemainingSteps(cluster.metadata(), sessions)
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                logger.warn("The warm-up failed, so the first requests will be slow", failure);
              }
              warmUpEnd.countDown();
            });
    if (!Uninterruptibles.awaitUninterruptibly(warmUpEnd, MASTER_DISCOVERY_TIMEOUT)) {
      switch (cluster.health().getJournalStatus().state()) {
        case LEADER, FOLLOWER, OBSERVER -> {
          var _ = Uninterruptibles.awaitUninterruptibly(warmUpEnd, CATCH_UP_TIMEOUT);
        }
        case NO_LEADER, RECOVERING, FAILED -> {}
      }
    }
  }

  private RocksDbStore openHistoryStore() {
    Path dataDirectory = settings.get(CoordinatorSettings.DATA_DIRECTORY);
    try {
      addComponent(DataDirectoryLock.lockDirectory(dataDirectory));
      return new RocksDbStore(dataDirectory.resolve("history"));
    } catch (IOException e) {
      throw new YardmasterException(
          ErrorCode.INVALID_SETTING,
          "Cannot open data_directory=%s: %s".formatted(dataDirectory, e),
          e);
    }
  }

  private ExecutorService startExecutor(String threadName) {
    return startExecutor(threadName, 1);
  }

  private ExecutorService startExecutor(String threadName, int threadCount) {
    return addComponent(
        Executors.newFixedThreadPool(
            threadCount, Thread.ofPlatform().name(threadName).daemon().factory()));
  }

  private <T extends AutoCloseable> T addComponent(T component) {
    components.push(component);
    return component;
  }

  /** Skips the shutdown hooks, which would wait for the journal that has failed. */
  private static void haltProcess(Throwable failure) {
    logger.error("Stopping, because the journal has failed", failure);
    Runtime.getRuntime().halt(1);
  }
}
