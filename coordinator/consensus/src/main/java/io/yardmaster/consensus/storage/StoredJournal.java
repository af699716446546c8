package io.yardmaster.consensus.storage;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import io.yardmaster.consensus.JournalStateMachine;
import io.yardmaster.consensus.proto.LogPosition;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;

/** Reads a member's journal from its files, without Raft and without changing them. */
public final class StoredJournal {
  private StoredJournal() {}

  /**
   * Loads the latest snapshot into the empty {@code stateMachine}, and applies the whole log. The
   * disk does not record whether the last entries were committed. If the member is running, a
   * concurrent snapshot can fail the call.
   */
  public static void replayJournal(JournalDirectory directory, JournalStateMachine<?> stateMachine)
      throws IOException {
    LogPosition.Builder snapshotPosition = LogPosition.newBuilder();
    Optional<SnapshotDirectory> snapshot = directory.findLatestSnapshot();
    if (snapshot.isPresent()) {
      SnapshotMeta meta = snapshot.get().verifyFiles();
      stateMachine.loadSnapshot(snapshot.get().directory().resolve("state"));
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
