package io.yardmaster.benchmark.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.yardmaster.testing.history.Query;
import io.yardmaster.testing.history.QueryShape;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WarehouseTest {
  private static final int SAMPLE_COUNT = 20_000;
  private static final Warehouse CUSTOMER =
      Warehouse.createScaled(180_000, new Warehouse.BucketCounts(48, 16, 4));

  private final RandomGenerator random = new SplittableRandom(1);

  @ParameterizedTest
  @CsvSource({
    "3600, 8, 4, 1, 25",
    "18000, 16, 8, 2, 82",
    "180000, 48, 16, 4, 300",
    "1000000, 48, 16, 4, 300"
  })
  void scalesToTabletCountOfEachProfile(
      int tabletCount, int large, int medium, int small, int expectedTableCount) {
    Warehouse warehouse =
        Warehouse.createScaled(tabletCount, new Warehouse.BucketCounts(large, medium, small));

    assertThat(warehouse.getTabletCount()).isEqualTo(tabletCount);
    assertThat(warehouse.getTables()).hasSize(expectedTableCount);
  }

  @Test
  void spreadsLoadsOverTablesAndKeyModelsAsSpecified() {
    List<Table> draws =
        Stream.generate(() -> CUSTOMER.drawTable(random)).limit(SAMPLE_COUNT).toList();

    assertShare(draws, CUSTOMER.getTables().getFirst()::equals, 0.18);
    assertShare(draws, table -> table.keyModel() == KeyModel.DUPLICATE, 0.45);
    assertShare(draws, table -> table.keyModel() == KeyModel.UNIQUE, 0.40);
    assertThat(
            draws.stream()
                .mapToInt(
                    table -> table.bucketCount() * (table.keyModel() == KeyModel.UNIQUE ? 3 : 1))
                .average()
                .orElseThrow())
        .as("tablets per load")
        .isGreaterThan(30);
  }

  @Test
  void mixesQueriesAsSpecified() {
    QueryGenerator generator =
        new QueryGenerator(CUSTOMER, new LoadGenerator(CUSTOMER), random, QueryMix.DASHBOARDS, 600);

    List<QueryShape> shapes =
        Stream.generate(generator::generateArrival)
            .limit(SAMPLE_COUNT)
            .flatMap(List::stream)
            .map(Query::shape)
            .toList();

    assertThat(shapes.size() * generator.getArrivalsPerSecond() / SAMPLE_COUNT)
        .isCloseTo(600, within(15.0));
    assertShare(shapes, QueryShape.LOOK_UP::equals, 0.40);
    assertShare(shapes, QueryShape.REGIONS_OF_CUSTOMER::equals, 0.10);
    assertShare(shapes, QueryShape.TOP_CUSTOMERS_OF_HUB::equals, 0.15);
    assertShare(shapes, QueryShape.AD_HOC::equals, 0.05);
  }

  @Test
  void sizesLargeDataAsFiveHoursOfTraffic() {
    LargeData data = LargeData.createForRate(4_000);

    assertThat(data.todayRowCount()).isBetween(50_000_000L, 52_000_000L);
    assertThat(6 * data.recentDayRowCount()).isBetween(15_000_000L, 16_000_000L);
  }

  @Test
  void drawnShapesDependOnlyOnSeedAndKeepTabletCount() {
    Warehouse.BucketCounts buckets = new Warehouse.BucketCounts(48, 16, 4);
    for (long seed = 0; seed < 20; seed++) {
      DrawnShape shape = DrawnShape.draw(seed, 300, buckets);

      assertThat(shape)
          .isEqualTo(DrawnShape.draw(seed, 300, buckets))
          .isNotEqualTo(DrawnShape.draw(seed + 1, 300, buckets));
      assertThat(
              Warehouse.createWithTableCount(
                      shape.tableCount(), 180_000, shape.buckets(), shape.loadShares())
                  .getTabletCount())
          .isBetween(160_000, 200_000);
    }
  }

  private static <T> void assertShare(
      List<T> samples, Predicate<T> condition, double expectedShare) {
    assertThat((double) samples.stream().filter(condition).count() / samples.size())
        .isCloseTo(expectedShare, within(0.015));
  }
}
