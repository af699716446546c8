package io.yardmaster.master.repair;

import io.yardmaster.master.context.MasterContext;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.proto.ReplicaChange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Keeps a table's replica changes from being in flight ahead of its {@code Visible} records. Replay
 * refuses such a record (S6), and many concurrent repairs would refuse each repetition too.
 */
final class ReplicaChangeGate {
  private static final class TableChanges {
    int inFlightCount;
    final List<Runnable> waitingPublications = new ArrayList<>();
    final List<Runnable> waitingChanges = new ArrayList<>();
  }

  private final MasterContext masterContext;

  /** Has only the tables with a change in flight. */
  private final Map<Long, TableChanges> changesByTableId = new HashMap<>();

  ReplicaChangeGate(MasterContext masterContext) {
    this.masterContext = masterContext;
  }

  /** Journals {@code change} at once, or else after the publications that are waiting. */
  void proposeChange(long tableId, ReplicaChange change, Consumer<Outcome> callback) {
    TableChanges changes = changesByTableId.computeIfAbsent(tableId, _ -> new TableChanges());
    if (!changes.waitingPublications.isEmpty()) {
      changes.waitingChanges.add(() -> proposeChange(tableId, change, callback));
      return;
    }
    changes.inFlightCount++;
    masterContext.propose(
        JournalRecord.newBuilder().setReplicaChange(change),
        outcome -> {
          if (--changes.inFlightCount == 0) {
            changesByTableId.remove(tableId);
            changes.waitingPublications.forEach(Runnable::run);
            changes.waitingChanges.forEach(Runnable::run);
          }
          callback.accept(outcome);
        });
  }

  /** Runs {@code publication} as soon as the image has all proposed changes of the table. */
  void runAfterChanges(long tableId, Runnable publication) {
    TableChanges changes = changesByTableId.get(tableId);
    if (changes == null) {
      publication.run();
    } else {
      changes.waitingPublications.add(publication);
    }
  }
}
