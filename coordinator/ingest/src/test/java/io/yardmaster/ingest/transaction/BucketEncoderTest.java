package io.yardmaster.ingest.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.engine.vector.BucketHash;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares rows that were buffered, concatenated and split as pages with one plain batch. */
class BucketEncoderTest {
  private static final long PARTITION_ID = 7;
  private static final List<DataType> TYPES =
      List.of(
          Types.STRING,
          Types.BIGINT,
          Types.BOOLEAN,
          Types.SMALLINT,
          Types.INT,
          Types.FLOAT,
          Types.DOUBLE,
          Types.createDecimal(38, 2),
          Types.STRING);
  private static final WriteSchema SCHEMA =
      new WriteSchema(
          1,
          2,
          TYPES.stream().map(type -> Column.newBuilder().setType(type).build()).toList(),
          /* partial= */ false,
          List.of());

  static IntStream listSeeds() {
    return IntStream.range(0, 40);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void encodesEachBucketAsTheEngineDoes(int seed) {
    Random random = new Random(seed);
    BatchBuilder model = new BatchBuilder(TYPES);
    List<PartitionedRows> loads = new ArrayList<>();
    for (int loadCount = random.nextInt(1, 4); loadCount > 0; loadCount--) {
      RowBuffer buffer = new RowBuffer(SCHEMA);
      for (int batchCount = random.nextInt(1, 5); batchCount > 0; batchCount--) {
        Batch batch = createBatch(random);
        model.appendAll(batch);
        buffer.appendRows(PARTITION_ID, batch);
      }
      loads.addAll(buffer.takeRows().split(SCHEMA, random.nextInt(2_000, 200_000)));
    }
    Batch expected = model.build();
    List<Integer> keyIndexes = List.of(0, 1);
    int bucketCount = random.nextInt(1, 70);

    PartitionedRows rows = PartitionedRows.concatenate(SCHEMA, loads);
    EncodedBatch[] encoded =
        BucketEncoder.encodeBuckets(rows.partitions().get(PARTITION_ID), keyIndexes, bucketCount);

    int[] buckets = BucketHash.getBuckets(expected.selectColumns(keyIndexes), bucketCount);
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      int expectedBucket = bucket;
      Batch bucketRows = expected.retainRows(row -> buckets[row] == expectedBucket);
      assertThat(encoded[bucket])
          .isEqualTo(
              bucketRows.getRowCount() == 0
                  ? null
                  : EncodedBatch.serializeMessage(BatchCodec.encode(bucketRows)));
    }
    assertThat(rows.encodeBatches().get(PARTITION_ID))
        .isEqualTo(BatchCodec.encode(expected))
        .isEqualTo(BatchCodec.encode(rows.batches().get(PARTITION_ID)));
    assertThat(rows.byteCount()).isGreaterThan(BatchCodec.encode(expected).getSerializedSize() / 2);
  }

  /** Returns a selection, whose strings are a part of a larger array. */
  private static Batch createBatch(Random random) {
    BatchBuilder rows = new BatchBuilder(TYPES);
    int nullPercent = random.nextBoolean() ? 0 : random.nextInt(101);
    for (int count = random.nextInt(1, random.nextBoolean() ? 20 : 400); count > 0; count--) {
      Object[] values = {
        "é".repeat(random.nextInt(12)),
        random.nextLong(),
        random.nextBoolean(),
        random.nextLong(-30_000, 30_000),
        (long) random.nextInt(),
        (double) random.nextFloat(),
        random.nextGaussian(),
        new BigDecimal(new BigInteger(random.nextInt(120), random), 2).negate(),
        Long.toString(random.nextLong() >> random.nextInt(64))
      };
      for (int index = 0; index < values.length; index++) {
        values[index] = random.nextInt(100) < nullPercent ? null : values[index];
      }
      rows.appendValues(values);
    }
    int step = random.nextInt(1, 4);
    return rows.build().retainRows(row -> row % step == 0);
  }
}
