package io.yardmaster.storagenode.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.storagenode.harness.TestNode;
import io.yardmaster.storagenode.query.RandomPlans.Query;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Compares seeded random plans, run on a node, with DuckDB. */
class RandomPlanTest {
  private static final int PLANS_PER_SEED = 50;
  private static final List<String> COLUMN_NAMES = List.of("i", "s", "m", "f", "d", "b");

  @AutoClose private final TestNode node = TestNode.connectOrStart();
  @AutoClose private final DuckDb duckDb;

  RandomPlanTest() throws SQLException {
    duckDb = new DuckDb();
  }

  @Test
  void q1RandomPlansGiveTheResultsOfDuckDb() throws SQLException {
    compareSeeds(0, 4);
  }

  @Test
  @Tag("long")
  void q1ManyRandomPlansGiveTheResultsOfDuckDb() throws SQLException {
    compareSeeds(4, 104);
  }

  private void compareSeeds(int firstSeed, int endSeed) throws SQLException {
    int nonEmptyCount = 0;
    for (int seed = firstSeed; seed < endSeed; seed++) {
      Random random = new Random(seed);
      RandomPlans plans = new RandomPlans(random, createTables(random));
      for (int index = 0; index < PLANS_PER_SEED; index++) {
        Query query = plans.drawQuery(1 + index % 4);
        List<String> expected =
            formatRows(duckDb.queryRows(query.sql(), query.plan().types()), query);

        List<String> actual = formatRows(new TestQuery().execute(node, query.plan()), query);

        assertThat(actual).as("seed=%d, sql=%s", seed, query.sql()).isEqualTo(expected);
        nonEmptyCount += expected.isEmpty() ? 0 : 1;
      }
    }
    assertThat(nonEmptyCount).isGreaterThan((endSeed - firstSeed) * PLANS_PER_SEED / 2);
  }

  private List<Query> createTables(Random random) throws SQLException {
    RandomExpressions values = new RandomExpressions(random);
    List<Query> tables = new ArrayList<>();
    for (int rowCount : List.of(0, 1, 5, 12, 20, 30, 40, 100, 300, 3000)) {
      String name = "t" + rowCount;
      List<List<Object>> rows =
          Stream.generate(() -> RandomExpressions.TYPES.stream().map(values::drawValue).toList())
              .limit(rowCount)
              .toList();
      duckDb.createTable(name, COLUMN_NAMES, RandomExpressions.TYPES);
      duckDb.insertRows(name, rows);
      PlanTree plan =
          PlanTree.ofRows(
              COLUMN_NAMES, RandomExpressions.TYPES, rows, 1 + random.nextInt(rowCount + 1));
      tables.add(new Query(plan, "SELECT * FROM " + name, rowCount));
    }
    return tables;
  }

  /** Ignores the sign of zero, and the order of the rows unless the plan ends in a Sort. */
  private static List<String> formatRows(List<List<Object>> rows, Query query) {
    Stream<String> lines =
        rows.stream()
            .map(
                row ->
                    row.stream()
                        .map(value -> Objects.equals(value, -0.0) ? 0.0 : value)
                        .toList()
                        .toString());
    return (query.plan().node().hasSort() ? lines : lines.sorted()).toList();
  }
}
