package io.yardmaster.benchmark.production.traffic;

import com.google.common.base.Ascii;
import io.yardmaster.benchmark.driver.TrafficResult;
import io.yardmaster.benchmark.production.data.Attributes;
import io.yardmaster.benchmark.production.data.Dataset;
import io.yardmaster.benchmark.production.data.Domains;
import io.yardmaster.benchmark.production.data.FactTable;
import io.yardmaster.benchmark.production.data.LoadFormat;
import io.yardmaster.benchmark.production.data.PlannedLoad;
import io.yardmaster.benchmark.production.data.TableKind;
import io.yardmaster.benchmark.production.query.QueryInstance;
import io.yardmaster.benchmark.production.query.TableQueries;
import io.yardmaster.benchmark.production.traffic.LoadStream.Arrivals;
import io.yardmaster.benchmark.workload.Table;
import io.yardmaster.benchmark.workload.Warehouse;
import io.yardmaster.benchmark.workload.Zipf;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * A warehouse with skewed tables, loads of every size, format and key model, and simple dashboards.
 */
public final class MixedWorkload implements Workload {
  /** The mean size of a large load, unless the settings scale all sizes. */
  public static final double MEAN_LOAD_BYTES = 1.5e6;

  private static final int BUSY_TABLE_COUNT = 40;
  private static final double TABLE_SKEW = 1.05;
  private static final double MIN_LOAD_BYTES = 0.3e6;
  private static final double MAX_BULK_BYTES = 5e6;
  private static final double MAX_TAIL_BYTES = 100e6;
  private static final double TAIL_SHARE = 0.003;

  /** The mean of a Pareto distribution with shape 1 between the two bounds above. */
  private static final double MEAN_TAIL_BYTES =
      Math.log(MAX_TAIL_BYTES / MAX_BULK_BYTES) / (1 / MAX_BULK_BYTES - 1 / MAX_TAIL_BYTES);

  private static final double SMALL_LOADS_PER_LARGE_LOAD = 0.5;
  private static final double GZIP_SHARE = 0.15;
  private static final int RECENT_DAY_COUNT = 7;
  private static final int UPSERT_DAY_COUNT = 3;

  /** Enough keys that updates find unlocked ones, also beside the loads of an open checkpoint. */
  private static final double PRELOAD_SECONDS = 8;

  /** The keys of a few large loads, which can arrive together also at a low rate. */
  private static final int SPARE_KEY_COUNT = 8000;

  private static final double MAX_AD_HOC_PER_SECOND = 30;
  private static final double AD_HOC_SHARE = 0.05;
  private static final double LOOK_UP_SHARE = 0.40;

  /** The size factors give the wide tables half of the bytes. */
  private enum WriteKind {
    APPEND(TableKind.EVENTS, 0.45, 5 / 6.0, 0),
    UPSERT(TableKind.SHIPMENTS, 0.20, 2, 0.8),
    PARTIAL_UPDATE(TableKind.SHIPMENTS, 0.20, 0.5, 0.8),
    AGGREGATION(TableKind.TOTALS, 0.15, 5 / 6.0, 0.5);

    private final TableKind tableKind;
    private final double loadShare;
    private final double sizeFactor;
    private final double existingShare;

    WriteKind(TableKind tableKind, double loadShare, double sizeFactor, double existingShare) {
      this.tableKind = tableKind;
      this.loadShare = loadShare;
      this.sizeFactor = sizeFactor;
      this.existingShare = existingShare;
    }
  }

  /** {@code loadsPerSecond} and {@code bytesPerSecond} are those of the large loads. */
  public record Settings(
      Warehouse warehouse,
      double loadsPerSecond,
      double bytesPerSecond,
      double twoPhaseShare,
      double queriesPerSecond,
      double uncachedQueriesPerSecond) {}

  private final Settings settings;
  private final BodyEncoders encoders;
  private final List<Dataset> datasets = new ArrayList<>();
  private final Map<Dataset, Double> byteRates = new LinkedHashMap<>();
  private final Zipf allTables;
  private final Zipf busyTables;
  private final double sizeScale;

  public MixedWorkload(Settings settings, Domains domains, BodyEncoders encoders, long seed) {
    this.settings = settings;
    this.encoders = encoders;
    List<Table> sizes = settings.warehouse().getTables();
    int busyCount = Math.min(BUSY_TABLE_COUNT, sizes.size());
    allTables = new Zipf(sizes.size(), TABLE_SKEW);
    busyTables = new Zipf(busyCount, TABLE_SKEW);
    sizeScale = settings.bytesPerSecond() / settings.loadsPerSecond() / MEAN_LOAD_BYTES;
    Attributes attributes = new Attributes(domains.getClock(), /* isPlain= */ false);
    RandomGenerator random = new SplittableRandom(seed);
    Map<TableKind, Double> deficits = new EnumMap<>(TableKind.class);
    Arrays.stream(WriteKind.values())
        .forEach(kind -> deficits.merge(kind.tableKind, kind.loadShare, Double::sum));
    for (int rank = 0; rank < sizes.size(); rank++) {
      // Each table gets the kind that is furthest below its share of the loads.
      TableKind kind = Collections.max(deficits.entrySet(), Map.Entry.comparingByValue()).getKey();
      deficits.merge(
          kind, -(rank < busyCount ? busyTables : allTables).getProbability(rank), Double::sum);
      FactTable table =
          new FactTable(
              Ascii.toLowerCase(kind.name()) + "_" + (rank + 1),
              kind,
              kind == TableKind.SHIPMENTS ? random.nextInt(100, 201) : random.nextInt(20, 31),
              attributes,
              sizes.get(rank).partitionCount(),
              sizes.get(rank).bucketCount());
      datasets.add(new Dataset(List.of(table), domains, seed, 0));
      double loadShare = rank < busyCount ? busyTables.getProbability(rank) : 0;
      byteRates.put(
          datasets.getLast(),
          settings.bytesPerSecond() * (loadShare + 0.01 * allTables.getProbability(rank)));
    }
  }

  @Override
  public Map<Dataset, Double> getBytesPerSecondByDataset() {
    return byteRates;
  }

  @Override
  public List<PlannedLoad> planPreload(Dataset dataset) {
    FactTable table = dataset.getTables().getFirst();
    double seconds = table.kind() == TableKind.SHIPMENTS ? PRELOAD_SECONDS : PRELOAD_SECONDS / 3;
    double rowCount =
        seconds
            * byteRates.getOrDefault(dataset, 0.0)
            / encoders.getEncoder(dataset, table, false, LoadFormat.CSV).getBytesPerRow();
    if (table.kind() == TableKind.SHIPMENTS && datasets.indexOf(dataset) < BUSY_TABLE_COUNT) {
      rowCount += sizeScale * SPARE_KEY_COUNT;
    }
    int dayCount = Math.min(RECENT_DAY_COUNT, table.partitionCount());
    List<PlannedLoad> loads = new ArrayList<>();
    for (int age = 0; age < dayCount; age++) {
      double dayShare =
          table.kind() == TableKind.SHIPMENTS ? 1.0 / dayCount : age == 0 ? 0.7 : 0.05;
      loads.addAll(
          Workload.planHistory(
              dataset, table, age, (int) (rowCount * dayShare) + 10 * table.bucketCount(), 0));
    }
    return loads;
  }

  @Override
  public List<LoadStream> listLoadStreams() {
    double twoPhaseShare = settings.twoPhaseShare();
    double rate = settings.loadsPerSecond() * (1 + SMALL_LOADS_PER_LARGE_LOAD);
    return List.of(
        new LoadStream(
            Arrivals.POISSON,
            rate * (1 - twoPhaseShare),
            MAX_TAIL_BYTES * sizeScale,
            this::drawLoad),
        new LoadStream(
            Arrivals.CHECKPOINTS,
            rate * twoPhaseShare,
            MAX_TAIL_BYTES * sizeScale,
            this::drawLoad));
  }

  @Override
  public List<QueryStream> listQueryStreams() {
    double rate = settings.queriesPerSecond();
    double adHocRate = Math.min(MAX_AD_HOC_PER_SECOND, AD_HOC_SHARE * rate);
    double lookUpRate = (rate - adHocRate) * LOOK_UP_SHARE / (1 - AD_HOC_SHARE);
    return List.of(
        new QueryStream(
            TrafficResult.PANELS, false, rate - adHocRate - lookUpRate, 7, this::drawDashboard),
        QueryStream.ofTemplates(
            "point_queries",
            false,
            lookUpRate,
            List.of(TableQueries.LOOK_UP),
            this::drawDataset,
            false),
        QueryStream.ofTemplates(
            "ad_hoc_queries",
            false,
            adHocRate,
            List.of(TableQueries.AD_HOC),
            this::drawDataset,
            true),
        QueryStream.ofTemplates(
            "uncached_queries",
            true,
            settings.uncachedQueriesPerSecond(),
            List.of(TableQueries.UNCACHED),
            _ -> datasets.getFirst(),
            false));
  }

  private Dataset drawDataset(RandomGenerator random) {
    return datasets.get(allTables.drawRank(random));
  }

  private List<QueryInstance> drawDashboard(int second, RandomGenerator random) {
    Dataset dataset = drawDataset(random);
    return random
        .ints(random.nextInt(4, 11), 0, TableQueries.PANELS.size())
        .mapToObj(
            index ->
                QueryInstance.drawQuery(
                    TableQueries.PANELS.get(index), dataset, second, false, random))
        .toList();
  }

  private LoadSpec drawLoad(RandomGenerator random) {
    boolean isSmall = random.nextDouble(1 + SMALL_LOADS_PER_LARGE_LOAD) >= 1;
    Dataset dataset = datasets.get((isSmall ? allTables : busyTables).drawRank(random));
    FactTable table = dataset.getTables().getFirst();
    WriteKind kind =
        switch (table.kind()) {
          case SHIPMENTS -> random.nextBoolean() ? WriteKind.UPSERT : WriteKind.PARTIAL_UPDATE;
          case TOTALS -> WriteKind.AGGREGATION;
          default -> WriteKind.APPEND;
        };
    double byteCount =
        isSmall ? random.nextDouble(2000, 8000) : sizeScale * drawLargeByteCount(kind, random);
    LoadFormat format =
        random.nextBoolean()
            ? LoadFormat.CSV
            : random.nextInt(5) == 0 ? LoadFormat.JSON_ARRAY : LoadFormat.JSON_LINES;
    boolean isPartial = kind == WriteKind.PARTIAL_UPDATE;
    int rowCount =
        (int)
            Math.max(
                1,
                Math.round(
                    byteCount
                        / encoders.getEncoder(dataset, table, isPartial, format).getBytesPerRow()));
    // The driver could not compress a load of the tail in time.
    boolean isCompressed =
        random.nextDouble() < GZIP_SHARE && byteCount <= MAX_BULK_BYTES * sizeScale;
    return new LoadSpec(
        dataset,
        table,
        isPartial,
        drawAges(table, random),
        rowCount,
        kind.existingShare,
        format,
        isCompressed);
  }

  private static double drawLargeByteCount(WriteKind kind, RandomGenerator random) {
    if (random.nextDouble() < TAIL_SHARE) {
      return 1 / random.nextDouble(1 / MAX_TAIL_BYTES, 1 / MAX_BULK_BYTES);
    }
    // The mean of u^k, for a uniform u, is 1 / (k + 1).
    double mean =
        (kind.sizeFactor * MEAN_LOAD_BYTES - TAIL_SHARE * MEAN_TAIL_BYTES) / (1 - TAIL_SHARE);
    double range = MAX_BULK_BYTES - MIN_LOAD_BYTES;
    return MIN_LOAD_BYTES
        + range * Math.pow(random.nextDouble(), range / (mean - MIN_LOAD_BYTES) - 1);
  }

  private static List<Integer> drawAges(FactTable table, RandomGenerator random) {
    if (table.kind() == TableKind.SHIPMENTS) {
      int dayCount = Math.min(RECENT_DAY_COUNT, table.partitionCount());
      return random
          .ints(0, dayCount)
          .distinct()
          .limit(Math.min(UPSERT_DAY_COUNT, dayCount))
          .boxed()
          .toList();
    }
    int percentile = random.nextInt(100);
    int age = percentile < 95 ? 0 : percentile < 99 ? 1 : random.nextInt(2, 31);
    return List.of(Math.min(age, table.partitionCount() - 1));
  }
}
