package io.yardmaster.engine.vector;

import static io.yardmaster.engine.RandomValues.listValues;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.api.FuzzedDataProvider;
import com.code_intelligence.jazzer.junit.FuzzTest;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.RandomValues;
import io.yardmaster.engine.expression.Expr.Constant;
import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.ColumnBatch;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.Status;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The decoder refuses a batch with INVALID_DATA, or returns valid values that survive encoding. */
class BatchCodecFuzzTest {
  /** Searches, guided by coverage, only if the environment has JAZZER_FUZZ=1. */
  @FuzzTest(maxDuration = "60s")
  @Tag("long")
  void decodesOrRefusesArbitraryBuffers(FuzzedDataProvider data) {
    DataType type = data.pickValue(RandomValues.TYPES);
    ColumnBatch.Builder batch =
        ColumnBatch.newBuilder()
            .setRowCount(data.consumeBoolean() ? data.consumeInt() : data.consumeInt(0, 9));
    batch
        .addColumnsBuilder()
        .setValidity(ByteString.copyFrom(data.consumeBytes(data.consumeInt(0, 3))))
        .setOffsets(ByteString.copyFrom(data.consumeBytes(data.consumeInt(0, 44))))
        .setValues(ByteString.copyFrom(data.consumeRemainingAsBytes()));
    checkDecoding(batch.build(), type);
  }

  @Test
  void decodesOrRefusesDamagedBatches() {
    RandomValues random = new RandomValues(1);
    int decodedCount = 0;
    for (int attempt = 0; attempt < 50_000; attempt++) {
      DataType type = attempt % 2 == 0 ? Types.STRING : random.drawElement(RandomValues.TYPES);
      Vector values = random.drawVector(type, random.drawInteger(12));
      byte[] bytes = BatchCodec.encode(Batch.of(values.size(), values)).toByteArray();
      bytes[random.drawInteger(bytes.length)] ^= (byte) (1 << random.drawInteger(8));
      try {
        decodedCount += checkDecoding(ColumnBatch.parseFrom(bytes), type) ? 1 : 0;
      } catch (InvalidProtocolBufferException expected) {
        // The damage hit a tag or a length.
      }
    }
    assertThat(decodedCount).isBetween(5000, 45_000);
  }

  /** Returns false if the decoder refuses {@code batch}. */
  private static boolean checkDecoding(ColumnBatch batch, DataType type) {
    Batch decoded;
    try {
      decoded = BatchCodec.decode(batch, List.of(type));
    } catch (EngineException e) {
      assertThat(e.getStatus()).isEqualTo(Status.INVALID_DATA);
      return false;
    }
    Object[] values =
        listValues(decoded.getColumn(0)).stream()
            .map(value -> new Constant(type, value).value())
            .toArray();
    assertThat(BatchCodec.encode(Batch.of(values.length, Vector.of(type, values))))
        .isEqualTo(BatchCodec.encode(decoded));
    return true;
  }
}
