package io.yardmaster.engine.vector;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.engine.RandomValues;
import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.DataType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class KeyTableTest {
  /** Among this many keys about ten pairs have the same 32-bit hash. */
  private static final int KEY_COUNT = 300_000;

  @Test
  void separatesKeysWhoseHashesCollide() {
    Vector numbers = Vector.wrap(Types.BIGINT, new Random(1).longs(KEY_COUNT).toArray());
    Vector strings =
        Vector.of(Types.STRING, IntStream.range(0, KEY_COUNT).mapToObj(numbers::getText).toArray());
    for (Vector keys : List.of(numbers, strings)) {
      KeyTable table = new KeyTable(List.of(keys.getType()));

      assertThat(table.addKeys(Batch.of(KEY_COUNT, keys)))
          .isEqualTo(Batch.createRowRange(0, KEY_COUNT));
      assertThat(table.findKeys(Batch.of(KEY_COUNT, keys)))
          .isEqualTo(Batch.createRowRange(0, KEY_COUNT));
    }
  }

  @Test
  void numbersDistinctRowsInTheOrderOfTheirFirstAppearance() {
    RandomValues random = new RandomValues(1);
    for (int attempt = 0; attempt < 300; attempt++) {
      List<DataType> types =
          Stream.generate(() -> random.drawElement(RandomValues.TYPES)).limit(attempt % 3).toList();
      KeyTable table = new KeyTable(types);
      Map<List<Object>, Integer> expectedIds = new HashMap<>();
      for (int batchIndex = 0; batchIndex < 10; batchIndex++) {
        int rowCount = random.drawInteger(40);
        Batch keys =
            Batch.of(
                rowCount,
                types.stream()
                    .map(type -> random.drawVector(type, rowCount))
                    .toArray(Vector[]::new));
        int[] ids = table.addKeys(keys);
        for (int row = 0; row < rowCount; row++) {
          List<Object> key =
              keys.getRow(row).stream()
                  .map(value -> Objects.equals(value, -0.0) ? 0.0 : value)
                  .toList();
          expectedIds.putIfAbsent(key, expectedIds.size());
          assertThat(ids[row]).isEqualTo(expectedIds.get(key));
        }
      }
    }
  }
}
