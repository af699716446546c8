package io.yardmaster.resultcache.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.KeyTable;
import io.yardmaster.engine.vector.Vector;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyNumberingTest {
  /** The last two have a range that overflows 64 bits. */
  @ParameterizedTest
  @CsvSource({"0,1", "-100,3", "5,4294967296", "9223372036854775707,1", "0,92233720368547758"})
  void numbersIntegersLikeKeyTable(long firstValue, long step) {
    RandomGenerator random = new SplittableRandom(1);
    List<Batch> batches = new ArrayList<>();
    for (int rowCount : new int[] {150, 0, 1, 300}) {
      long[] values =
          random.longs(rowCount, 0, 200).map(rank -> firstValue + rank * step).toArray();
      batches.add(Batch.of(rowCount, Vector.wrap(Types.BIGINT, values)));
    }
    KeyTable expected = new KeyTable(List.of(Types.BIGINT));

    KeyNumbering numbering = KeyNumbering.create(List.of(Types.BIGINT), batches);

    assertThat(numbering.ids())
        .containsExactlyElementsOf(batches.stream().map(expected::addKeys).toList());
    assertThat(expected.findKeys(numbering.keys()))
        .isEqualTo(Batch.createRowRange(0, expected.size()));
  }
}
