package io.yardmaster.resultcache.view;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.engine.operator.MemoryPool;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.PlanNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TopRowChangesTest {
  private static final int LIMIT = 10;
  private static final int CHANGED_ROW_COUNT = 1_000;

  @ParameterizedTest
  @ValueSource(longs = {100, 5_000, 1L << 40})
  void largeChangesLeaveTheSameFirstRowsAsASort(long valueCount) {
    Random random = new Random(valueCount);
    ViewLookup lookup =
        ViewPlanner.forTopRows(
                ViewInput.ofScan(List.of(Column.newBuilder().setType(Types.BIGINT).build())),
                List.of(PlanNode.Sort.Key.getDefaultInstance()),
                LIMIT)
            .listCandidates(List.of(), List.of())
            .getFirst();
    ViewState state = lookup.getViews().getFirst().createBuilder().finish();
    List<Long> values = new ArrayList<>();
    MemoryPool memory = new MemoryPool("testBytes", 1 << 30);

    for (int round = 0; round < 100; round++) {
      List<Long> added = random.longs(CHANGED_ROW_COUNT, 0, valueCount).boxed().toList();
      values.addAll(added);
      Collections.shuffle(values, random);
      List<Long> removed = values.subList(0, values.size() / 4);
      state = state.advance(createBatches(removed), createBatches(added), memory);
      removed.clear();

      Batch rows =
          ((Answer.Rows) lookup.computeAnswer(List.of(state), WorkingMemory.UNLIMITED)).rows();
      assertThat(IntStream.range(0, rows.getRowCount()).mapToObj(rows.getColumn(0)::getLong))
          .as("round=%d", round)
          .isEqualTo(values.stream().sorted().limit(LIMIT).toList());
    }
  }

  private static List<Batch> createBatches(List<Long> values) {
    return List.of(Batch.of(values.size(), Vector.of(Types.BIGINT, values.toArray())));
  }
}
