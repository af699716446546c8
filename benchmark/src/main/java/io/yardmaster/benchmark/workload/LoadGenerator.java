package io.yardmaster.benchmark.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.yardmaster.testing.history.Row;
import io.yardmaster.testing.history.RowChanges;
import io.yardmaster.testing.history.RowList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates loads. Thread-safe; each thread brings its own random generator. */
public final class LoadGenerator {
  private static final int PRELOAD_TABLETS_PER_LOAD = 400;
  private static final int UPDATED_PARTITION_COUNT = 3;
  private static final int RECENT_DAY_COUNT = 7;
  private static final int LATE_DAY_COUNT = 31;

  /**
   * Three times the customer's rate. Above it loads shrink, so the rows per second stay the same.
   */
  private static final double MAX_FULL_SIZE_LOADS_PER_MINUTE = 12_000;

  private static final int MIN_ROW_COUNT = 12;

  private final Map<Table, List<PartitionContents>> partitions = new HashMap<>();
  private final AtomicLong labelCount = new AtomicLong();

  public LoadGenerator(Warehouse warehouse) {
    for (Table table : warehouse.getTables()) {
      partitions.put(
          table,
          IntStream.range(0, table.partitionCount())
              .mapToObj(age -> new PartitionContents(table.keyModel(), age))
              .toList());
    }
  }

  /** Returns generators of the few large loads that fill every partition of {@code table}. */
  public List<Function<RandomGenerator, Load>> planPreload(Table table, double rowsPerTablet) {
    int rowsPerPartition = (int) Math.ceil(rowsPerTablet * table.bucketCount());
    return IntStream.range(0, table.partitionCount())
        .boxed()
        .gather(Gatherers.windowFixed(Math.max(1, PRELOAD_TABLETS_PER_LOAD / table.bucketCount())))
        .<Function<RandomGenerator, Load>>map(
            ages ->
                random ->
                    createLoad(
                        random, table, ages, ages.size() * rowsPerPartition, 0, BodyFormat.CSV))
        .toList();
  }

  public static int drawRowCount(RandomGenerator random, double loadsPerMinute) {
    int fullRowCount = random.nextInt(1000) == 0 ? 10_000 : random.nextInt(20, 101);
    double scale = Math.min(1, MAX_FULL_SIZE_LOADS_PER_MINUTE / loadsPerMinute);
    return (int) Math.max(MIN_ROW_COUNT, Math.round(fullRowCount * scale));
  }

  public Load generateLoad(RandomGenerator random, Table table, int rowCount) {
    return generateLoad(random, table, rowCount, /* sql= */ false);
  }

  /** With {@code sql} the body is for INSERT; otherwise it is CSV or JSON. */
  public Load generateLoad(RandomGenerator random, Table table, int rowCount, boolean sql) {
    List<Integer> ages =
        table.keyModel() == KeyModel.UNIQUE
            ? drawUpdatedAges(random, table)
            : List.of(drawEventAge(random) % table.partitionCount());
    BodyFormat format = random.nextBoolean() ? BodyFormat.CSV : BodyFormat.JSON;
    return createLoad(
        random, table, ages, rowCount, table.keyModel().updateShare, sql ? BodyFormat.SQL : format);
  }

  /** Returns a CSV load of new rows for every partition of {@code table}. */
  public Load generateBackfill(RandomGenerator random, Table table, int rowsPerPartition) {
    List<Integer> ages = IntStream.range(0, table.partitionCount()).boxed().toList();
    return createLoad(random, table, ages, ages.size() * rowsPerPartition, 0, BodyFormat.CSV);
  }

  /** Lets later loads update the rows of {@code load}. */
  public void markAcknowledged(Load load) {
    RowList rows = load.changes().added();
    for (int index = 0; index < rows.size(); index++) {
      Row row = rows.get(index);
      getPartition(load.table(), row.age()).unlockShipment(row.shipment());
    }
  }

  int getShipmentCount(Table table, int age) {
    return getPartition(table, age).getShipmentCount();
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
    for (int index = 0; index < rowCount; index++) {
      PartitionContents partition = getPartition(table, ages.get(index % ages.size()));
      format.appendRow(
          body, partition.generateRow(random, updateShare, changes), table.extraColumns());
    }
    return new Load(
        table,
        "load-" + labelCount.incrementAndGet(),
        format,
        body.toString().getBytes(UTF_8),
        changes);
  }

  private PartitionContents getPartition(Table table, int age) {
    return requireNonNull(partitions.get(table)).get(age);
  }

  /** 95% of events are from today, 4% from yesterday, and 1% up to 30 days old. */
  private static int drawEventAge(RandomGenerator random) {
    int percentile = random.nextInt(100);
    if (percentile < 95) {
      return 0;
    }
    return percentile < 99 ? 1 : random.nextInt(2, LATE_DAY_COUNT);
  }

  private static List<Integer> drawUpdatedAges(RandomGenerator random, Table table) {
    int dayCount = Math.min(RECENT_DAY_COUNT, table.partitionCount());
    return Stream.generate(() -> random.nextInt(dayCount))
        .distinct()
        .limit(Math.min(UPDATED_PARTITION_COUNT, dayCount))
        .toList();
  }
}
