package io.yardmaster.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.yardmaster.admission.Admission;
import io.yardmaster.admission.Budget;
import io.yardmaster.admission.MemoryShare;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Settings;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.ingest.lookup.KeyLookup;
import io.yardmaster.ingest.lookup.NewKeyRule;
import io.yardmaster.ingest.lookup.SumBoundScanner;
import io.yardmaster.ingest.lookup.ValidatingLoadWriter;
import io.yardmaster.ingest.row.RowSelection;
import io.yardmaster.ingest.transaction.CommitOptions;
import io.yardmaster.ingest.transaction.RowBuffer;
import io.yardmaster.ingest.transaction.TransactionContext;
import io.yardmaster.ingest.transaction.WriteSchema;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.LoadLabel;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import java.time.Duration;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

class KeyLookupTest {
  private final FakeCluster cluster = new FakeCluster(1, 3);
  private final Table table = cluster.master.createTable(2, 1, cluster.random);
  private final TransactionContext context = cluster.getService(0).getTransactionContext();
  private final Budget memory =
      new Admission(Settings.DEFAULTS, new SimpleMeterRegistry(), cluster.loop)
          .getMemory(MemoryShare.LOADS);
  private final KeyLookup lookup =
      new KeyLookup(context, (_, _, _, _) -> {}, memory, new SumBoundScanner());

  @Test
  void abortsValidatingLoadWriterWhoseCommitThrows() {
    WriteSchema schema = WriteSchema.ofAllColumns(table);
    ValidatingLoadWriter stream =
        new ValidatingLoadWriter(lookup, schema, CommitOptions.UNCONDITIONAL, Optional.empty());
    RowBuffer buffer = new RowBuffer(schema);
    buffer.appendRows(
        table.getPartition("p0").id(),
        Batch.of(1, Vector.of(Types.BIGINT, 0L), Vector.of(Types.BIGINT, 1L)));
    cluster.loop.advanceMillis(0);
    stream.writeRows(buffer.takeRows(), () -> context.createDeadline(Duration.ofMinutes(1)));
    cluster.loop.advanceMillis(100);
    var timeout = new YardmasterException(ErrorCode.TIMEOUT, "The load exceeded its timeout");
    LongSupplier expiredDeadline =
        () -> {
          throw timeout;
        };

    assertThatThrownBy(
            () -> stream.commit(buffer.takeRows(), LoadLabel.getDefaultInstance(), expiredDeadline))
        .isSameAs(timeout);
    cluster.loop.advanceMillis(100);

    assertThat(cluster.master.aborts).hasSize(1);
  }

  @Test
  void keyIsNotNewWhileItsPartitionHasUnpublishedCommit() {
    cluster.master.publishes = false;
    cluster.submitLoad(0, table, "a", /* id= */ 7, 0);
    cluster.loop.advanceMillis(10);

    assertThatThrownBy(() -> isRejectedAsNew(/* day= */ 0))
        .isInstanceOfSatisfying(
            YardmasterException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.TIMEOUT));
    assertThat(isRejectedAsNew(/* day= */ 1)).isTrue();
  }

  /** The update omits a NOT NULL column, and no row is visible. */
  private boolean isRejectedAsNew(long day) {
    TableDefinition.Builder definition =
        table.definition().toBuilder().setKeyColumnCount(2).setDeleteMarkerColumnId(2);
    for (DataType type : List.of(Types.BOOLEAN, Types.BIGINT)) {
      definition.addColumns(
          ColumnDefinition.newBuilder()
              .setColumn(
                  Column.newBuilder().setColumnId(definition.getColumnsCount()).setType(type)));
    }
    WriteSchema schema =
        WriteSchema.of(table, definition.getColumnsList().subList(0, 3), /* partial= */ true);
    NewKeyRule rule =
        NewKeyRule.find(
                table.withDefinition(definition.build()),
                schema,
                LocalDateTime.MIN,
                /* twoPhase= */ false)
            .orElseThrow();
    RowSelection selection = new RowSelection((_, _) -> {});
    lookup.rejectNewKeys(
        rule,
        List.of(),
        Batch.of(
            1,
            Vector.of(Types.BIGINT, day),
            Vector.of(Types.BIGINT, 7L),
            Vector.of(Types.BOOLEAN, false)),
        selection,
        /* deadlineNanos= */ 0);
    return !selection.isSelected(0);
  }
}
