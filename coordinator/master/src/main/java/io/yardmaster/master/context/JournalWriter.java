package io.yardmaster.master.context;

import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.JournalEntry;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.replay.AppliedEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Batches records into journal entries without a timer: a record leaves as soon as the loop has run
 * the tasks that are already queued, unless the pipeline is full.
 */
final class JournalWriter {
  private static final int MAX_ENTRIES_IN_FLIGHT = 4;
  private static final int TARGET_ENTRY_BYTES = 256 << 10;
  private static final int MAX_QUEUED_BYTES = 32 << 20;

  private record Proposal(
      JournalRecord record, boolean sharesEntryWithPrevious, Consumer<Outcome> callback) {}

  private final MasterEnvironment environment;
  private final long raftTerm;
  private final Executor termExecutor;
  private final Queue<Proposal> queue = new ArrayDeque<>();
  private MetadataImage image;

  /** The feature level after the entries that have been appended, committed or not. */
  private int formatVersion;

  private long queuedBytes;
  private int entriesInFlight;
  private boolean flushQueued;

  JournalWriter(MasterEnvironment environment, long raftTerm, Executor termExecutor) {
    this.environment = environment;
    this.raftTerm = raftTerm;
    this.termExecutor = termExecutor;
    image = environment.stateMachine().getImage();
    formatVersion = image.featureLevel();
  }

  /** Returns the image after the last entry of this writer, never that of a later master. */
  MetadataImage getImage() {
    return image;
  }

  boolean isOverloaded() {
    return queuedBytes > MAX_QUEUED_BYTES;
  }

  void propose(JournalRecord record, boolean sharesEntryWithPrevious, Consumer<Outcome> callback) {
    queue.add(new Proposal(record, sharesEntryWithPrevious, callback));
    queuedBytes += record.getSerializedSize();
    if (!flushQueued) {
      flushQueued = true;
      termExecutor.execute(
          () -> {
            flushQueued = false;
            flush();
          });
    }
  }

  private void flush() {
    while (!queue.isEmpty() && entriesInFlight < MAX_ENTRIES_IN_FLIGHT) {
      JournalEntry.Builder entry =
          JournalEntry.newBuilder().setTimeMillis(environment.loop().currentTimeMillis());
      List<Proposal> batch = new ArrayList<>();
      int entryBytes = 0;
      while (!queue.isEmpty()
          && (entryBytes < TARGET_ENTRY_BYTES || queue.element().sharesEntryWithPrevious())) {
        Proposal proposal = queue.remove();
        batch.add(proposal);
        entry.addRecords(proposal.record());
        formatVersion = Math.max(formatVersion, proposal.record().getRaiseFeatureLevel());
        entryBytes += proposal.record().getSerializedSize();
      }
      queuedBytes -= entryBytes;
      entriesInFlight++;
      // A failed append ends the term, so it needs no handling here.
      environment
          .journal()
          .append(raftTerm, entry.setFormatVersion(formatVersion).build().toByteArray())
          .thenAccept(applied -> termExecutor.execute(() -> completeBatch(batch, applied)));
    }
  }

  private void completeBatch(List<Proposal> batch, AppliedEntry applied) {
    entriesInFlight--;
    image = applied.image();
    formatVersion = Math.max(formatVersion, image.featureLevel());
    for (int index = 0; index < batch.size(); index++) {
      batch.get(index).callback().accept(applied.outcomes().get(index));
    }
    flush();
  }
}
