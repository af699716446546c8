package io.yardmaster.resultcache.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.engine.operator.RowOrder;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.protocol.PlanNode;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchSorterTest {
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void sortsStringsWithCommonPrefixesLikeAStableComparisonSort(
      boolean isDescending, boolean nullsFirst) {
    Random random = new Random(1);
    BatchBuilder builder = new BatchBuilder(List.of(Types.STRING, Types.BIGINT));
    for (int row = 0; row < 20_000; row++) {
      StringBuilder text = new StringBuilder("a".repeat(random.nextInt(4) * random.nextInt(30)));
      random.ints(random.nextInt(4), 0, 3).forEach(index -> text.append("\0aé".charAt(index)));
      builder.appendValues(random.nextInt(50) == 0 ? null : text.toString(), random.nextLong(3));
    }
    Batch batch = builder.build();
    List<PlanNode.Sort.Key> keys =
        List.of(
            PlanNode.Sort.Key.newBuilder()
                .setDescending(isDescending)
                .setNullsFirst(nullsFirst)
                .build(),
            PlanNode.Sort.Key.newBuilder().setColumn(1).build());
    RowOrder order = new RowOrder(keys);
    int[] expectedRows =
        IntStream.range(0, batch.getRowCount())
            .boxed()
            .sorted((left, right) -> order.compareRows(batch, left, batch, right))
            .mapToInt(Integer::intValue)
            .toArray();

    assertThat(BatchSorter.sortBatch(batch, keys, () -> {})).isEqualTo(expectedRows);
  }
}
