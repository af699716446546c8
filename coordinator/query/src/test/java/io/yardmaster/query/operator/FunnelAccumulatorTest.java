package io.yardmaster.query.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.engine.operator.Accumulator;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.planner.plan.FunnelMode;
import io.yardmaster.query.spill.Workspace;
import io.yardmaster.query.spill.WorkspaceContext;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FunnelAccumulatorTest {
  private static final int GROUP_COUNT = 3_000;
  private static final long WINDOW_SECONDS = 6;

  private record Row(int second, long events) {}

  private final Random random = new Random(1);

  @ParameterizedTest
  @EnumSource
  void equalsFollowingEveryChainSeparately(FunnelMode mode) {
    List<List<Row>> groups = Stream.generate(this::createGroup).limit(GROUP_COUNT).toList();
    if (mode != FunnelMode.INCREASE) {
      groups = groups.stream().map(FunnelAccumulatorTest::removeAmbiguousTies).toList();
    }

    Vector lengths = computeLengths(groups, mode);

    for (int group = 0; group < GROUP_COUNT; group++) {
      List<Row> rows =
          groups.get(group).stream()
              .sorted(Comparator.comparingInt(Row::second).thenComparingLong(Row::events))
              .toList();
      int expected =
          IntStream.range(0, rows.size())
              .map(start -> followChain(rows.subList(start, rows.size()), mode))
              .max()
              .orElseThrow();
      assertThat(lengths.getLong(group)).as("%s", rows).isEqualTo(expected);
    }
  }

  @Test
  void equalsTryingEveryOrderOfTiedRows() {
    List<List<Row>> groups = Stream.generate(this::createGroup).limit(GROUP_COUNT).toList();

    Vector lengths = computeLengths(groups, FunnelMode.DEFAULT);

    for (int group = 0; group < GROUP_COUNT; group++) {
      assertThat(lengths.getLong(group))
          .as("%s", groups.get(group))
          .isEqualTo(searchChains(groups.get(group), List.of()));
    }
  }

  @ParameterizedTest
  @EnumSource(names = "INCREASE", mode = EnumSource.Mode.EXCLUDE)
  void countsATiedRowAsTheEventThatContinuesTheChain(FunnelMode mode) {
    long hub = 0b101;
    long road = 0b010;
    List<List<Row>> groups =
        List.of(
            List.of(new Row(0, hub), new Row(0, road), new Row(1, hub)),
            List.of(new Row(0, hub), new Row(1, road), new Row(1, hub)),
            List.of(new Row(0, hub), new Row(0, road), new Row(0, hub)));

    Vector lengths = computeLengths(groups, mode);

    assertThat(IntStream.range(0, groups.size()).mapToLong(lengths::getLong)).containsOnly(3L);
  }

  private static Vector computeLengths(List<List<Row>> groups, FunnelMode mode) {
    WorkspaceContext context = WorkspaceContext.createUnlimited(() -> {});
    Accumulator accumulator =
        new FunnelAccumulator(new Workspace(context.reservations().get(), context), Long.MAX_VALUE);
    for (int group = 0; group < groups.size(); group++) {
      BatchBuilder batch =
          new BatchBuilder(List.of(Types.DATETIME, Types.BIGINT, Types.BIGINT, Types.STRING));
      for (Row row : groups.get(group)) {
        batch.appendValues(
            LocalDate.EPOCH.atTime(0, 0, row.second()), row.events(), WINDOW_SECONDS, mode.name());
      }
      int[] groupIds = new int[batch.getRowCount()];
      Arrays.fill(groupIds, group);
      accumulator.addRows(groupIds, batch.build());
    }
    return accumulator.finish(groups.size());
  }

  /** Leaves a row with several events alone in its second. */
  private static List<Row> removeAmbiguousTies(List<Row> rows) {
    List<Row> result = new ArrayList<>();
    for (Row row : rows) {
      if (result.stream()
          .noneMatch(
              other ->
                  other.second() == row.second()
                      && Math.max(Long.bitCount(row.events()), Long.bitCount(other.events()))
                          > 1)) {
        result.add(row);
      }
    }
    return result;
  }

  /**
   * Returns the length of the longest chain that starts with the rows at the indexes {@code chain}.
   */
  private static int searchChains(List<Row> rows, List<Integer> chain) {
    int maxLength = chain.size();
    for (int index = 0; index < rows.size(); index++) {
      Row row = rows.get(index);
      boolean isInOrder =
          chain.isEmpty()
              || (row.second() >= rows.get(chain.getLast()).second()
                  && row.second() <= rows.get(chain.getFirst()).second() + WINDOW_SECONDS);
      if (isInOrder && ((row.events() >> chain.size()) & 1) == 1 && !chain.contains(index)) {
        maxLength =
            Math.max(
                maxLength,
                searchChains(rows, Stream.concat(chain.stream(), Stream.of(index)).toList()));
      }
    }
    return maxLength;
  }

  private List<Row> createGroup() {
    return Stream.generate(() -> new Row(random.nextInt(20), drawEvent(5) | drawEvent(12)))
        .limit(random.nextInt(1, 40))
        .toList();
  }

  /** Returns the bit of one of four events, or 0 for any other outcome. */
  private long drawEvent(int outcomeCount) {
    return (1L << random.nextInt(outcomeCount)) & 0b1111;
  }

  private static int followChain(List<Row> rows, FunnelMode mode) {
    if ((rows.getFirst().events() & 1) == 0) {
      return 0;
    }
    int length = 0;
    int lastSecond = -1;
    for (Row row : rows) {
      if (row.second() > rows.getFirst().second() + WINDOW_SECONDS) {
        break;
      }
      if (((row.events() >> length) & 1) == 1
          && (mode != FunnelMode.INCREASE || row.second() > lastSecond)) {
        length++;
        lastSecond = row.second();
      } else if (mode == FunnelMode.FIXED
          || (mode == FunnelMode.DEDUPLICATION
              && Long.numberOfTrailingZeros(row.events()) < length)) {
        break;
      }
    }
    return length;
  }
}
