package io.yardmaster.resultcache.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.engine.operator.RowOrder;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorBuilder;
import io.yardmaster.protocol.PlanNode;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RankOrderTest {
  private static final int ROW_COUNT = 400;

  private final Random random = new Random(1);

  /** The ranks of up to 40 keys fill up to four words, and later words decide for some rows. */
  @Test
  void sortsAsRowOrderDoes() {
    for (int round = 0; round < 300; round++) {
      Vector[] columns = new Vector[random.nextInt(1, 41)];
      List<DictionaryEncoder> encoders = new ArrayList<>();
      List<PlanNode.Sort.Key> keys = new ArrayList<>();
      for (int column = 0; column < columns.length; column++) {
        columns[column] = generateColumn(/* hasDistinctRows= */ column == columns.length - 2);
        encoders.add(new DictionaryEncoder(columns[column]));
        keys.add(
            PlanNode.Sort.Key.newBuilder()
                .setColumn(column)
                .setDescending(random.nextBoolean())
                .setNullsFirst(random.nextBoolean())
                .build());
      }
      Batch rows = Batch.of(ROW_COUNT, columns);
      RowOrder rowOrder = new RowOrder(keys);
      int[] expectedRows = Batch.createRowRange(0, ROW_COUNT);
      IntArrays.mergeSort(
          expectedRows, (left, right) -> rowOrder.compareRows(rows, left, rows, right));
      int firstListSize = random.nextInt(1, ROW_COUNT);

      int[] sortedRows =
          new RankOrder(encoders, keys, ROW_COUNT)
              .mergeLists(new int[] {firstListSize, ROW_COUNT - firstListSize});

      assertThat(sortedRows).as("round=%d", round).isEqualTo(expectedRows);
    }
  }

  /** Unless {@code hasDistinctRows}, rows that are 100 apart are equal. */
  private Vector generateColumn(boolean hasDistinctRows) {
    int bitCount = random.nextBoolean() ? Long.SIZE : random.nextInt(1, 8);
    boolean hasNulls = random.nextBoolean();
    VectorBuilder builder = new VectorBuilder(Types.BIGINT, ROW_COUNT);
    while (builder.size() < (hasDistinctRows ? ROW_COUNT : 100)) {
      switch (random.nextInt(hasNulls ? 0 : 1, 30)) {
        case 0 -> builder.appendNull();
        case 1 -> builder.appendLong(Long.MIN_VALUE);
        case 2 -> builder.appendLong(Long.MAX_VALUE);
        default -> builder.appendLong(random.nextLong() >> (Long.SIZE - bitCount));
      }
    }
    Vector values = builder.build();
    int[] indexes = new int[ROW_COUNT];
    for (int row = 0; row < ROW_COUNT; row++) {
      indexes[row] = row % values.size();
    }
    return values.select(indexes, ROW_COUNT);
  }
}
