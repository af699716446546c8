package io.yardmaster.resultcache.view;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.operator.MemoryPool;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.PlanNode;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class InputRowsBuilderTest {
  private static final int HUB_COUNT = 5;
  private static final int LIMIT = 50;

  /** The rows suffice for several truncations, and repeat, so that some equal a cutoff. */
  @Test
  void keepsTheTopRowsOfEachSeries() {
    SplittableRandom random = new SplittableRandom(1);
    InputRowsBuilder builder = new InputRowsBuilder(createLookup(0).getViews().getFirst());
    ListMultimap<Long, Long> timesByHub = ArrayListMultimap.create();
    for (int batch = 0; batch < 100; batch++) {
      long[] hubs = random.longs(2_000, 0, HUB_COUNT).toArray();
      long[] times = random.longs(2_000, 0, 20_000).toArray();
      IntStream.range(0, hubs.length).forEach(row -> timesByHub.put(hubs[row], times[row]));
      builder.addRows(
          List.of(
              Batch.of(
                  hubs.length, Vector.wrap(Types.BIGINT, hubs), Vector.wrap(Types.BIGINT, times))),
          new MemoryPool("limit", Long.MAX_VALUE));
    }

    List<ViewState> states = List.of(builder.finishState());

    for (long hub = 0; hub < HUB_COUNT; hub++) {
      Batch rows =
          ((Answer.Rows) createLookup(hub).computeAnswer(states, WorkingMemory.UNLIMITED)).rows();
      assertThat(IntStream.range(0, rows.getRowCount()).mapToObj(rows.getColumn(1)::getLong))
          .isEqualTo(
              timesByHub.get(hub).stream().sorted(Comparator.reverseOrder()).limit(LIMIT).toList());
    }
  }

  private static ViewLookup createLookup(long hub) {
    Column.Builder column = Column.newBuilder().setType(Types.BIGINT);
    Expr filter =
        Expressions.createCall(
            "equal",
            new Expr.ColumnReference(0, Types.BIGINT),
            new Expr.Constant(Types.BIGINT, hub));
    return ViewPlanner.forTopRows(
            ViewInput.ofScan(List.of(column.setColumnId(0).build(), column.setColumnId(1).build())),
            List.of(PlanNode.Sort.Key.newBuilder().setColumn(1).setDescending(true).build()),
            LIMIT)
        .listCandidates(List.of(), List.of(filter))
        .getFirst();
  }
}
