package io.yardmaster.ingest.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.protocol.ColumnBatch;
import io.yardmaster.protocol.DataType;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchSplitterTest {
  private static final List<DataType> TYPES =
      List.of(Types.BIGINT, Types.BOOLEAN, Types.STRING, Types.STRING, Types.DOUBLE);

  @ParameterizedTest
  @ValueSource(ints = {1, 100, 777, 5_000, 50_000, 1 << 20})
  void partsHaveSameRowsWithinLimit(int maxBytes) {
    Random random = new Random(maxBytes);
    BatchBuilder rows = new BatchBuilder(TYPES);
    for (long row = 0; row < 1_001; row++) {
      rows.appendValues(
          row,
          random.nextInt(3) == 0 ? null : random.nextBoolean(),
          random.nextInt(3) == 0 ? null : "é".repeat(random.nextInt(row % 100 == 0 ? 3_000 : 9)),
          "",
          row < 900 ? null : random.nextDouble());
    }
    ColumnBatch batch = BatchCodec.encode(rows.build());

    List<ColumnBatch> parts = BatchSplitter.splitBatch(batch, maxBytes);

    BatchBuilder joined = new BatchBuilder(TYPES);
    parts.forEach(part -> joined.appendAll(BatchCodec.decode(part, TYPES)));
    assertThat(BatchCodec.encode(joined.build())).isEqualTo(batch);
    assertThat(parts)
        .allMatch(part -> part.getRowCount() == 1 || part.getSerializedSize() <= maxBytes);
  }
}
