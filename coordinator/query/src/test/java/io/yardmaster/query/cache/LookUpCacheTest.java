package io.yardmaster.query.cache;

import static io.yardmaster.query.testing.Plans.compareColumn;
import static io.yardmaster.query.testing.Plans.scanTable;
import static io.yardmaster.query.testing.TestWarehouse.HUB;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.admission.AdmissionSettings;
import io.yardmaster.common.Settings;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Table;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.query.QueryResult;
import io.yardmaster.query.testing.ExecutorFixture;
import io.yardmaster.query.testing.TestWarehouse;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LookUpCacheTest {
  private final TestWarehouse warehouse = new TestWarehouse();
  private final Table table = warehouse.createUnpartitionedTable("events", 1);
  private final LogicalPlan lookUp = createLookUp(1);
  private final Random random = new Random(1);
  private ExecutorFixture fixture = new ExecutorFixture(warehouse, Settings.DEFAULTS);

  @Test
  void scansOnceForEachVersion() {
    warehouse.loadRandomRows(table, 100, random);
    MetadataImage oldImage = warehouse.getImage();
    warehouse.loadRandomRows(table, 100, random);
    MetadataImage newImage = warehouse.getImage();

    assertThat(
            Stream.of(oldImage, oldImage, newImage, newImage, oldImage)
                .map(image -> runAndCountScans(lookUp, image)))
        .containsExactly(1, 0, 1, 0, 1);
  }

  @Test
  void storesAnEmptyResult() {
    warehouse.loadRandomRows(table, 100, random);

    assertThat(runAndCountScans(createLookUp(-1), warehouse.getImage())).isEqualTo(1);
    assertThat(runAndCountScans(createLookUp(-1), warehouse.getImage())).isZero();
  }

  @Test
  void returnsAllRowsOfAResultThatItDoesNotStore() {
    warehouse.loadRandomRows(table, 40_000, random);

    assertThat(runAndCountScans(lookUp, warehouse.getImage())).isEqualTo(1);
    assertThat(runAndCountScans(lookUp, warehouse.getImage())).isEqualTo(1);
  }

  @Test
  void takesAtMostAnEighthOfTheResultCacheMemory() {
    fixture =
        new ExecutorFixture(
            warehouse, Settings.DEFAULTS.with(AdmissionSettings.RESULT_CACHE_BYTES, "16KiB"));
    warehouse.loadRandomRows(table, 100, random);

    IntStream.range(0, 50)
        .forEach(hub -> runAndCountScans(createLookUp(hub), warehouse.getImage()));

    assertThat(fixture.meterRegistry.get("yardmaster.query.result_cache.bytes").gauge().value())
        .isBetween(1024.0, 2048.0);
  }

  private LogicalPlan createLookUp(int hub) {
    return scanTable(table, compareColumn(HUB, "equal", hub));
  }

  private int runAndCountScans(LogicalPlan plan, MetadataImage image) {
    QueryResult result = fixture.executor.execute(plan, image, ExecutorFixture.OPTIONS);
    assertThat(fixture.awaitRows(fixture.startReader(result)))
        .isEqualTo(warehouse.computeExpectedRows(plan, image));
    return fixture.nodes.takeScannedTabletCount();
  }
}
