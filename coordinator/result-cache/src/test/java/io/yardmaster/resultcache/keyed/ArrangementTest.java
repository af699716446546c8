package io.yardmaster.resultcache.keyed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterators;
import com.google.common.collect.Multiset;
import io.yardmaster.engine.operator.MemoryPool;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.type.Values;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import io.yardmaster.resultcache.delta.Delta;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An arrangement has the rows of a model, at sizes that need several segments and merges. */
class ArrangementTest {
  private static final int KEY_COUNT = 30_000;
  private static final LocalDateTime START = LocalDateTime.parse("2026-03-08T06:00:00");
  private static final int TIME_COLUMN = 1;

  private final SplittableRandom random = new SplittableRandom(1);
  private final MemoryPool memory = new MemoryPool("testBytes", Long.MAX_VALUE);
  private final List<List<Object>> model = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hasTheRowsOfEachVersion(boolean hasStringKey) {
    KeyedColumns layout = createLayout(hasStringKey ? Types.STRING : Types.BIGINT);
    Arrangement rows = new Arrangement(layout, 0, List.of());
    int largeMergeCount = 0;
    for (int version = 1; version <= 30; version++) {
      Arrangement previous = rows;
      Multiset<List<Object>> previousModel = HashMultiset.create(model);
      Delta delta = changeModel(layout, version, version == 1 ? 70_000 : random.nextInt(6_000));

      rows = rows.applyDeltas(version, layout, List.of(delta)).mergeSmallRuns();
      List<HashRun> dueRuns = rows.findLargeMerge();
      if (!dueRuns.isEmpty()) {
        HashRun.Merge merge = new HashRun.Merge(layout, dueRuns, memory);
        IntStream.range(0, merge.getStepCount()).forEach(merge::runStep);
        rows = rows.replaceRuns(dueRuns, merge.finishRun());
        largeMergeCount++;
      }

      assertKeysAndBound(rows);
      if (version % 10 == 0) {
        assertThat(readAllRows(rows).equals(HashMultiset.create(model))).isTrue();
        assertThat(readAllRows(previous).equals(previousModel)).isTrue();
        Arrangement decoded =
            Arrangement.decodeChunks(
                layout,
                version,
                Iterators.transform(rows.encodeChunks().iterator(), ByteBuffer::wrap));
        assertThat(readAllRows(decoded).equals(HashMultiset.create(model))).isTrue();
        assertKeysAndBound(decoded);
        Arrangement reverted = rows.applyDeltas(version - 1, layout, List.of(delta.invert()));
        assertThat(readAllRows(reverted).equals(previousModel)).isTrue();
      }
    }
    assertThat(largeMergeCount).isGreaterThan(1);
    assertThat(rows.runs()).hasSizeLessThan(8);
  }

  @Test
  void failsIfADeltaRemovesAnUnknownRow() {
    KeyedColumns layout = createLayout(Types.BIGINT);
    Delta removal = changeModel(layout, 1, 10).invert();
    Arrangement rows =
        new Arrangement(layout, 0, List.of()).applyDeltas(1, layout, List.of(removal));

    assertThatThrownBy(() -> readAllRows(rows)).hasMessageContaining("removes an unknown row");
  }

  /** The dictionary has 20 kB, and a copy of the rows 100 MB. */
  @Test
  void mergesAndReadsALongRepeatedStringWithinTheMemoryLimit() {
    KeyedColumns layout =
        new KeyedColumns(List.of(createColumn(0, Types.BIGINT), createColumn(1, Types.STRING)), 0);
    int rowCount = 5_000;
    Batch batch =
        Batch.of(
            rowCount,
            Vector.wrap(Types.BIGINT, LongStream.range(0, rowCount).toArray()),
            Vector.of(Types.STRING, "x".repeat(20_000)).repeat(0, rowCount));
    HashRun run = HashRun.ofRows(layout, List.of(batch));
    Arrangement rows = new Arrangement(layout, 1, List.of(run, run));
    MemoryPool smallPool = new MemoryPool("testBytes", 16 << 20);

    assertThat(rows.mergeSmallRuns().runs()).hasSize(2);
    HashRun.Merge merge = new HashRun.Merge(layout, rows.findLargeMerge(), smallPool);
    IntStream.range(0, merge.getStepCount()).forEach(merge::runStep);

    assertThat(HashRun.countRows(List.of(merge.finishRun()))).isEqualTo(2L * rowCount);
    try (ReadLimit limit = new ReadLimit(Long.MAX_VALUE, smallPool)) {
      assertThatThrownBy(
              () -> rows.readKeys(KeySet.ofPrefix(0, 0), new RowCollector(layout, limit)))
          .hasMessageContaining("Memory limit exceeded");
    }
    try (ReadLimit limit = new ReadLimit(Long.MAX_VALUE, smallPool)) {
      KeySet keys = KeySet.ofKeys(List.of(batch.getColumn(0)));
      assertThatThrownBy(() -> rows.readKeys(keys, new RowCollector(layout, limit)))
          .hasMessageContaining("Memory limit exceeded");
    }
    assertThat(smallPool.getReservedBytes()).isZero();
  }

  private static Column createColumn(int columnId, DataType type) {
    return Column.newBuilder().setColumnId(columnId).setType(type).build();
  }

  private void assertKeysAndBound(Arrangement rows) {
    KeyedColumns layout = rows.layout();
    Set<Object> keys = new HashSet<>();
    IntStream.range(0, 300).forEach(_ -> keys.add(generateRow(layout).getFirst()));
    Vector keyVector = Vector.of(layout.getKey().getType(), keys.toArray());
    // NULL has the hash of 0 or of the empty string, which no key has.
    assertThat(readKeys(rows, KeySet.ofKeys(List.of(keyVector))))
        .isEqualTo(filterModel(row -> keys.contains(row.getFirst())));

    LocalDateTime bound = START.plusSeconds(995);
    Batch later =
        rows.readRowsAbove(
            layout.columns().get(TIME_COLUMN),
            Values.toLong(bound),
            layout,
            new ReadLimit(Long.MAX_VALUE, memory));
    assertThat(convertRows(List.of(WeightedRows.expandRows(later, 1))))
        .isEqualTo(
            filterModel(
                row -> row.get(TIME_COLUMN) instanceof LocalDateTime time && time.isAfter(bound)));
  }

  private Multiset<List<Object>> filterModel(Predicate<List<Object>> predicate) {
    return HashMultiset.create(model.stream().filter(predicate).toList());
  }

  private Multiset<List<Object>> readAllRows(Arrangement rows) {
    int prefixBits = random.nextInt(8);
    Multiset<List<Object>> allRows = HashMultiset.create();
    for (long prefix = 0; prefix < 1L << prefixBits; prefix++) {
      allRows.addAll(readKeys(rows, KeySet.ofPrefix(prefix, prefixBits)));
    }
    return allRows;
  }

  private Multiset<List<Object>> readKeys(Arrangement rows, KeySet keys) {
    RowCollector collector = new RowCollector(rows.layout(), new ReadLimit(Long.MAX_VALUE, memory));
    rows.readKeys(keys, collector);
    return convertRows(List.of(WeightedRows.expandRows(collector.sumRows(), 1)));
  }

  private static Multiset<List<Object>> convertRows(List<Batch> batches) {
    Multiset<List<Object>> rows = HashMultiset.create();
    batches.forEach(
        batch ->
            IntStream.range(0, batch.getRowCount()).forEach(row -> rows.add(batch.getRow(row))));
    return rows;
  }

  private Delta changeModel(KeyedColumns layout, long version, int addedRowCount) {
    BatchBuilder removed = new BatchBuilder(layout.getTypes());
    BatchBuilder added = new BatchBuilder(layout.getTypes());
    for (int count = 0; count < addedRowCount / 2 && version > 1; count++) {
      Collections.swap(model, random.nextInt(model.size()), model.size() - 1);
      removed.appendValues(model.removeLast().toArray());
    }
    for (int count = 0; count < addedRowCount; count++) {
      model.add(generateRow(layout));
      added.appendValues(model.getLast().toArray());
    }
    return new Delta(version, version, removed.build(), added.build());
  }

  private List<Object> generateRow(KeyedColumns layout) {
    long key = 1L + random.nextInt(KEY_COUNT);
    List<Object> row =
        Arrays.asList(
            layout.getKey().getType().equals(Types.STRING) ? "k" + key : (Object) key,
            START.plusSeconds(random.nextInt(1000)),
            List.of(0.0, -0.0, Double.NaN, 1.5).get(random.nextInt(4)),
            new BigDecimal(random.nextInt(500) == 0 ? "-99999999999999999999999.25" : "3.50"));
    if (random.nextInt(50) == 0) {
      row.set(random.nextInt(row.size()), null);
    }
    return row;
  }

  private static KeyedColumns createLayout(DataType keyType) {
    List<Column> columns = new ArrayList<>();
    for (DataType type :
        List.of(keyType, Types.DATETIME, Types.DOUBLE, Types.createDecimal(30, 2))) {
      columns.add(createColumn(columns.size(), type));
    }
    return new KeyedColumns(columns, 0);
  }
}
