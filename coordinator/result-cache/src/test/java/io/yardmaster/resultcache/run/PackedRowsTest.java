package io.yardmaster.resultcache.run;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorBuilder;
import io.yardmaster.protocol.DataType;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PackedRowsTest {
  private static final List<DataType> TYPES =
      List.of(Types.BIGINT, Types.DATETIME, Types.DOUBLE, Types.STRING, Types.createDecimal(38, 0));

  private final Random random = new Random(1);

  /** Fields of 0 to 64 bits start at every position within a byte. */
  @Test
  void returnsItsRowsBeforeAndAfterEncoding() {
    for (int round = 0; round < 2_000; round++) {
      int rowCount = random.nextInt(20);
      Vector[] columns = new Vector[random.nextInt(1, 7)];
      Arrays.setAll(columns, _ -> generateColumn(rowCount));
      int[] order = IntArrays.shuffle(Batch.createRowRange(0, rowCount), random);
      PackedRows packed = new PackedRows(Batch.of(rowCount, columns), order);
      ByteArrayDataOutput output = ByteStreams.newDataOutput();
      packed.writeTo(output);
      PackedRows decoded =
          new PackedRows(
              ByteBuffer.wrap(output.toByteArray()),
              Arrays.stream(columns).map(Vector::getType).toList());

      for (int column = 0; column < columns.length; column++) {
        for (PackedRows rows : List.of(packed, decoded)) {
          Vector actual = rows.readColumn(column, Batch.createRowRange(0, rowCount), rowCount);
          assertThat(describeValues(actual))
              .as("round=%d, column=%d", round, column)
              .isEqualTo(describeValues(columns[column].select(order, rowCount)));
        }
      }
    }
  }

  private Vector generateColumn(int rowCount) {
    DataType type = TYPES.get(random.nextInt(TYPES.size()));
    int bitCount = random.nextBoolean() ? random.nextInt(56, 65) : random.nextInt(65);
    double nullShare = List.of(0.0, 0.0, 0.3, 1.0).get(random.nextInt(4));
    boolean hasHighWords = random.nextBoolean();
    boolean hasWholeSeconds = random.nextBoolean();
    VectorBuilder values = new VectorBuilder(type, rowCount);
    while (values.size() < rowCount) {
      long value = bitCount == 0 ? 7 : random.nextLong() >> (Long.SIZE - bitCount);
      if (random.nextDouble() < nullShare) {
        values.appendNull();
        continue;
      }
      switch (type.getKind()) {
        case STRING -> values.appendString("é" + value);
        case DOUBLE -> values.appendDouble(Double.longBitsToDouble(value));
        case DECIMAL -> values.appendDecimal(hasHighWords ? 3 : value >> 63, value);
        case DATETIME -> values.appendLong(hasWholeSeconds ? value - value % 1_000_000 : value);
        default -> values.appendLong(value);
      }
    }
    return values.build();
  }

  private static List<String> describeValues(Vector values) {
    return IntStream.range(0, values.size())
        .mapToObj(
            row ->
                Types.isString(values.getType())
                    ? values.getText(row)
                    : values.isNull(row)
                        + " "
                        + values.getHighWord(row)
                        + " "
                        + values.getLong(row))
        .toList();
  }
}
