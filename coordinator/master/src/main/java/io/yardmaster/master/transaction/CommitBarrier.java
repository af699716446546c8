package io.yardmaster.master.transaction;

import io.yardmaster.master.context.MasterContext;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.ReplicasCreated;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Keeps commits and the DDL that conflicts with them from being in flight together. The master can
 * therefore check each against the committed image, at any feature level.
 */
final class CommitBarrier {
  private final MasterContext masterContext;
  private final Queue<Runnable> waitingCommits = new ArrayDeque<>();

  /** The first one is running. */
  private final Queue<Consumer<Runnable>> exclusiveTasks = new ArrayDeque<>();

  CommitBarrier(MasterContext masterContext) {
    this.masterContext = masterContext;
  }

  /** Runs {@code task} at once, or after the current exclusive task. */
  void runShared(Runnable task) {
    if (exclusiveTasks.isEmpty()) {
      task.run();
    } else {
      waitingCommits.add(task);
    }
  }

  /** Runs {@code task} with no commit in flight. Commits wait until it has run its argument. */
  void runExclusive(Consumer<Runnable> task) {
    exclusiveTasks.add(task);
    if (exclusiveTasks.size() == 1) {
      startExclusiveTask();
    }
  }

  /** Calls back once every commit that was accepted before this call is in the image. */
  void awaitEarlierCommits(Runnable callback) {
    runShared(() -> awaitProposedRecords(callback));
  }

  private void startExclusiveTask() {
    awaitProposedRecords(() -> exclusiveTasks.element().accept(this::finishExclusiveTask));
  }

  private void finishExclusiveTask() {
    while (!waitingCommits.isEmpty()) {
      waitingCommits.remove().run();
    }
    exclusiveTasks.remove();
    if (!exclusiveTasks.isEmpty()) {
      startExclusiveTask();
    }
  }

  private void awaitProposedRecords(Runnable callback) {
    // A record without effect follows those that are still in flight.
    masterContext.propose(
        JournalRecord.newBuilder().setReplicasCreated(ReplicasCreated.getDefaultInstance()),
        _ -> callback.run());
  }
}
