package io.yardmaster.storagenode.conformance;

import static io.yardmaster.storagenode.harness.TestMessages.DUPLICATE_SCHEMA;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.storagenode.rowset.Block;
import io.yardmaster.storagenode.rowset.Definitions;
import io.yardmaster.storagenode.rowset.Run;
import io.yardmaster.storagenode.store.Change;
import io.yardmaster.storagenode.store.Replica;
import io.yardmaster.storagenode.store.ReplicaIds;
import io.yardmaster.storagenode.store.SpaceReclaimer;
import io.yardmaster.storagenode.store.StagedRowset;
import io.yardmaster.storagenode.store.Store;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Drives the store directly, because no call can start reclamation between a write and its sync.
 */
class ReclamationConformanceTest {
  private static final byte[] CONTENT = "acknowledged rows".getBytes(UTF_8);
  private static final int SEGMENT_BYTES = 1 << 20;

  @Test
  void w3KeepsARowsetWhoseSegmentIsReclaimedBeforeItsSync(@TempDir Path directory)
      throws IOException {
    try (Store store = new Store(directory, Runnable::run)) {
      Block block = stageBlock(store);
      // The next write opens another segment, and leaves this one mostly garbage.
      store.update(mutation -> mutation.appendBlock(new byte[SEGMENT_BYTES]));

      new SpaceReclaimer(store, Duration.ofHours(1), Duration.ofHours(1)).reclaimSpace();
      store.commit();

      assertThat(store.getSegments().readBytes(block.getAddress(), block.getLength()))
          .isEqualTo(CONTENT);
    }
  }

  /** Creates a durable replica, and stages a rowset of one block without syncing it. */
  private static Block stageBlock(Store store) {
    Definitions definitions = store.getDefinitions();
    Replica replica =
        Replica.createEmpty(
            new ReplicaIds(1, 2, 3, 4), definitions.internSchema(DUPLICATE_SCHEMA.toByteString()));
    store.update(mutation -> mutation.applyChange(new Change.AddReplica(replica)));
    store.commit();
    try (Store.BlockWriter writer = store.openBlockWriter()) {
      Block block = writer.writeBlock(CONTENT, 1);
      Run run =
          new Run(
              definitions.internLayout(DUPLICATE_SCHEMA.getColumnsList(), false),
              List.of(block),
              true);
      store.update(
          mutation ->
              mutation.applyChange(
                  new Change.StageRowset(
                      replica.getTabletId(), new StagedRowset(5, 1, List.of(run)))));
      return block;
    }
  }
}
