package io.yardmaster.consensus.raft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.LeaderChangeContext;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.consensus.JournalStateMachine;
import io.yardmaster.consensus.Leader;
import io.yardmaster.consensus.proto.JournalIdentity;
import io.yardmaster.consensus.storage.DurableState;
import io.yardmaster.consensus.storage.JournalIdentities;
import io.yardmaster.consensus.storage.PeerSets;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Receives the library's callbacks on the apply thread, and passes them on. */
final class StateMachineDriver<R> extends StateMachineAdapter {
  private final JournalStateMachine<R> stateMachine;
  private final RaftMember member;
  private final DurableState state;
  private final SnapshotManager snapshots;
  private final LeadershipTracker leadership;
  private final MemberWatchdog watchdog;
  private final Consumer<Throwable> fatalErrorHandler;
  private boolean identityProposed;

  /**
   * Connects an entry that this member appended to its caller. The library runs it only on failure.
   */
  record AppendClosure<R>(CompletableFuture<R> result) implements Closure {
    @Override
    public void run(Status status) {
      result.completeExceptionally(
          new YardmasterException(
              ErrorCode.NOT_MASTER,
              "The journal entry may or may not commit: " + status.getErrorMsg()));
    }
  }

  StateMachineDriver(
      JournalStateMachine<R> stateMachine,
      RaftMember member,
      DurableState state,
      SnapshotManager snapshots,
      LeadershipTracker leadership,
      MemberWatchdog watchdog,
      Consumer<Throwable> fatalErrorHandler) {
    this.watchdog = watchdog;
    this.stateMachine = stateMachine;
    this.member = member;
    this.state = state;
    this.snapshots = snapshots;
    this.leadership = leadership;
    this.fatalErrorHandler = fatalErrorHandler;
  }

  @Override
  public void onApply(Iterator entries) {
    try {
      for (; entries.hasNext(); entries.next()) {
        watchdog.recordApplyStart(entries.getIndex());
        applyEntry(entries);
      }
    } catch (RuntimeException | Error e) {
      fatalErrorHandler.accept(e);
      throw e;
    } finally {
      watchdog.recordApplyEnd();
    }
  }

  private void applyEntry(Iterator entry) {
    ByteBuffer data = entry.getData();
    if (data == null || !data.hasRemaining()) {
      return; // See RaftMember.appendEmptyEntry.
    }
    Optional<JournalIdentity> identity =
        JournalIdentities.parseEntry(entry.getTerm(), entry.getIndex(), data);
    if (identity.isPresent()) {
      try {
        state.commitIdentity(identity.get());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return;
    }
    snapshots.addAppliedBytes(data.remaining());
    // Replicators read the same buffer concurrently, so its position must not move.
    R outcome = stateMachine.apply(entry.getIndex(), entry.getTerm(), data.slice());
    proposeIdentityIfMissing();
    @SuppressWarnings("unchecked") // RaftJournal<R> creates the closures of all non-empty entries.
    AppendClosure<R> closure = (AppendClosure<R>) entry.done();
    if (closure != null) {
      closure.result().complete(outcome);
    }
  }

  private void proposeIdentityIfMissing() {
    if (!identityProposed
        && !state.getMember().hasJournalIdentity()
        && member.node().isLeader(false)
        && stateMachine.supportsJournalIdentity()) {
      identityProposed = true;
      member.appendIdentityEntry();
    }
  }

  @Override
  public void onSnapshotSave(SnapshotWriter writer, Closure done) {
    snapshots.saveSnapshot(writer, done);
  }

  @Override
  public boolean onSnapshotLoad(SnapshotReader reader) {
    try {
      snapshots.loadSnapshot(reader);
      return true;
    } catch (IOException | RuntimeException | Error e) {
      fatalErrorHandler.accept(e);
      return false;
    }
  }

  @Override
  public void onLeaderStart(long term) {
    identityProposed = false;
    proposeIdentityIfMissing();
    if (!leadership.tryStartLeading(term)) {
      member.abandonTerm(term);
    }
  }

  @Override
  public void onLeaderStop(Status status) {
    leadership.setLeader(Optional.empty());
  }

  @Override
  public void onStartFollowing(LeaderChangeContext context) {
    leadership.setLeader(
        Optional.of(new Leader(PeerSets.getAddress(context.getLeaderId()), context.getTerm())));
  }

  @Override
  public void onStopFollowing(LeaderChangeContext context) {
    leadership.setLeader(Optional.empty());
  }

  @Override
  public void onError(RaftException error) {
    fatalErrorHandler.accept(
        new YardmasterException(
            ErrorCode.INTERNAL_ERROR,
            "The journal stopped: " + error.getStatus().getErrorMsg(),
            error));
  }
}
