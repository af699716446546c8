package io.yardmaster.resultcache.keyindex;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.yardmaster.admission.Admission;
import io.yardmaster.admission.AdmissionSettings;
import io.yardmaster.admission.Budget;
import io.yardmaster.admission.MemoryShare;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Settings;
import io.yardmaster.common.ThreadEventLoop;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PartitionStatistics;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.proto.PartitionDefinition;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyIndexTest {
  private static final List<Column> KEYS = createColumns(0, Types.STRING, Types.BIGINT);
  private static final List<Column> VALUES =
      createColumns(2, Types.STRING, Types.BIGINT, Types.DOUBLE, Types.createDecimal(38, 2));

  private final ThreadEventLoop loop = new ThreadEventLoop("clock");
  private final Random random = new Random(1);
  private Budget budget;
  private KeyIndexes indexes;

  @AfterEach
  void closeLoop() {
    loop.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"1", "20KiB", "200KiB", "64MiB"})
  void neverContradictsAMapWhateverItsBudget(String indexBytes) {
    createIndexes(indexBytes);
    KeyIndex index = acquireIndex(1, Partition.INITIAL_VERSION, VALUES);
    Map<Integer, List<Object>> expectedRows = new HashMap<>();
    long unknownCount = 0;

    for (int round = 0; round < 2_000; round++) {
      int[] ids = random.ints(random.nextInt(100), 0, 10_000).distinct().toArray();
      KeyIndex.Lookup lookup = index.findRows(0, createKeys(ids), _ -> {});
      List<List<Object>> actualRows = new ArrayList<>();
      IntStream.of(ids).forEach(_ -> actualRows.add(null));
      for (int row = 0; row < lookup.foundKeys().length; row++) {
        actualRows.set(lookup.foundKeys()[row], lookup.values().getRow(row));
      }
      IntStream.of(lookup.unknownKeys())
          .forEach(key -> actualRows.set(key, expectedRows.get(ids[key])));
      unknownCount += lookup.unknownKeys().length;
      assertThat(actualRows).isEqualTo(IntStream.of(ids).mapToObj(expectedRows::get).toList());

      if (random.nextInt(4) == 0) {
        index.removeRows(0, createKeys(ids));
        IntStream.of(ids).forEach(expectedRows::remove);
      } else {
        Batch values = drawValues(ids.length);
        index.putRows(0, createKeys(ids), values);
        IntStream.range(0, ids.length)
            .forEach(row -> expectedRows.put(ids[row], values.getRow(row)));
      }
    }

    assertThat(unknownCount == 0).isEqualTo(indexBytes.equals("64MiB"));
    assertThat(index.hasAllDeletedRows()).isEqualTo(unknownCount == 0);
    indexes.dropIndex(1);
    assertThat(budget.getUsedAmount()).isZero();
  }

  @Test
  void keepsTheKeysThatAreWrittenOften() {
    createIndexes("1MiB");
    KeyIndex index = acquireIndex(1, 2, VALUES);

    for (int start = 100; start < 100_000; start += 100) {
      putRange(index, start, start + 100);
      assertThat(countUnknownKeys(index, 100)).isEqualTo(start == 100 ? 100 : 0);
      putRange(index, 0, 100);
    }

    assertThat(countUnknownKeys(index, 100_000)).isGreaterThan(80_000);
  }

  @Test
  void knowsAbsentKeysOnlyAfterAFillThatFits() {
    createIndexes("100KiB");
    KeyIndex index = acquireIndex(1, 2, VALUES);
    KeyIndex.Fill fill = index.beginFill(0, /* expectedRowCount= */ 20);
    fill.putRows(createKeys(Batch.createRowRange(0, 10)), drawValues(10));
    assertThat(countUnknownKeys(index, 20)).isEqualTo(10);

    fill.finish();

    assertThat(countUnknownKeys(index, 20)).isZero();
    assertThatThrownBy(
            () ->
                index
                    .beginFill(0, /* expectedRowCount= */ 20)
                    .putRows(createKeys(Batch.createRowRange(0, 10_000)), drawValues(10_000)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.MEMORY_LIMIT);
    assertThat(countUnknownKeys(index, 20)).isEqualTo(20);
  }

  @Test
  void startsEmptyAfterASkippedVersionAnotherTransactionOrANewColumn() {
    createIndexes("1MiB");
    List<Column> narrow = VALUES.subList(1, 3);

    assertThat(survivesAcquisition(createPartition(1, 3), 30, narrow)).isTrue();
    assertThat(survivesAcquisition(createPartition(1, 4), 30, VALUES)).isFalse();
    assertThat(survivesAcquisition(createPartition(1, 3), 31, VALUES)).isFalse();
    assertThat(survivesAcquisition(createPartition(1, 3), 30, createColumns(9, Types.INT)))
        .isFalse();
    assertThat(indexes.acquireIndex(createPartition(1, 2), 0, KEYS, VALUES)).isNull();
  }

  @Test
  void givesTheMemoryOfARarelyUsedIndexToABusyOne() {
    createIndexes("1MiB");
    putRange(acquireIndex(1, 2, VALUES), 0, 5_000);
    indexes.releaseIndex(1, /* keyCount= */ 5_000, /* refusedBytes= */ 0);

    for (long keyCount : new long[] {5_000, 1_000_000}) {
      assertThat(indexes.findVersion(1)).isPresent();
      var _ = acquireIndex(2, 2, VALUES);
      indexes.releaseIndex(2, keyCount, /* refusedBytes= */ budget.getLimit());
      indexes.releaseMemory(_ -> true);
    }

    assertThat(indexes.findVersion(1)).isEmpty();
    assertThat(budget.getUsedAmount()).isZero();
  }

  private boolean survivesAcquisition(Partition partition, long txnId, List<Column> columns) {
    indexes.dropIndex(1);
    KeyIndex index = acquireIndex(1, 2, VALUES);
    putRange(index, 0, 1);
    index.setVersion(3, 30);
    indexes.releaseIndex(1, /* keyCount= */ 1, /* refusedBytes= */ 0);
    return countUnknownKeys(indexes.acquireIndex(partition, txnId, KEYS, columns), 1) == 0;
  }

  private void createIndexes(String indexBytes) {
    Settings settings = Settings.DEFAULTS.with(AdmissionSettings.KEY_INDEX_BYTES, indexBytes);
    budget =
        new Admission(settings, new SimpleMeterRegistry(), loop, /* heapBytes= */ 256 << 20)
            .getMemory(MemoryShare.KEY_INDEX);
    indexes = new KeyIndexes(budget, loop);
  }

  private KeyIndex acquireIndex(long partitionId, long version, List<Column> columns) {
    return indexes.acquireIndex(createPartition(partitionId, version), 0, KEYS, columns);
  }

  private void putRange(KeyIndex index, int fromId, int toId) {
    index.putRows(0, createKeys(Batch.createRowRange(fromId, toId)), drawValues(toId - fromId));
  }

  private static int countUnknownKeys(KeyIndex index, int idCount) {
    Batch keys = createKeys(Batch.createRowRange(0, idCount));
    return index.findRows(0, keys, _ -> {}).unknownKeys().length;
  }

  /** NULL, the empty string and 0 all occur, and are different keys. */
  private static Batch createKeys(int[] ids) {
    List<String> names = Arrays.asList(null, "", "\0", "a", "aa");
    return createBatch(
        KEYS,
        ids.length,
        row -> new Object[] {names.get(ids[row] % 5), ids[row] < 5 ? null : ids[row] / 5 - 1L});
  }

  private Batch drawValues(int rowCount) {
    return createBatch(
        VALUES,
        rowCount,
        _ -> {
          BigInteger unscaled = new BigInteger(random.nextInt(120), random);
          Object[] values = {
            "é".repeat(random.nextInt(random.nextInt(20) == 0 ? 200 : 10)),
            random.nextLong() >> random.nextInt(Long.SIZE),
            List.of(-0.0, Double.NaN, 1.5).get(random.nextInt(3)),
            new BigDecimal(random.nextBoolean() ? unscaled : unscaled.negate(), 2)
          };
          Arrays.setAll(values, index -> random.nextInt(4) == 0 ? null : values[index]);
          return values;
        });
  }

  private static Batch createBatch(List<Column> columns, int rowCount, IntFunction<Object[]> rows) {
    BatchBuilder builder = new BatchBuilder(columns.stream().map(Column::getType).toList());
    IntStream.range(0, rowCount).mapToObj(rows).forEach(builder::appendValues);
    return builder.build();
  }

  private static List<Column> createColumns(int firstId, DataType... types) {
    return IntStream.range(0, types.length)
        .mapToObj(
            index -> Column.newBuilder().setColumnId(firstId + index).setType(types[index]).build())
        .toList();
  }

  private static Partition createPartition(long id, long version) {
    return new Partition(
        id,
        1,
        PartitionDefinition.getDefaultInstance(),
        new TabletLayout(1, 1, List.of(new Tablet(1, List.of()))),
        true,
        version,
        version,
        PartitionStatistics.EMPTY);
  }
}
