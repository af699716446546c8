package io.yardmaster.query.execution;

import static io.yardmaster.query.testing.TestWarehouse.DAY;
import static io.yardmaster.query.testing.TestWarehouse.HUB;
import static io.yardmaster.query.testing.TestWarehouse.ID;
import static io.yardmaster.query.testing.TestWarehouse.createKey;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.common.Settings;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.PartitionDefinition;
import io.yardmaster.metadata.proto.PartitionKey;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.query.QuerySettings;
import io.yardmaster.query.testing.ExecutorFixture;
import io.yardmaster.query.testing.FakeStorageNodes.Behavior;
import io.yardmaster.query.testing.TestWarehouse;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Compares distributed execution with the same plan run in one process over whole tables. */
class RandomPlanTest {
  private static final int PLANS_PER_SEED = 60;

  @Test
  void returnsTheReferenceResultUnderLoadsAndNodeFaults() {
    LongStream.range(0, 12).forEach(RandomPlanTest::checkSeed);
  }

  @Test
  @Tag("long")
  void returnsTheReferenceResultForManySeeds() {
    LongStream.range(12, 500).forEach(RandomPlanTest::checkSeed);
  }

  private static void checkSeed(long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    TestWarehouse warehouse = new TestWarehouse();
    List<Table> tables = createTables(warehouse);
    tables.forEach(table -> warehouse.loadRandomRows(table, random.nextInt(20, 80), random));
    ExecutorFixture fixture = new ExecutorFixture(warehouse, generateSettings(random));
    RandomPlanGenerator generator = new RandomPlanGenerator(tables, random);

    for (int planIndex = 0; planIndex < PLANS_PER_SEED; planIndex++) {
      LogicalPlan plan = generator.generatePlan(random.nextInt(4));
      for (int repetition = 0; repetition < 3; repetition++) {
        injectFaults(fixture, random);
        MetadataImage image = warehouse.getImage();
        if (repetition == 1) {
          warehouse.loadRandomRows(tables.get(random.nextInt(tables.size())), 1, random);
        }

        List<String> rows =
            fixture.awaitRows(
                fixture.startReader(
                    fixture.executor.execute(plan, image, ExecutorFixture.OPTIONS)));

        assertThat(rows)
            .as(
                "seed=%d planIndex=%d%n%s",
                seed, planIndex, String.join("\n", fixture.executor.explain(plan, image)))
            .isEqualTo(warehouse.computeExpectedRows(plan, image));
        fixture.assertNothingLeaked();
      }
    }
  }

  private static List<Table> createTables(TestWarehouse warehouse) {
    List<PartitionKey> compositeBounds =
        List.of(
            createKey(2L, 3L),
            createKey(2L, 6L),
            createKey(4L),
            createKey(4L, 1L),
            createKey(6L, 5L));
    List<PartitionDefinition> lists =
        Stream.of(
                List.of(createKey((Long) null)),
                List.of(createKey(4L)),
                List.of(createKey(0L), createKey(3L), createKey(8L)),
                List.of(createKey(1L), createKey(2L), createKey(5L), createKey(6L), createKey(7L)))
            .map(keys -> PartitionDefinition.newBuilder().addAllListKeys(keys).build())
            .toList();
    return List.of(
        warehouse.createDailyTable("daily"),
        warehouse.createUnpartitionedTable("single_tablet", 1),
        warehouse.createUnpartitionedTable("hashed", 7),
        warehouse.createTable(
            "composite",
            List.of(DAY, HUB),
            TestWarehouse.createRanges(compositeBounds),
            List.of(ID, DAY),
            4),
        warehouse.createTable("by_first_key", List.of(HUB), lists, List.of(DAY), 4),
        warehouse.createTable("listed_random", List.of(HUB), lists, List.of(), 3));
  }

  private static Settings generateSettings(RandomGenerator random) {
    return Settings.DEFAULTS
        .with(QuerySettings.SHUFFLE_WIDTH, random.nextBoolean() ? "3" : "16")
        .with(QuerySettings.MAX_BROADCAST_BYTES, random.nextBoolean() ? "500" : "1MiB")
        .with(QuerySettings.MAX_GATHER_BYTES, random.nextBoolean() ? "500" : "1MiB");
  }

  /** Two faulty nodes leave every tablet a healthy replica. */
  private static void injectFaults(ExecutorFixture fixture, RandomGenerator random) {
    fixture.nodes.setBehaviorOfAll(Behavior.HEALTHY);
    fixture.markAllNodesAlive();
    for (int count = random.nextInt(3); count > 0; count--) {
      long nodeId = 1 + random.nextLong(TestWarehouse.NODE_COUNT);
      Behavior behavior = List.of(Behavior.values()).get(random.nextInt(Behavior.values().length));
      fixture.nodes.setBehavior(behavior, nodeId);
      if (behavior == Behavior.PAUSED) {
        fixture.eventLoop.schedule(Duration.ofSeconds(3), () -> fixture.markNodeDead(nodeId));
      }
    }
  }
}
