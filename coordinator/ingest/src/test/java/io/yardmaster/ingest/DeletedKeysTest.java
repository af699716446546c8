package io.yardmaster.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.yardmaster.admission.Admission;
import io.yardmaster.admission.Budget;
import io.yardmaster.admission.MemoryShare;
import io.yardmaster.common.Settings;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.ingest.lookup.DeletedKeys;
import io.yardmaster.ingest.lookup.NewKeyRule;
import io.yardmaster.ingest.transaction.WriteSchema;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import java.time.LocalDateTime;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DeletedKeysTest {
  private final Budget budget =
      new Admission(
              Settings.DEFAULTS,
              new SimpleMeterRegistry(),
              new VirtualLoop(),
              /* heapBytes= */ 8 << 20)
          .getMemory(MemoryShare.LOADS);
  private final DeletedKeys keys = new DeletedKeys(createRule(), budget);

  @Test
  void findsOnlyWritesThatFollowTheDeletion() {
    keys.addRows(
        Batch.of(
            4,
            Vector.of(Types.BIGINT, 1L, 2L, 2L, 3L),
            Vector.of(Types.BOOLEAN, true, false, true, false)));
    keys.requireNoRewrittenKey();

    keys.addRows(createRows(2, 3, /* isDeletion= */ false));

    assertThatThrownBy(keys::requireNoRewrittenKey).hasMessageStartingWith("Key [2]");
  }

  @Test
  void anyNumberOfDeletionsLeavesMemoryForOtherLoads() {
    for (long start = 0; start < 200_000; start += 1_000) {
      keys.addRows(createRows(start, start + 1_000, /* isDeletion= */ true));
      assertThat(budget.getUsedAmount()).isLessThan(budget.getLimit() / 2);
    }
    keys.requireNoRewrittenKey();

    keys.addRows(createRows(0, 1, /* isDeletion= */ false));

    assertThatThrownBy(keys::requireNoRewrittenKey).hasMessageContaining("cannot track");
  }

  private static Batch createRows(long start, long end, boolean isDeletion) {
    long[] ids = LongStream.range(start, end).toArray();
    return Batch.of(
        ids.length,
        Vector.wrap(Types.BIGINT, ids),
        Vector.of(Types.BOOLEAN, isDeletion).repeat(0, ids.length));
  }

  /** The update writes the key and the delete marker, and omits a NOT NULL column. */
  private static NewKeyRule createRule() {
    TableDefinition.Builder definition =
        TableDefinition.newBuilder().setKeyColumnCount(1).setDeleteMarkerColumnId(1);
    for (DataType type : List.of(Types.BIGINT, Types.BOOLEAN, Types.BIGINT)) {
      definition.addColumns(
          ColumnDefinition.newBuilder()
              .setColumn(
                  Column.newBuilder().setColumnId(definition.getColumnsCount()).setType(type)));
    }
    Table table = new Table(1, 1, "t", definition.build(), PartitionIndex.EMPTY);
    WriteSchema schema =
        WriteSchema.of(table, definition.getColumnsList().subList(0, 2), /* partial= */ true);
    return NewKeyRule.find(table, schema, LocalDateTime.MIN, /* twoPhase= */ false).orElseThrow();
  }
}
