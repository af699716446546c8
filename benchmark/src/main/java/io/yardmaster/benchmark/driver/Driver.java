package io.yardmaster.benchmark.driver;

import com.google.common.base.Suppliers;
import io.yardmaster.benchmark.workload.Load;
import io.yardmaster.benchmark.workload.LoadGenerator;
import io.yardmaster.benchmark.workload.QueryGenerator;
import io.yardmaster.benchmark.workload.QueryMix;
import io.yardmaster.benchmark.workload.Table;
import io.yardmaster.benchmark.workload.Warehouse;
import io.yardmaster.cli.cluster.ClusterException;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.history.CheckResult;
import io.yardmaster.testing.history.History;
import io.yardmaster.testing.history.LoadRecord;
import io.yardmaster.testing.history.Query;
import io.yardmaster.testing.history.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * The clients of one run: creates and preloads a database, sends traffic, and checks all answers.
 * Its methods belong to one controlling thread.
 */
public final class Driver implements AutoCloseable {
  private static final int MIN_SET_UP_CONCURRENCY =
      Math.max(2, Runtime.getRuntime().availableProcessors() * 2 / 3);

  /** A large warehouse runs on more cores than the driver's machine has. */
  private static final int TABLETS_PER_SET_UP_REQUEST = 60_000;

  private static final Duration PRELOAD_TIMEOUT = Duration.ofMinutes(2);

  private final List<CoordinatorClient> coordinators;
  private final List<CoordinatorClient> trafficClients;
  private final ClientSecurity security;
  private final String database;
  private final Warehouse warehouse;
  private final SplittableRandom seeds;
  private final History history = new History();
  private final Queue<LoadRecord> abandonedLoads = new ConcurrentLinkedQueue<>();
  private final LoadGenerator loadGenerator;
  private final LoadSender loadSender;
  private final QuerySender querySender;
  private final Set<Table> auditedTables;
  private final Supplier<Load> bulkLoad;
  private volatile long preloadEndNanos = Long.MAX_VALUE;

  public Driver(
      List<CoordinatorClient> coordinators, String database, Warehouse warehouse, long seed) {
    this(coordinators, database, warehouse, seed, ClientSecurity.NONE);
  }

  public Driver(
      List<CoordinatorClient> coordinators,
      String database,
      Warehouse warehouse,
      long seed,
      ClientSecurity security) {
    this.coordinators = List.copyOf(coordinators);
    this.database = database;
    this.warehouse = warehouse;
    this.security = security;
    trafficClients = security.createClients(this.coordinators, database);
    seeds = new SplittableRandom(seed);
    bulkLoad = Suppliers.memoize(() -> BulkLoader.generateLoad(new SplittableRandom(seed)));
    loadGenerator = new LoadGenerator(warehouse, this::getSecondsSincePreload);
    auditedTables = new LinkedHashSet<>(warehouse.getTables());
    loadSender =
        new LoadSender(
            trafficClients, database, security.createTlsContext(), loadGenerator, this::recordLoad);
    querySender = new QuerySender(database, history);
  }

  public void createTables() {
    CoordinatorClient coordinator = coordinators.getFirst();
    Warehouse.formatSetUpStatements(database).forEach(coordinator::executeSql);
    runConcurrently(
        warehouse.getTables(),
        table -> coordinator.executeSql(table.formatCreateStatement(database)));
    security.grantPrivileges(coordinator, database, "hubs");
    warehouse
        .getTables()
        .forEach(table -> security.grantPrivileges(coordinator, database, table.name()));
  }

  public void preloadRows(double rowsPerTablet) {
    preloadRows(rowsPerTablet, () -> {});
  }

  /** Runs {@code throttle}, which may block, before each load. */
  public void preloadRows(double rowsPerTablet, Runnable throttle) {
    List<Supplier<Load>> plan = new ArrayList<>();
    for (Function<RandomGenerator, Load> generator : loadGenerator.planPreload(rowsPerTablet)) {
      RandomGenerator random = seeds.split();
      plan.add(() -> generator.apply(random));
    }
    runConcurrently(
        plan,
        load -> {
          throttle.run();
          executeLoad(load.get());
        });
    preloadEndNanos = DriverClock.readNanos();
  }

  public void openConnections(int connectionCount) {
    querySender.getConnections().openConnections(trafficClients, connectionCount);
  }

  /**
   * Moves the query connections of these coordinators to the others, as a load balancer does. The
   * connections of all other coordinators return to them.
   */
  public void setExcludedCoordinators(Set<String> mysqlAddresses) {
    querySender.getConnections().setExcludedAddresses(mysqlAddresses);
  }

  /** Returns each kind of panel once, for today's partition of the hottest table. */
  public List<Query> listHottestPanels() {
    return new QueryGenerator(warehouse, loadGenerator, seeds.split(), QueryMix.PANELS, 1)
        .listPanelsOfToday(warehouse.getTables().getFirst());
  }

  /** Returns when {@code query} is answered, and throws if it fails. */
  public void executeQuery(Query query) {
    RequestLog log = new RequestLog();
    if (!querySender
        .sendQuery(query, QueryStyle.TEXT, DriverClock.readNanos(), false, log)
        .join()) {
      throw new ClusterException("%s failed; refusals: %s".formatted(query, log.getErrorKinds()));
    }
  }

  /**
   * Inserts or updates rows in today's partition of the hottest table, and waits until they are
   * visible.
   */
  public void changeHottestRows(int rowCount) {
    executeLoad(
        loadGenerator.generateLoadOfToday(
            seeds.split(), warehouse.getTables().getFirst(), rowCount));
  }

  /**
   * Generates the body on the first call, which can stall the driver and so precedes the traffic.
   */
  public Load prepareBulkLoad() {
    return bulkLoad.get();
  }

  public Traffic startTraffic(TrafficShape shape) {
    Traffic traffic = new Traffic(this, shape, seeds.split());
    traffic.start();
    return traffic;
  }

  /**
   * Reads every table once more, and checks all answers since the previous call. No traffic may be
   * running.
   */
  public CheckResult checkHistory() {
    drainRequests(PRELOAD_TIMEOUT);
    // Abandoned queries of an overloaded run would delay the audit and the next run.
    Polling.waitUntil(PRELOAD_TIMEOUT, () -> !querySender.getConnections().hasBusyConnections());
    runConcurrently(abandonedLoads, load -> history.recordLoad(resolveOutcome(load)));
    abandonedLoads.clear();
    RequestLog log = new RequestLog();
    Queue<Violation> unreadableTables = new ConcurrentLinkedQueue<>();
    long scheduledNanos = DriverClock.readNanos();
    runConcurrently(
        auditedTables,
        table -> {
          if (!querySender
              .sendQuery(
                  QueryGenerator.createAuditQuery(table),
                  QueryStyle.TEXT,
                  scheduledNanos,
                  true,
                  log)
              .join()) {
            unreadableTables.add(
                new Violation(
                    Violation.Kind.LOST,
                    "table=%s is unreadable: %s".formatted(table.name(), log.getErrorKinds())));
          }
        });
    return history.checkRecords().plus(new CheckResult(0, 0, List.copyOf(unreadableTables)));
  }

  @Override
  public void close() {
    querySender.getConnections().close();
    loadSender.close();
  }

  void drainRequests(Duration timeout) {
    if (!Polling.waitUntil(
        timeout,
        () -> loadSender.getDeliveries().isIdle() && querySender.getConnections().isIdle())) {
      loadSender.getDeliveries().abandonLoads();
      querySender.getConnections().abandonQueries();
    }
  }

  /** Creates {@code table} unless it exists. It is audited, but gets none of the usual traffic. */
  void addTable(Table table) {
    if (auditedTables.add(table)) {
      coordinators.getFirst().executeSql(table.formatCreateStatement(database));
      security.grantPrivileges(coordinators.getFirst(), database, table.name());
    }
  }

  List<CoordinatorClient> getCoordinators() {
    return coordinators;
  }

  List<CoordinatorClient> getTrafficClients() {
    return trafficClients;
  }

  History getHistory() {
    return history;
  }

  public String getDatabase() {
    return database;
  }

  Warehouse getWarehouse() {
    return warehouse;
  }

  LoadGenerator getLoadGenerator() {
    return loadGenerator;
  }

  LoadSender getLoadSender() {
    return loadSender;
  }

  QuerySender getQuerySender() {
    return querySender;
  }

  private int getSecondsSincePreload() {
    return (int)
        Math.max(0, TimeUnit.NANOSECONDS.toSeconds(DriverClock.readNanos() - preloadEndNanos));
  }

  private void executeLoad(Load load) {
    RequestLog log = new RequestLog();
    if (!loadSender
        .sendLoad(load, LoadTransport.PRELOAD, DriverClock.readNanos(), Optional.empty(), log)
        .completeOnTimeout(false, PRELOAD_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
        .join()) {
      throw new ClusterException(
          "label=%s did not become visible; refusals: %s"
              .formatted(load.label(), log.getErrorKinds()));
    }
  }

  private void recordLoad(LoadRecord load) {
    if (load.visibleNanos() == LoadRecord.NEVER && load.sentNanos() != LoadRecord.NEVER) {
      abandonedLoads.add(load);
    } else {
      history.recordLoad(load);
    }
  }

  /** {@code VISIBLE} from {@code get_load_state} is an acknowledgment like any other. */
  private LoadRecord resolveOutcome(LoadRecord load) {
    return coordinators.getFirst().fetchLoadState(database, load.label()).equals("VISIBLE")
        ? new LoadRecord(
            load.table(),
            load.label(),
            load.changes(),
            load.sentNanos(),
            DriverClock.readNanos(),
            Set.of())
        : load;
  }

  private <T> void runConcurrently(Collection<T> items, Consumer<T> action) {
    int threadCount =
        Math.max(MIN_SET_UP_CONCURRENCY, warehouse.getTabletCount() / TABLETS_PER_SET_UP_REQUEST);
    // Each thread takes from the queue, so that one slow item does not delay the start of others.
    Queue<T> queue = new ConcurrentLinkedQueue<>(items);
    IntStream.range(0, threadCount)
        .boxed()
        .gather(
            Gatherers.mapConcurrent(
                threadCount,
                threadIndex -> {
                  try {
                    for (T item = queue.poll(); item != null; item = queue.poll()) {
                      action.accept(item);
                    }
                  } finally {
                    queue.clear();
                  }
                  return threadIndex;
                }))
        .forEach(_ -> {});
  }
}
