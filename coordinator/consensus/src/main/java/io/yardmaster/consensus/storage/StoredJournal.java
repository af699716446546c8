package io.yardmaster.consensus.storage;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.google.common.io.MoreFiles;
import io.yardmaster.consensus.JournalStateMachine;
import io.yardmaster.consensus.proto.LogPosition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Reads a member's journal from its files, without Raft and without changing them. */
public final class StoredJournal {
  private static final int MAX_ATTEMPT_COUNT = 10;

  private StoredJournal() {}

  /**
   * Loads the latest snapshot into the empty {@code stateMachine}, and applies the whole log. The
   * disk does not record whether the last entries were committed. If the member is running and
   * replaces files that the replay needs, it restarts from the latest snapshot.
   */
  public static void replayJournal(JournalDirectory directory, JournalStateMachine<?> stateMachine)
      throws IOException {
    for (int attemptCount = 1; ; attemptCount++) {
      Set<Path> paths = listPaths(directory);
      try {
        replayFiles(directory, stateMachine);
        return;
      } catch (IOException | UncheckedIOException e) {
        // Only a snapshot resets stateMachine.
        if (attemptCount == MAX_ATTEMPT_COUNT
            || listPaths(directory).equals(paths)
            || directory.findLatestSnapshot().isEmpty()) {
          throw e;
        }
      }
    }
  }

  private static Set<Path> listPaths(JournalDirectory directory) throws IOException {
    Set<Path> paths = new HashSet<>();
    for (Path parent : List.of(directory.snapshotsDirectory(), directory.logDirectory())) {
      if (Files.isDirectory(parent)) {
        paths.addAll(MoreFiles.listFiles(parent));
      }
    }
    return paths;
  }

  private static void replayFiles(JournalDirectory directory, JournalStateMachine<?> stateMachine)
      throws IOException {
    LogPosition.Builder snapshotPosition = LogPosition.newBuilder();
    Optional<SnapshotDirectory> snapshot = directory.findLatestSnapshot();
    if (snapshot.isPresent()) {
      SnapshotMeta meta = snapshot.get().verifyFiles();
      stateMachine.loadSnapshot(snapshot.get().directory().resolve("state"));
      // The member deletes a replaced snapshot file by file, so stateMachine may lack some.
      if (!directory.findLatestSnapshot().equals(snapshot)) {
        throw new IOException("The coordinator has replaced " + snapshot.get().directory());
      }
      snapshotPosition.setTerm(meta.getLastIncludedTerm()).setIndex(meta.getLastIncludedIndex());
    }
    LogScanner.scanLog(
        directory.logDirectory(),
        snapshotPosition.build(),
        entry -> {
          ByteBuffer data = entry.getData();
          if (entry.getType() == EntryType.ENTRY_TYPE_DATA
              && data != null
              && data.hasRemaining()
              && JournalIdentities.parseEntry(
                      entry.getId().getTerm(), entry.getId().getIndex(), data)
                  .isEmpty()) {
            var _ = stateMachine.apply(entry.getId().getIndex(), entry.getId().getTerm(), data);
          }
        });
  }
}
