package io.yardmaster.benchmark.workload;

import com.google.errorprone.annotations.Immutable;
import io.yardmaster.testing.history.Dimension;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The fact tables, hottest first, and the dimension table {@code hubs}. Immutable. */
public final class Warehouse {
  private static final double TABLE_SKEW = 1.05;

  /** Below this share of the customer's tables, partitions are removed instead of tables. */
  private static final double MIN_TABLE_SCALE = 0.09;

  /** The bucket counts of the three table sizes. */
  @Immutable
  public record BucketCounts(int large, int medium, int small) {}

  private record SizeClass(int tableCount, int partitionCount, int bucketCount) {}

  private final List<Table> tables;
  private final Zipf popularity;
  private final Optional<LargeData> largeData;

  public Warehouse(List<Table> tables) {
    this(tables, Optional.empty());
  }

  private Warehouse(List<Table> tables, Optional<LargeData> largeData) {
    this.largeData = largeData;
    this.tables = List.copyOf(tables);
    this.popularity = new Zipf(tables.size(), TABLE_SKEW);
  }

  /**
   * Scales the customer's 300 tables to about {@code tabletCount} tablets: down by removing tables,
   * and up by adding partitions. The small tables absorb the rounding.
   */
  public static Warehouse createScaled(int tabletCount, BucketCounts buckets) {
    List<SizeClass> classes = listCustomerClasses(buckets);
    double scale = (double) tabletCount / countTablets(classes);
    double tableScale = Math.clamp(scale, MIN_TABLE_SCALE, 1);
    List<SizeClass> sizes = new ArrayList<>();
    int remainingTablets = tabletCount;
    for (SizeClass size : classes) {
      int partitionCount = roundToPositive(size.partitionCount() * scale / tableScale);
      int tabletsPerTable = partitionCount * size.bucketCount();
      int tableCount =
          roundToPositive(
              size.equals(classes.getLast())
                  ? (double) remainingTablets / tabletsPerTable
                  : size.tableCount() * tableScale);
      sizes.addAll(
          Collections.nCopies(tableCount, new SizeClass(1, partitionCount, size.bucketCount())));
      remainingTablets -= tableCount * tabletsPerTable;
    }
    return new Warehouse(assignKeyModels(sizes, KeyModel.getLoadShares()));
  }

  /**
   * Returns {@code tableCount} tables in the customer's proportions of sizes, with as many
   * partitions as make about {@code tabletCount} tablets.
   */
  public static Warehouse createWithTableCount(
      int tableCount, int tabletCount, BucketCounts buckets, Map<KeyModel, Double> loadShares) {
    List<SizeClass> customerSizes =
        listCustomerClasses(buckets).stream()
            .flatMap(
                size ->
                    Collections.nCopies(
                        size.tableCount(),
                        new SizeClass(1, size.partitionCount(), size.bucketCount()))
                        .stream())
            .toList();
    List<SizeClass> sizes =
        IntStream.range(0, tableCount)
            .mapToObj(rank -> customerSizes.get(rank * customerSizes.size() / tableCount))
            .toList();
    double scale = (double) tabletCount / countTablets(sizes);
    return new Warehouse(
        assignKeyModels(
            sizes.stream()
                .map(
                    size ->
                        new SizeClass(
                            1,
                            Math.min(
                                Freight.DAY_COUNT, roundToPositive(size.partitionCount() * scale)),
                            size.bucketCount()))
                .toList(),
            loadShares));
  }

  private static List<SizeClass> listCustomerClasses(BucketCounts buckets) {
    return List.of(
        new SizeClass(10, 180, buckets.large()),
        new SizeClass(40, 90, buckets.medium()),
        new SizeClass(250, 36, buckets.small()));
  }

  private static int countTablets(List<SizeClass> sizes) {
    return sizes.stream()
        .mapToInt(size -> size.tableCount() * size.partitionCount() * size.bucketCount())
        .sum();
  }

  /** Gives each table, hottest first, the model that is furthest below its share of the loads. */
  private static List<Table> assignKeyModels(
      List<SizeClass> sizes, Map<KeyModel, Double> loadShares) {
    Zipf popularity = new Zipf(sizes.size(), TABLE_SKEW);
    Map<KeyModel, Double> deficits = new EnumMap<>(loadShares);
    List<Table> tables = new ArrayList<>();
    for (SizeClass size : sizes) {
      KeyModel model = Collections.max(deficits.entrySet(), Map.Entry.comparingByValue()).getKey();
      deficits.merge(model, -popularity.getProbability(tables.size()), Double::sum);
      tables.add(
          new Table(
              model.tablePrefix + "_" + (tables.size() + 1),
              model,
              size.partitionCount(),
              size.bucketCount()));
    }
    return tables;
  }

  private static int roundToPositive(double value) {
    return (int) Math.max(1, Math.round(value));
  }

  public Warehouse withExtraColumns(int count) {
    return new Warehouse(
        tables.stream().map(table -> table.withExtraColumns(count)).toList(), largeData);
  }

  /** Large data also brings event times, further query shapes, and updates that move rows. */
  public Warehouse withLargeData(LargeData data) {
    return new Warehouse(tables, Optional.of(data));
  }

  public Optional<LargeData> findLargeData() {
    return largeData;
  }

  /** Returns each table's share of the new keys that the traffic loads, in the order of tables. */
  double[] computeGrowthShares() {
    double[] weights =
        IntStream.range(0, tables.size())
            .mapToDouble(
                rank ->
                    popularity.getProbability(rank) * (1 - tables.get(rank).keyModel().updateShare))
            .toArray();
    double totalWeight = Arrays.stream(weights).sum();
    return Arrays.stream(weights).map(weight -> weight / totalWeight).toArray();
  }

  public List<Table> getTables() {
    return tables;
  }

  public int getTabletCount() {
    return tables.stream().mapToInt(Table::tabletCount).sum();
  }

  public Table drawTable(RandomGenerator random) {
    return tables.get(popularity.drawRank(random));
  }

  /** Returns the statements that create {@code database} and fill its dimension table. */
  public static List<String> formatSetUpStatements(String database) {
    return List.of(
        "CREATE DATABASE " + database,
        "CREATE TABLE %s.hubs (id INT NOT NULL, region_id INT NOT NULL) UNIQUE KEY (id) DISTRIBUTED BY HASH (id) BUCKETS 1"
            .formatted(database),
        IntStream.range(0, Freight.HUB_COUNT)
            .mapToObj(hub -> "(%d, %d)".formatted(hub, Dimension.getRegion(hub)))
            .collect(Collectors.joining(", ", "INSERT INTO " + database + ".hubs VALUES ", "")));
  }
}
