package io.yardmaster.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.yardmaster.consensus.JournalStateMachine;
import io.yardmaster.metadata.FeatureLevel;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.history.RocksDbStore;
import io.yardmaster.metadata.proto.JournalEntry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class SnapshotLabelsTest {
  /** Labels and the outcomes of commands share the history store, and both deduplicate retries. */
  @Test
  void snapshotOmitsWritesOfEntriesThatForcedRecoveryDiscards(@TempDir Path directory)
      throws IOException {
    assertSnapshotOmitsLaterWrites(directory, /* hasUndoLog= */ true);
  }

  @Test
  @ExpectedToFail(
      value = "RA9: a snapshot of an earlier release has no undo log, and keeps discarded labels",
      withExceptions = AssertionError.class)
  void snapshotOfEarlierReleaseOmitsDiscardedWrites(@TempDir Path directory) throws IOException {
    assertSnapshotOmitsLaterWrites(directory, /* hasUndoLog= */ false);
  }

  private static void assertSnapshotOmitsLaterWrites(Path directory, boolean hasUndoLog)
      throws IOException {
    try (RocksDbStore store = new RocksDbStore(directory.resolve("history"))) {
      MetadataStateMachine stateMachine = new MetadataStateMachine(store);
      applyCreateDatabase(stateMachine, 1, "kept");
      JournalStateMachine.Snapshot snapshot = stateMachine.captureSnapshot();
      applyCreateDatabase(stateMachine, 2, "retried");
      Path snapshotDirectory = Files.createDirectory(directory.resolve("snapshot"));
      snapshot.writeTo(snapshotDirectory);
      if (!hasUndoLog) {
        Files.move(snapshotDirectory.resolve("history-undo"), directory.resolve("unused"));
      }

      stateMachine.loadSnapshot(snapshotDirectory);
      applyCreateDatabase(stateMachine, 2, "other");
      applyCreateDatabase(stateMachine, 3, "retried");

      MetadataImage image = stateMachine.getImage();
      assertThat(image.catalog().databases()).hasSize(3);
      assertThat(
              stateMachine
                  .getTransactionStore(image)
                  .findCommandOutcome(ByteString.copyFromUtf8("kept")))
          .isPresent();
    }
  }

  /** {@code name} is also the request id. */
  private static void applyCreateDatabase(
      MetadataStateMachine stateMachine, long index, String name) {
    JournalEntry.Builder entry = JournalEntry.newBuilder().setFormatVersion(FeatureLevel.LOWEST);
    entry
        .addRecordsBuilder()
        .getCommandBuilder()
        .setRequestId(ByteString.copyFromUtf8(name))
        .getCommandBuilder()
        .getCreateDatabaseBuilder()
        .setName(name);
    stateMachine.apply(index, /* term= */ 1, ByteBuffer.wrap(entry.build().toByteArray()));
  }
}
