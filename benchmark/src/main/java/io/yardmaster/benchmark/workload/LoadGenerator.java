package io.yardmaster.benchmark.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import io.yardmaster.testing.history.Row;
import io.yardmaster.testing.history.RowChanges;
import io.yardmaster.testing.history.RowList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates loads. Thread-safe; each thread brings its own random generator. */
public final class LoadGenerator {
  private static final int PRELOAD_TABLETS_PER_LOAD = 400;
  private static final int PRELOAD_ROWS_PER_LOAD = 400_000;
  private static final int RECENT_DAY_COUNT = 7;
  private static final int LATE_DAY_COUNT = 31;

  private final Warehouse warehouse;
  private final IntSupplier elapsedSeconds;
  private final Map<Table, List<PartitionContents>> partitions = new ConcurrentHashMap<>();
  private final AtomicLong labelCount = new AtomicLong();

  public LoadGenerator(Warehouse warehouse) {
    this(warehouse, () -> 0);
  }

  /** With large data, today's event times are {@code elapsedSeconds} after its start time. */
  public LoadGenerator(Warehouse warehouse, IntSupplier elapsedSeconds) {
    this.warehouse = warehouse;
    this.elapsedSeconds = elapsedSeconds;
  }

  /** Returns generators of the large loads that fill all tables. They may run concurrently. */
  public List<Function<RandomGenerator, Load>> planPreload(double rowsPerTablet) {
    List<Function<RandomGenerator, Load>> plan = new ArrayList<>();
    warehouse.findLargeData().ifPresent(data -> plan.addAll(planLargeData(data)));
    for (Table table : warehouse.getTables()) {
      int rowsPerPartition = (int) Math.ceil(rowsPerTablet * table.bucketCount());
      IntStream.range(0, table.partitionCount())
          .boxed()
          .gather(
              Gatherers.windowFixed(Math.max(1, PRELOAD_TABLETS_PER_LOAD / table.bucketCount())))
          .forEach(
              ages ->
                  plan.add(
                      random ->
                          createLoad(
                              random,
                              table,
                              ages,
                              ages.size() * rowsPerPartition,
                              0,
                              BodyFormat.CSV)));
    }
    return plan;
  }

  public Load generateLoad(RandomGenerator random, Table table, int rowCount) {
    return generateLoad(random, table, rowCount, LoadShape.CUSTOMER.partitions(), /* sql= */ false);
  }

  /** With {@code sql} the body is for INSERT; otherwise it is CSV or JSON. */
  public Load generateLoad(
      RandomGenerator random,
      Table table,
      int rowCount,
      LoadShape.PartitionCounts partitionCounts,
      boolean sql) {
    List<Integer> dayCounts =
        table.keyModel() == KeyModel.UNIQUE
            ? drawUpdatedAges(random, table, partitionCounts.upsert())
            : Stream.iterate(drawEventAge(random), age -> age + 1)
                .limit(partitionCounts.other())
                .map(age -> age % table.partitionCount())
                .toList();
    EventTime now = getEventTime();
    List<Integer> ages = dayCounts.stream().map(count -> now.getAgeBefore(count, table)).toList();
    BodyFormat format = random.nextBoolean() ? BodyFormat.CSV : BodyFormat.JSON;
    return createLoad(
        random, table, ages, rowCount, table.keyModel().updateShare, sql ? BodyFormat.SQL : format);
  }

  public Load generateLoadOfToday(RandomGenerator random, Table table, int rowCount) {
    return createLoad(
        random,
        table,
        List.of(getEventTime().age()),
        rowCount,
        table.keyModel().updateShare,
        BodyFormat.CSV);
  }

  /** Returns a CSV load of new rows for every partition of {@code table}. */
  public Load generateBackfill(RandomGenerator random, Table table, int rowsPerPartition) {
    List<Integer> ages = IntStream.range(0, table.partitionCount()).boxed().toList();
    return createLoad(random, table, ages, ages.size() * rowsPerPartition, 0, BodyFormat.CSV);
  }

  /** Lets later loads update the rows of {@code load}. */
  public void markAcknowledged(Load load) {
    if (load.table().keyModel() == KeyModel.DUPLICATE) {
      return;
    }
    RowList rows = load.changes().added();
    for (int index = 0; index < rows.size(); index++) {
      Row row = rows.get(index);
      getPartition(load.table(), row.age()).unlockShipment(row.shipment());
    }
  }

  int getShipmentCount(Table table, int age) {
    return getPartition(table, age).getShipmentCount();
  }

  EventTime getEventTime() {
    return warehouse
        .findLargeData()
        .map(data -> data.getEventTime(elapsedSeconds.getAsInt()))
        .orElse(EventTime.SMALL_DATA);
  }

  /**
   * Starts with the largest partitions, so that the stale rowsets of their compactions expire
   * before the disk is fullest.
   */
  private Collection<Function<RandomGenerator, Load>> planLargeData(LargeData data) {
    ListMultimap<Integer, Function<RandomGenerator, Load>> loadsByProgress =
        MultimapBuilder.treeKeys().arrayListValues().build();
    double[] shares = warehouse.computeGrowthShares();
    for (int rank = 0; rank < shares.length; rank++) {
      Table table = warehouse.getTables().get(rank);
      int endAge = Math.min(data.startAge() + RECENT_DAY_COUNT, table.partitionCount());
      for (int age = data.startAge(); age < endAge; age++) {
        double rowCount =
            shares[rank]
                * (age == data.startAge() ? data.todayRowCount() : data.recentDayRowCount());
        List<Function<RandomGenerator, Load>> loads =
            planPartition(table, age, (int) rowCount, data);
        for (int index = 0; index < loads.size(); index++) {
          loadsByProgress.put(index - loads.size(), loads.get(index));
        }
      }
    }
    return loadsByProgress.values();
  }

  /** The event times of today's shipments ascend evenly to the start time. */
  private List<Function<RandomGenerator, Load>> planPartition(
      Table table, int age, int rowCount, LargeData data) {
    long endSecond = data.startTime().toSecondOfDay();
    PartitionContents partition = getPartition(table, age);
    int firstShipment = partition.reserveShipments(rowCount);
    int endShipment = firstShipment + rowCount;
    IntFunction<OptionalInt> seconds =
        shipment ->
            age == data.startAge()
                ? OptionalInt.of((int) (endSecond * shipment / endShipment))
                : OptionalInt.empty();
    return IntStream.iterate(
            firstShipment, start -> start < endShipment, start -> start + PRELOAD_ROWS_PER_LOAD)
        .<Function<RandomGenerator, Load>>mapToObj(
            start -> {
              int count = Math.min(PRELOAD_ROWS_PER_LOAD, endShipment - start);
              return random ->
                  formatNewRows(
                      table, partition.generateReservedRows(random, start, count, seconds));
            })
        .toList();
  }

  private Load formatNewRows(Table table, RowList rows) {
    StringBuilder body = new StringBuilder();
    rows.stream().forEach(row -> BodyFormat.CSV.appendRow(body, row, table.extraColumns()));
    return labelLoad(table, BodyFormat.CSV, body, new RowChanges(rows, new RowList()));
  }

  private Load createLoad(
      RandomGenerator random,
      Table table,
      List<Integer> ages,
      int rowCount,
      double updateShare,
      BodyFormat format) {
    RowChanges changes = new RowChanges();
    StringBuilder body = new StringBuilder();
    EventTime now = getEventTime();
    for (int index = 0; index < rowCount; index++) {
      int age = ages.get(index % ages.size());
      OptionalInt second = age == now.age() ? now.second() : OptionalInt.empty();
      Row row = getPartition(table, age).generateRow(random, updateShare, second, changes);
      format.appendRow(body, row, table.extraColumns());
    }
    return labelLoad(table, format, body, changes);
  }

  private Load labelLoad(Table table, BodyFormat format, StringBuilder body, RowChanges changes) {
    return new Load(
        table,
        "load-" + labelCount.incrementAndGet(),
        format,
        body.toString().getBytes(UTF_8),
        changes);
  }

  private PartitionContents getPartition(Table table, int age) {
    return partitions.computeIfAbsent(table, this::createPartitions).get(age);
  }

  private List<PartitionContents> createPartitions(Table table) {
    boolean hasLargeData = warehouse.findLargeData().isPresent();
    return IntStream.range(0, table.partitionCount())
        .mapToObj(age -> new PartitionContents(table.keyModel(), age, hasLargeData))
        .toList();
  }

  /** 95% of events are from today, 4% from yesterday, and 1% up to 30 days old. */
  private static int drawEventAge(RandomGenerator random) {
    int percentile = random.nextInt(100);
    if (percentile < 95) {
      return 0;
    }
    return percentile < 99 ? 1 : random.nextInt(2, LATE_DAY_COUNT);
  }

  private static List<Integer> drawUpdatedAges(
      RandomGenerator random, Table table, int partitionCount) {
    int dayCount = Math.min(RECENT_DAY_COUNT, table.partitionCount());
    return Stream.generate(() -> random.nextInt(dayCount))
        .distinct()
        .limit(Math.min(partitionCount, dayCount))
        .toList();
  }
}
