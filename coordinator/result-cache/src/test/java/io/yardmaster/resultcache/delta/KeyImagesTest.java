package io.yardmaster.resultcache.delta;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.yardmaster.admission.Admission;
import io.yardmaster.admission.MemoryShare;
import io.yardmaster.admission.RejectedException;
import io.yardmaster.admission.Reservation;
import io.yardmaster.common.Settings;
import io.yardmaster.common.ThreadEventLoop;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.PartitionStatistics;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.PartitionDefinition;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.metadata.replay.VersionChange;
import io.yardmaster.protocol.Column;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Partial updates that write only the key, for a reader of other columns. */
class KeyImagesTest {
  private static final Column KEY = Column.newBuilder().setType(Types.BIGINT).build();

  @Test
  void rejectsManyColumnsBeforeAllocatingThem() {
    List<Column> columns =
        IntStream.rangeClosed(1, 1_000)
            .mapToObj(id -> KEY.toBuilder().setColumnId(id).build())
            .toList();

    assertThatThrownBy(() -> createImages(columns, LongStream.range(0, 1_000).toArray()))
        .isInstanceOf(RejectedException.class);
  }

  @Test
  void rejectsCopiesOfLongStoredValue() {
    KeyImages images =
        createImages(
            List.of(Column.newBuilder().setColumnId(1).setType(Types.STRING).build()),
            new long[100]);
    images.addBeforeImages(
        Batch.of(1, Vector.of(Types.BIGINT, 0L), Vector.of(Types.STRING, "x".repeat(100_000))));

    assertThatThrownBy(images::foldWrites).isInstanceOf(RejectedException.class);
  }

  private static KeyImages createImages(List<Column> readerColumns, long[] keys) {
    TableDefinition definition =
        TableDefinition.newBuilder()
            .setKeyColumnCount(1)
            .addColumns(ColumnDefinition.newBuilder().setColumn(KEY))
            .build();
    Partition partition =
        new Partition(
            2,
            1,
            PartitionDefinition.getDefaultInstance(),
            new TabletLayout(1, 1, List.of()),
            true,
            1,
            1,
            PartitionStatistics.EMPTY);
    VisibleWrite.Rows write =
        new VisibleWrite.Rows(
            new VersionChange(partition, partition, 1, keys.length, false, Duration.ZERO),
            new ColumnRows(List.of(KEY), Batch.of(keys.length, Vector.wrap(Types.BIGINT, keys))),
            /* partial= */ true);
    try (ThreadEventLoop clock = new ThreadEventLoop("clock")) {
      Admission admission =
          new Admission(
              Settings.DEFAULTS, new SimpleMeterRegistry(), clock, /* heapBytes= */ 256 << 20);
      Table table = new Table(1, 1, "t", definition, PartitionIndex.EMPTY);
      return new KeyImages(
          table,
          ImageColumns.of(table, readerColumns),
          List.of(write),
          new Reservation(admission.getMemory(MemoryShare.DELTAS)));
    }
  }
}
