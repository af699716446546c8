package io.yardmaster.storagenode;

import io.yardmaster.engine.expression.ExpressionCompiler;
import io.yardmaster.engine.function.BuiltInFunctions;
import io.yardmaster.protocol.GetCountersReply;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request.BodyCase;
import io.yardmaster.storagenode.clone.CloneService;
import io.yardmaster.storagenode.clone.CloneSource;
import io.yardmaster.storagenode.compaction.CompactionRates;
import io.yardmaster.storagenode.compaction.Compactor;
import io.yardmaster.storagenode.order.PublishService;
import io.yardmaster.storagenode.order.ReplicaService;
import io.yardmaster.storagenode.order.WriteService;
import io.yardmaster.storagenode.query.FragmentService;
import io.yardmaster.storagenode.rpc.NodeClient;
import io.yardmaster.storagenode.rpc.RpcServer;
import io.yardmaster.storagenode.runtime.BackgroundTask;
import io.yardmaster.storagenode.runtime.NodeThreads;
import io.yardmaster.storagenode.scan.ScanSource;
import io.yardmaster.storagenode.status.HeartbeatService;
import io.yardmaster.storagenode.status.ReplicaLister;
import io.yardmaster.storagenode.status.Reporter;
import io.yardmaster.storagenode.status.RequestCounters;
import io.yardmaster.storagenode.store.DiskSpace;
import io.yardmaster.storagenode.store.SpaceReclaimer;
import io.yardmaster.storagenode.store.Store;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;

/** A running node. This class only connects its parts. */
public final class StorageNode implements Closeable {
  private static final Duration TIMER_INTERVAL = Duration.ofMillis(100);
  private static final Duration MAX_RECLAIM_INTERVAL = Duration.ofSeconds(5);

  private final NodeSettings settings;
  private final NodeThreads threads = new NodeThreads();
  private final RequestCounters counters = new RequestCounters();
  private final Store store;
  private final DiskSpace diskSpace;
  private final NodeClient client;
  private final PublishService publishes;
  private final Compactor compactor;
  private final SpaceReclaimer reclaimer;
  private final CloneSource cloneSource;
  private final FragmentService fragments;
  private final RpcServer server;

  /** Recovers the data directory and starts to serve. */
  public StorageNode(NodeSettings settings) throws IOException {
    this.settings = settings;
    ExpressionCompiler compiler = BuiltInFunctions.COMPILER;
    store = new Store(settings.dataDirectory(), threads.getUnboundedPool());
    diskSpace =
        new DiskSpace(
            settings.dataDirectory(),
            store.getSegments(),
            settings.diskQuotaBytes(),
            settings.minFreeBytes());
    client = new NodeClient(settings.token());
    publishes = new PublishService(store);
    CompactionRates rates =
        new CompactionRates(settings.replicaCompactionRate(), settings.nodeCompactionRate());
    compactor =
        new Compactor(
            store,
            compiler,
            diskSpace,
            rates,
            settings.maxRowsetCount(),
            threads.getSerialExecutor());
    reclaimer =
        new SpaceReclaimer(store, settings.staleRowsetRetention(), settings.openRowsetTimeout());
    cloneSource = new CloneSource(store);
    fragments =
        new FragmentService(
            new ScanSource(store, compiler),
            compiler,
            client,
            threads.getUnboundedPool(),
            settings.maxConcurrentFragments(),
            settings.queryMemoryBytes());
    server =
        new RpcServer(
            settings.listenAddress(),
            settings.token(),
            settings.maxInflightBytes(),
            createDispatcher(),
            threads.getUnboundedPool());
    threads.createTask("timer", this::checkTimeouts).runNow();
    threads.createTask("compactor", this::compactRowsets).runNow();
    threads.createTask("reclaimer", this::reclaimSpace).runNow();
  }

  /** Returns "host:port", with the actual port if the configured one is 0. */
  public String getAddress() {
    return settings.listenAddress().getHostString() + ":" + server.getPort();
  }

  /** Stops as a crash would: requests that are in progress get no reply. */
  @Override
  public void close() throws IOException {
    server.close();
    fragments.close();
    client.close();
    threads.close();
    store.close();
  }

  private RequestDispatcher createDispatcher() {
    ReplicaLister lister = new ReplicaLister(store);
    Reporter reporter =
        new Reporter(store.getDurableState(), lister, client, settings.reportInterval());
    BackgroundTask reportTask = threads.createTask("reporter", reporter::sendReport);
    ReplicaService replicas = new ReplicaService(store);
    WriteService writes = new WriteService(store, diskSpace, settings.maxRowsetCount());
    CloneService clones =
        new CloneService(
            store,
            diskSpace,
            client,
            threads.getUnboundedPool(),
            settings.maxConcurrentClones(),
            settings.cloneBytesPerSecond());

    RequestDispatcher dispatcher =
        new RequestDispatcher(
            store, new HeartbeatService(store, diskSpace, reportTask::runNow), counters);
    dispatcher.addHandler(BodyCase.CREATE_REPLICAS, replicas::createReplicas);
    dispatcher.addHandler(BodyCase.DROP_REPLICAS, replicas::dropReplicas);
    dispatcher.addHandler(BodyCase.WRITE_ROWS, writes::writeRows);
    dispatcher.addHandler(BodyCase.ABORT_TRANSACTIONS, writes::abortTransactions);
    dispatcher.addHandler(BodyCase.PUBLISH_VERSIONS, publishes::publishVersions);
    dispatcher.addHandler(BodyCase.SET_COMPACTION_LIMITS, publishes::setCompactionLimits);
    dispatcher.addHandler(BodyCase.CLONE_REPLICA, clones::cloneReplica);
    dispatcher.addHandler(BodyCase.EXECUTE_FRAGMENT, fragments::executeFragment);
    dispatcher.addHandler(BodyCase.FETCH_PAGE, fragments::fetchPage);
    dispatcher.addHandler(BodyCase.CANCEL_QUERY, fragments::cancelQuery);
    dispatcher.addRead(
        BodyCase.GET_REPLICAS, request -> lister.getReplicas(request.getGetReplicas()));
    dispatcher.addRead(
        BodyCase.FETCH_ROWSETS,
        request ->
            Reply.newBuilder()
                .setFetchRowsets(cloneSource.fetchRowsets(request.getFetchRowsets())));
    dispatcher.addRead(
        BodyCase.GET_COUNTERS, _ -> Reply.newBuilder().setGetCounters(getCounters()));
    return dispatcher;
  }

  private GetCountersReply getCounters() {
    return GetCountersReply.newBuilder()
        .addAllRequestCounts(counters.listCounts())
        .setCompactedRowsetCount(compactor.getCompactedRowsetCount())
        .setPublishedRowsetCount(publishes.getPublishedRowsetCount())
        .setFsyncCount(store.getFsyncCount())
        .setCpuTimeNanos(
            ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos())
        .build();
  }

  /** Never waits for the disk, because N2 depends on it. */
  private Duration checkTimeouts() {
    server.replaceBusyReaders();
    cloneSource.expireTransfers();
    fragments.expireFragments();
    client.closeIdleConnections();
    return TIMER_INTERVAL;
  }

  private Duration compactRowsets() {
    compactor.runRound();
    return Compactor.ROUND_INTERVAL;
  }

  private Duration reclaimSpace() throws IOException {
    reclaimer.reclaimSpace();
    diskSpace.refresh();
    long shortestExpiryMillis =
        Math.min(
            settings.staleRowsetRetention().toMillis(), settings.openRowsetTimeout().toMillis());
    return Duration.ofMillis(
        Math.clamp(
            shortestExpiryMillis / 4, TIMER_INTERVAL.toMillis(), MAX_RECLAIM_INTERVAL.toMillis()));
  }
}
