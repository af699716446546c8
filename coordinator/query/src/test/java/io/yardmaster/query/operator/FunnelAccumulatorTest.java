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
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
    WorkspaceContext context = WorkspaceContext.createUnlimited(() -> {});
    Accumulator accumulator =
        new FunnelAccumulator(new Workspace(context.reservations().get(), context), Long.MAX_VALUE);
    List<List<Row>> groups = Stream.generate(this::createGroup).limit(GROUP_COUNT).toList();
    for (int group = 0; group < GROUP_COUNT; group++) {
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

    Vector lengths = accumulator.finish(GROUP_COUNT);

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
