package io.yardmaster.ingest.stream;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.yardmaster.cluster.MetadataView;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ColumnChangesTest {
  private static final Table TABLE =
      new Table(2, 1, "scans", TableDefinition.getDefaultInstance(), PartitionIndex.EMPTY);

  private long readByteCount;

  @Test
  void startsReadBarrierOnlyForBlockThatArrivedAfterThePreviousOne() {
    List<Long> barrierPositions = new ArrayList<>();
    MetadataView metadata =
        Reflection.newProxy(
            MetadataView.class,
            (_, method, _) -> {
              if (!method.getName().equals("awaitReadBarrier")) {
                return MetadataImage.EMPTY;
              }
              barrierPositions.add(readByteCount);
              return CompletableFuture.completedFuture(MetadataImage.EMPTY);
            });
    ColumnChanges changes =
        new ColumnChanges(
            metadata,
            TABLE,
            /* startJournalIndex= */ 0,
            /* history= */ null,
            () -> readByteCount,
            () -> readByteCount + 200);

    for (readByteCount = 100; readByteCount <= 700; readByteCount += 100) {
      assertThat(changes.findModifiedTable(TABLE)).isEmpty();
    }

    assertThat(barrierPositions).containsExactly(100L, 400L, 700L);
  }
}
