package io.yardmaster.master.scale;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.MessageLite;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.yardmaster.cluster.MasterMethods;
import io.yardmaster.cluster.MetadataStateMachine;
import io.yardmaster.cluster.proto.AwaitVisibleRequest;
import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.common.Settings;
import io.yardmaster.common.ThreadEventLoop;
import io.yardmaster.master.Master;
import io.yardmaster.master.context.MasterEnvironment;
import io.yardmaster.master.context.MasterSettings;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.history.RocksDbStore;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.rpc.RpcMethod;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Runs the production master against {@link StubTier} with 1,000 nodes, and measures its background
 * work (G29) and the stall after an election (G28).
 *
 * <p>Arguments: a scratch directory, the share of 3 million tablets and 30,000 tables,
 * placement_group_size, and any of idle, reports, loads and failover. See
 * journal/master-background-work.md.
 */
final class MasterBenchmark {
  private record TableShape(int tableCount, int partitionCount, int bucketCount) {}

  private static final List<TableShape> TABLES =
      List.of(
          new TableShape(1_000, 20, 48),
          new TableShape(4_000, 18, 16),
          new TableShape(25_000, 9, 4));
  private static final int NODE_COUNT = 1_000;
  private static final int LOADED_TABLE_COUNT = 3_000;
  private static final Duration LOAD_INTERVAL = Duration.ofMinutes(1).dividedBy(20_000);
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Set<String> THREAD_NAMES = Set.of("master", "background", "replay");

  private final MetadataStateMachine stateMachine;
  private final SyntheticJournal journal;
  private final MeterRegistry registry = new SimpleMeterRegistry();
  private final Random random = new Random(1);
  private final String address = Settings.DEFAULTS.get(CoordinatorSettings.RPC_ADDRESS);
  private final SoleCoordinator coordinator;
  private final List<Table> loadedTables;
  private final StubTier tier;

  private MasterBenchmark(Path directory, double scale, int groupSize) throws IOException {
    stateMachine = new MetadataStateMachine(new RocksDbStore(directory));
    journal = new SyntheticJournal(stateMachine);
    coordinator = new SoleCoordinator(address, stateMachine, startExecutor("replay"));
    journal.setTabletCounters(true);
    journal.createNodesAndDatabase(NODE_COUNT);
    journal.useProductionTables();
    for (TableShape shape : TABLES) {
      for (int index = 0; index < shape.tableCount() * scale; index++) {
        journal.createTable(shape.partitionCount(), shape.bucketCount(), NODE_COUNT, groupSize);
      }
    }
    List<Table> tables = List.copyOf(stateMachine.getImage().catalog().tables().values());
    loadedTables = random.ints(LOADED_TABLE_COUNT, 0, tables.size()).mapToObj(tables::get).toList();
    tier = new StubTier(stateMachine::getImage, coordinator::deliverReport);
  }

  static void main(String[] arguments) throws IOException {
    MasterBenchmark benchmark =
        new MasterBenchmark(
            Path.of(arguments[0]),
            Double.parseDouble(arguments[1]),
            Integer.parseInt(arguments[2]));
    benchmark.startMaster();
    for (String phase : List.of(arguments).subList(3, arguments.length)) {
      switch (phase) {
        case "idle" -> benchmark.measureIdle();
        case "reports" -> benchmark.measureReports();
        case "loads" -> benchmark.measureLoads();
        case "failover" -> benchmark.measureFailover();
        default -> throw new IllegalArgumentException("Unknown phase=" + phase);
      }
    }
    System.exit(0);
  }

  private void startMaster() {
    double heapMegabytes = Cost.measureHeapMegabytes();
    Master.start(
        new MasterEnvironment(
            Settings.DEFAULTS.with(MasterSettings.ID_BLOCK_TIMEOUT, "1h"),
            new ThreadEventLoop("master"),
            startExecutor("background"),
            random,
            stateMachine,
            coordinator,
            tier,
            coordinator,
            coordinator,
            registry),
        () -> true);
    coordinator.beginNextTerm();
    waitForReports(NODE_COUNT);
    runLoads(Duration.ofSeconds(5));
    System.out.printf(
        "%d replicas in %d partitions; the master adds %.0f MB of heap%n",
        tier.countReplicas(),
        stateMachine.getImage().partitions().size(),
        Cost.measureHeapMegabytes() - heapMegabytes);
  }

  private void measureIdle() throws IOException {
    ActivityProfile profile = startProfile();
    LockSupport.parkNanos(Duration.ofSeconds(20).toNanos());
    var _ = profile.printActivities("Idle, without reports");
  }

  /** Counts the other background work of that time too. */
  private void measureReports() throws IOException {
    int expectedCount = tier.getAcceptedReportCount() + NODE_COUNT;
    ActivityProfile profile = startProfile();
    tier.sendReports(Duration.ofNanos(tier.countReplicas() * 500));
    waitForReports(expectedCount);
    Map<String, Long> cpuNanos = profile.printActivities("One report of each node");
    System.out.printf(
        "  At most %.2f µs of the background thread for each replica%n",
        cpuNanos.get("background") / 1e3 / tier.countReplicas());
  }

  /** It lasts as long as the interval between two digests. */
  private void measureLoads() throws IOException {
    ActivityProfile profile = startProfile();
    runLoads(Duration.ofSeconds(30));
    var _ = profile.printActivities("20,000 loads a minute, without reports");
  }

  private void measureFailover() {
    int expectedCount = tier.getAcceptedReportCount() + NODE_COUNT;
    long startNanos = System.nanoTime();
    CompletableFuture<Long> reportNanos =
        CompletableFuture.supplyAsync(
            () -> {
              waitUntil(() -> tier.getAcceptedReportCount() >= expectedCount);
              return System.nanoTime() - startNanos;
            });
    // These loads have waited for an election of half a second.
    List<CompletableFuture<Long>> loads = new ArrayList<>();
    coordinator.beginNextTerm();
    for (long count = Duration.ofMillis(500).dividedBy(LOAD_INTERVAL); count > 0; count--) {
      loads.add(startLoad());
    }
    loads.addAll(startLoadsUntil(reportNanos::isDone));
    System.out.printf(
        "Failover: the slowest load took %d ms, and all reports had arrived after %d ms%n",
        loads.stream().mapToLong(CompletableFuture::join).max().orElseThrow() / 1_000_000,
        reportNanos.join() / 1_000_000);
    waitForReports(expectedCount);
  }

  private void runLoads(Duration duration) {
    long endNanos = System.nanoTime() + duration.toNanos();
    startLoadsUntil(() -> System.nanoTime() > endNanos).forEach(CompletableFuture::join);
  }

  private List<CompletableFuture<Long>> startLoadsUntil(BooleanSupplier isFinished) {
    List<CompletableFuture<Long>> loads = new ArrayList<>();
    for (long dueNanos = System.nanoTime();
        !isFinished.getAsBoolean();
        dueNanos += LOAD_INTERVAL.toNanos()) {
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      loads.add(startLoad());
    }
    return loads;
  }

  /** Writes every bucket of a table's last partition, and returns the nanoseconds until visible. */
  private CompletableFuture<Long> startLoad() {
    MetadataImage image = stateMachine.getImage();
    Table table = loadedTables.get(random.nextInt(loadedTables.size()));
    Partition partition = image.getPartition(table.partitions().getEntries().getLast().id());
    List<Integer> buckets =
        IntStream.range(0, partition.layout().getBucketCount()).boxed().toList();
    Commit commit = journal.createCommit(partition, "label" + random.nextLong(), buckets);
    AwaitVisibleRequest request =
        AwaitVisibleRequest.newBuilder()
            .setTxnId(commit.getTxnId())
            .setTimeoutMillis(TIMEOUT.toMillis())
            .build();
    long startNanos = System.nanoTime();
    return callMaster(MasterMethods.PROPOSE, JournalRecord.newBuilder().setCommit(commit).build())
        .thenCompose(_ -> callMaster(MasterMethods.AWAIT_VISIBLE, request))
        .thenApply(
            status -> {
              checkState(status.getState() == TransactionState.VISIBLE, "Got status=%s", status);
              return System.nanoTime() - startNanos;
            });
  }

  private <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callMaster(
      RpcMethod<Q, R> method, Q request) {
    return coordinator
        .call(address, method, request, TIMEOUT)
        .exceptionallyComposeAsync(
            _ -> callMaster(method, request),
            CompletableFuture.delayedExecutor(10, TimeUnit.MILLISECONDS));
  }

  private void waitForReports(int reportCount) {
    waitUntil(() -> registry.timer("yardmaster.master.report").count() >= reportCount);
  }

  private static void waitUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
    }
  }

  private static ActivityProfile startProfile() {
    return new ActivityProfile(
        Thread.getAllStackTraces().keySet().stream()
            .filter(thread -> THREAD_NAMES.contains(thread.getName()))
            .toList());
  }

  private static Executor startExecutor(String threadName) {
    return Executors.newSingleThreadExecutor(Thread.ofPlatform().name(threadName).factory());
  }
}
