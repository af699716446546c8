package io.yardmaster.admission;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.MeterRegistry;
import io.yardmaster.common.EventLoop;
import io.yardmaster.common.Setting;
import io.yardmaster.common.Settings;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The budgets and queues of one coordinator. Thread-safe, and never blocks.
 *
 * <p>Work that can wait takes a {@link Permit} from the queue of its {@link ResourceGroup}. Memory
 * that grows while the work runs is a {@link Reservation} in a {@link MemoryShare}, and is granted
 * or rejected at once, because requests that waited with their memory could deadlock.
 */
public final class Admission {
  /** Each user can hold this fraction of {@link ResourceGroup#EXPRESSION_MEMORY} at any time. */
  private static final int GUARANTEED_EXPRESSION_MEMORY_DIVISOR = 8;

  /** A small scan keeps a core busy, while a seek mostly waits for the network. */
  private static final int POINT_PERMITS_PER_SMALL_PERMIT = 4;

  private static final Duration MEMORY_QUEUE_TIMEOUT = Duration.ofSeconds(30);

  /**
   * A running scan has one waiting fragment, which starts without a permit at the timeout. The
   * guarantee keeps a user's short scans from waiting for another user's long ones.
   */
  private static final AdmissionQueue.Limits PACED_FRAGMENT_LIMITS =
      new AdmissionQueue.Limits(
          Integer.MAX_VALUE,
          "",
          /* maxDelay= */ Duration.ofDays(1),
          /* timeout= */ Duration.ofMinutes(1),
          /* guaranteedAmount= */ 1);

  /** A connection holds up to 32 KiB of headers on the heap, and 128 KiB of its body outside it. */
  private static final long HEAP_BYTES_PER_HTTP_CONNECTION = 256 << 10;

  private final long heapBytes;
  private final EventLoop clock;
  private final MeterRegistry registry;
  private final Map<MemoryShare, Budget> memory;
  private final FairShare<String> readers = new FairShare<>("user", /* multipleOfFreeAmount= */ 1);
  private final FairShare<String> statementUsers =
      new FairShare<>("user", /* multipleOfFreeAmount= */ 15);
  private final FairShare<Integer> statementConnections =
      new FairShare<>("connectionId", /* multipleOfFreeAmount= */ 3);
  private final SpillSpace spillSpace;
  private final NodeQueues pointQueues;
  private final NodeQueues smallQueues;
  private final CpuRateLimiter cpuRateLimiter;
  private final ScanConcurrencyLimiter scanConcurrencyLimiter;
  private final WorkerThreads workerThreads;
  private final Map<ResourceGroup, AdmissionQueue> queues = new EnumMap<>(ResourceGroup.class);

  /** Divides the heap of this process. {@code clock} runs only timers. */
  public Admission(Settings settings, MeterRegistry registry, EventLoop clock) {
    this(settings, registry, clock, Runtime.getRuntime().maxMemory());
  }

  public Admission(Settings settings, MeterRegistry registry, EventLoop clock, long heapBytes) {
    this.heapBytes = heapBytes;
    this.clock = clock;
    this.registry = registry;
    this.memory = MemoryTree.createBudgets(settings, heapBytes, registry);
    this.spillSpace = new SpillSpace(settings, registry);
    this.workerThreads = new WorkerThreads(settings.get(AdmissionSettings.WORKER_THREAD_COUNT));
    for (ResourceGroup group : ResourceGroup.values()) {
      queues.put(
          group,
          new AdmissionQueue(createBudget(group, settings), followLimits(group, settings), clock));
    }
    int concurrency = settings.get(AdmissionSettings.SMALL_CONCURRENCY);
    Supplier<AdmissionQueue.Limits> nodeLimits =
        followLimits(ResourceGroup.MEDIUM_QUERIES, settings);
    this.pointQueues = new NodeQueues("point_queries", concurrency, nodeLimits, clock, registry);
    this.smallQueues =
        new NodeQueues(
            "small_queries",
            Math.ceilDiv(concurrency, POINT_PERMITS_PER_SMALL_PERMIT),
            nodeLimits,
            clock,
            registry);
    this.cpuRateLimiter =
        new CpuRateLimiter(Runtime.getRuntime().availableProcessors(), clock.nanoTime(), registry);
    this.scanConcurrencyLimiter =
        new ScanConcurrencyLimiter(
            getQueue(ResourceGroup.PACED_FRAGMENTS),
            smallQueues,
            settings.get(AdmissionSettings.TARGET_PUBLISH_LATENCY),
            clock);
    settings.getOverrides().addListener(() -> clock.execute(() -> applyLiveSettings(settings)));
  }

  public Budget getMemory(MemoryShare share) {
    return requireNonNull(memory.get(share));
  }

  /** Returns an empty reservation in {@link MemoryShare#UNREAD_RESULTS}. */
  public Reservation createUnreadResultReservation(String user) {
    return new Reservation(getMemory(MemoryShare.UNREAD_RESULTS), readers.getOwner(user));
  }

  /** Returns an empty reservation in {@link MemoryShare#SESSION_STATE}. */
  public Reservation createPreparedStatementReservation(String user, int connectionId) {
    return new Reservation(
        getMemory(MemoryShare.SESSION_STATE),
        statementConnections.getOwner(connectionId),
        statementUsers.getOwner(user));
  }

  public SpillSpace getSpillSpace() {
    return spillSpace;
  }

  public WorkerThreads getWorkerThreads() {
    return workerThreads;
  }

  public AdmissionQueue getQueue(ResourceGroup group) {
    return requireNonNull(queues.get(group));
  }

  /** Returns the queues of fragments that read few rows, such as seeks. */
  public NodeQueues getPointQueues() {
    return pointQueues;
  }

  /** Returns the queues of the fragments of small scans, such as those of dashboards. */
  public NodeQueues getSmallQueues() {
    return smallQueues;
  }

  /** Creates queues in which fragments wait for as long as large queries do. */
  public NodeQueues createNodeQueues(
      String name, long limitPerNode, Settings settings, MeterRegistry registry) {
    return new NodeQueues(
        name, limitPerNode, followLimits(ResourceGroup.LARGE_QUERIES, settings), clock, registry);
  }

  public ScanConcurrencyLimiter getScanConcurrencyLimiter() {
    return scanConcurrencyLimiter;
  }

  /** Returns the part of the heap that no request can take. */
  public long getSystemMemoryBytes() {
    return heapBytes * (100 - MemoryTree.REQUEST_PERCENT) / 100;
  }

  /** Call once: the limiter registers its metrics. */
  public ConnectionLimiter createMysqlConnectionLimiter(int maxCount) {
    return createConnectionLimiter("mysql_connections", maxCount);
  }

  /** Like {@link #createMysqlConnectionLimiter}, but a small heap lowers {@code maxCount}. */
  public ConnectionLimiter createHttpConnectionLimiter(int maxCount) {
    return createConnectionLimiter(
        "http_connections", Math.clamp(heapBytes / HEAP_BYTES_PER_HTTP_CONNECTION, 1, maxCount));
  }

  public EventLoop getClock() {
    return clock;
  }

  CpuRateLimiter getCpuRateLimiter() {
    return cpuRateLimiter;
  }

  /** Runs on the clock's thread. Running work keeps its permits. */
  private void applyLiveSettings(Settings settings) {
    int concurrency = settings.get(AdmissionSettings.SMALL_CONCURRENCY);
    getQueue(ResourceGroup.MEDIUM_QUERIES).setLimit(concurrency);
    getQueue(ResourceGroup.LARGE_QUERIES)
        .setLimit(settings.get(AdmissionSettings.LARGE_CONCURRENCY));
    getQueue(ResourceGroup.EXPORTS).setLimit(settings.get(AdmissionSettings.EXPORT_CONCURRENCY));
    pointQueues.setLimitPerNode(concurrency);
    scanConcurrencyLimiter.setMaxLimitPerNode(
        Math.ceilDiv(concurrency, POINT_PERMITS_PER_SMALL_PERMIT));
  }

  private ConnectionLimiter createConnectionLimiter(String name, int maxCount) {
    return new ConnectionLimiter(new Budget(name, "maxCount", maxCount, registry));
  }

  private Budget createBudget(ResourceGroup group, Settings settings) {
    String name = Budget.formatName(group);
    Function<Setting<Integer>, Budget> fromSetting =
        setting -> new Budget(name, setting.name(), settings.get(setting), registry);
    return switch (group) {
      case CPU_INTENSIVE_QUERIES ->
          // The other carriers stay free even while these queries are in steps that cannot yield.
          new Budget(
              name,
              "concurrency",
              Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2),
              registry);
      case OWNED_QUERIES -> new Budget(name, "concurrency", OwnedQueryLimiter.MAX_LIMIT, registry);
      case MEDIUM_QUERIES -> fromSetting.apply(AdmissionSettings.SMALL_CONCURRENCY);
      case LARGE_QUERIES -> fromSetting.apply(AdmissionSettings.LARGE_CONCURRENCY);
      case EXPORTS -> fromSetting.apply(AdmissionSettings.EXPORT_CONCURRENCY);
      case CACHE_BUILDS -> fromSetting.apply(AdmissionSettings.CACHE_BUILD_CONCURRENCY);
      case MEMORY_INTENSIVE_QUERIES, ISOLATED_CALLS -> new Budget(name, "concurrency", 1, registry);
      case PACED_FRAGMENTS -> new Budget(name, "concurrency", Long.MAX_VALUE, registry);
      case EXPRESSION_MEMORY ->
          new Budget(
              name,
              "limitBytes",
              settings.get(AdmissionSettings.MAX_EXPRESSION_MEMORY_BYTES),
              registry);
      case STATEMENT_TEXT -> getMemory(MemoryShare.STATEMENT_TEXT);
      case PARSE_TREES -> getMemory(MemoryShare.PARSE_TREES);
      case RETAINED_PARSE_TREES -> getMemory(MemoryShare.RETAINED_PARSE_TREES);
    };
  }

  /** The result is cheap to call, and follows the live settings. */
  private static Supplier<AdmissionQueue.Limits> followLimits(
      ResourceGroup group, Settings settings) {
    return settings.getOverrides().deriveValue(() -> readLimits(group, settings));
  }

  private static AdmissionQueue.Limits readLimits(ResourceGroup group, Settings settings) {
    int maxLength = settings.get(AdmissionSettings.MAX_QUEUE_LENGTH);
    return switch (group) {
      case MEDIUM_QUERIES ->
          new AdmissionQueue.Limits(
              maxLength,
              "query_small_",
              settings.get(AdmissionSettings.SMALL_MAX_QUEUE_DELAY),
              settings.get(AdmissionSettings.SMALL_QUEUE_TIMEOUT));
      case OWNED_QUERIES,
          CPU_INTENSIVE_QUERIES,
          LARGE_QUERIES,
          EXPORTS,
          CACHE_BUILDS,
          MEMORY_INTENSIVE_QUERIES,
          EXPRESSION_MEMORY,
          ISOLATED_CALLS ->
          new AdmissionQueue.Limits(
              maxLength,
              "query_large_",
              settings.get(AdmissionSettings.LARGE_MAX_QUEUE_DELAY),
              settings.get(AdmissionSettings.LARGE_QUEUE_TIMEOUT),
              // The nodes hold a plan for as long as its client takes to read.
              group == ResourceGroup.EXPRESSION_MEMORY
                  ? settings.get(AdmissionSettings.MAX_EXPRESSION_MEMORY_BYTES)
                      / GUARANTEED_EXPRESSION_MEMORY_DIVISOR
                  : 0);
      case PACED_FRAGMENTS -> PACED_FRAGMENT_LIMITS;
      case STATEMENT_TEXT, PARSE_TREES, RETAINED_PARSE_TREES ->
          new AdmissionQueue.Limits(maxLength, "", MEMORY_QUEUE_TIMEOUT, MEMORY_QUEUE_TIMEOUT);
    };
  }
}
