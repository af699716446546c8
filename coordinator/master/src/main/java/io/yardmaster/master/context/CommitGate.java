package io.yardmaster.master.context;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Rewrites;
import io.yardmaster.metadata.TransactionTables;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.ReplicasCreated;
import io.yardmaster.metadata.proto.TransactionStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The only thing that holds records back from the journal. A {@link Hold} has a scope, a reason and
 * possibly a lease. Holds are soft state: they end with the term, and no safety rule depends on one
 * outliving its lease.
 *
 * <p>Records that wait for a hold keep their order, and pass before a later hold of the same reason
 * begins.
 */
public final class CommitGate {
  /** In a scope: the commits into every table. */
  public static final long ALL_TABLES = Long.MIN_VALUE;

  /** In a scope: every command. */
  public static final long ALL_COMMANDS = Long.MIN_VALUE + 1;

  /** What a hold does to the records in its scope. */
  private enum Effect {
    DELAYS_COMMITS,
    DELAYS_VISIBILITY,
    REFUSES_COMMITS
  }

  public enum Reason {
    /** The master checks a command against an image that no record in flight can change. */
    CATALOG_CHANGE(Effect.DELAYS_COMMITS, /* isExclusive= */ true),

    /** A read-modify-write has lost to other commits, and runs again (S4). */
    READ_MODIFY_WRITE(Effect.DELAYS_COMMITS, /* isExclusive= */ true),

    /** A rewrite applies the last loads to its targets, and then switches to those. */
    REWRITE_SWITCH(Effect.DELAYS_COMMITS, /* isExclusive= */ false),
    /** A repair needs a slow node's reply before the next commit outdates it (S9). */
    REPLICA_OBSERVATION(Effect.DELAYS_COMMITS, /* isExclusive= */ false),

    /** Replay would refuse a {@code Visible} record behind a replica change in flight (S6). */
    REPLICA_CHANGE(Effect.DELAYS_VISIBILITY, /* isExclusive= */ false),

    /** An INSERT OVERWRITE would fail if a load committed into the partitions that it replaces. */
    OVERWRITE(Effect.REFUSES_COMMITS, /* isExclusive= */ false);

    private final Effect effect;

    /** Two holds of this reason with a common scope follow each other. */
    private final boolean isExclusive;

    Reason(Effect effect, boolean isExclusive) {
      this.effect = effect;
      this.isExclusive = isExclusive;
    }
  }

  /**
   * The request for a hold.
   *
   * @param scope ids of tables and, only for {@link Reason#OVERWRITE}, of partitions
   * @param lease the time after which it ends by itself; null if a journal outcome ends it
   * @param isExempt selects the commit that passes the hold, and ends it
   */
  public record HoldRequest(
      Reason reason, Set<Long> scope, @Nullable Duration lease, Predicate<Commit> isExempt) {
    public HoldRequest(Reason reason, Set<Long> scope, @Nullable Duration lease) {
      this(reason, scope, lease, _ -> false);
    }
  }

  /** A granted {@link HoldRequest}. */
  public final class Hold {
    private final HoldRequest request;
    private final long sequenceNumber = nextSequenceNumber++;
    private final List<Runnable> waitingRecords = new ArrayList<>();
    private final List<Runnable> waitingHolds = new ArrayList<>();
    private final List<Runnable> releaseListeners = new ArrayList<>();
    private boolean isReleased;

    private Hold(HoldRequest request) {
      this.request = request;
    }

    public boolean isReleased() {
      return isReleased;
    }

    /** Runs {@code listener} when this active hold ends, before anything that has waited for it. */
    public void addReleaseListener(Runnable listener) {
      releaseListeners.add(listener);
    }

    /** Idempotent. */
    public void release() {
      if (!isReleased) {
        isReleased = true;
        request.scope().forEach(id -> holdsByScopeId.remove(id, this));
        releaseListeners.forEach(Runnable::run);
        waitingRecords.forEach(Runnable::run);
        waitingHolds.forEach(Runnable::run);
      }
    }
  }

  /** Their holds protect no target of a rewrite. */
  private static final Set<Reason> REASONS_OF_SOURCES =
      Set.of(Reason.READ_MODIFY_WRITE, Reason.REWRITE_SWITCH);

  private final MasterContext masterContext;
  private final SetMultimap<Long, Hold> holdsByScopeId = LinkedHashMultimap.create();
  private long nextSequenceNumber;

  CommitGate(MasterContext masterContext) {
    this.masterContext = masterContext;
  }

  /** Calls back once the hold has begun. Records that have passed may still be in flight. */
  public void acquireHold(HoldRequest request, Consumer<Hold> callback) {
    Hold earlier =
        findOldestHold(
            request.scope(),
            hold ->
                hold.request.reason() == request.reason()
                    && (request.reason().isExclusive || !hold.waitingRecords.isEmpty()));
    if (earlier != null) {
      earlier.waitingHolds.add(() -> acquireHold(request, callback));
      return;
    }
    Hold hold = new Hold(request);
    request.scope().forEach(id -> holdsByScopeId.put(id, hold));
    Duration lease = request.lease();
    if (lease != null) {
      hold.addReleaseListener(masterContext.schedule(lease, hold::release)::cancel);
    }
    callback.accept(hold);
  }

  /** Ends the holds that have {@code reason} and exactly {@code scope}. */
  public void releaseHolds(Reason reason, Set<Long> scope) {
    scope.stream()
        .limit(1)
        .flatMap(id -> holdsByScopeId.get(id).stream())
        .filter(hold -> hold.request.reason() == reason && hold.request.scope().equals(scope))
        .toList()
        .forEach(Hold::release);
  }

  /** Calls back once every record that has passed the gate is in the image. */
  public void awaitPassedRecords(Runnable callback) {
    // A record without effect follows those that are still in flight.
    masterContext.propose(
        JournalRecord.newBuilder().setReplicasCreated(ReplicasCreated.getDefaultInstance()),
        _ -> callback.run());
  }

  /** Runs {@code proposal} once no hold delays {@code commit}. */
  public void submitCommit(Commit commit, Runnable proposal) {
    List<Long> scopeIds = new ArrayList<>(TransactionTables.listIds(commit));
    scopeIds.add(ALL_TABLES);
    boolean isRewriteStep = Rewrites.writesOnlyTargets(commit, masterContext.getImage());
    submitRecord(
        scopeIds,
        hold ->
            hold.request.reason().effect == Effect.DELAYS_COMMITS
                && !hold.request.isExempt().test(commit)
                && !(isRewriteStep && REASONS_OF_SOURCES.contains(hold.request.reason())),
        () -> {
          Hold ownHold = findOldestHold(scopeIds, hold -> hold.request.isExempt().test(commit));
          proposal.run();
          if (ownHold != null) {
            ownHold.release();
          }
        });
  }

  /** Runs {@code proposal} of a {@code CommitPrecommitted} once no hold delays it. */
  public void submitSecondPhase(long tableId, Runnable proposal) {
    submitRecord(
        List.of(tableId, ALL_TABLES),
        hold -> hold.request.reason().effect == Effect.DELAYS_COMMITS,
        proposal);
  }

  /** Runs {@code proposal} of a command once no hold has {@link #ALL_COMMANDS}. */
  public void submitCommand(Runnable proposal) {
    submitRecord(List.of(ALL_COMMANDS), _ -> true, proposal);
  }

  /**
   * Runs {@code proposal} of the {@code Visible} record of {@code transaction} once no hold delays
   * it.
   */
  public void submitVisible(TransactionStatus transaction, Runnable proposal) {
    submitRecord(
        TransactionTables.listIds(transaction),
        hold -> hold.request.reason().effect == Effect.DELAYS_VISIBILITY,
        proposal);
  }

  /**
   * Returns a partition of {@code commit} that refuses loads. A table's scope has its regular ones.
   */
  public Optional<Long> findRefusingPartition(Commit commit) {
    if (holdsByScopeId.isEmpty()) {
      return Optional.empty();
    }
    MetadataImage image = masterContext.getImage();
    return commit.getPartitionsList().stream()
        .map(PartitionWrite::getPartitionId)
        .filter(
            id ->
                null
                    != findOldestHold(
                        image.isRegularPartition(id)
                            ? List.of(id, image.getPartition(id).tableId())
                            : List.of(id),
                        hold -> hold.request.reason().effect == Effect.REFUSES_COMMITS))
        .findFirst();
  }

  private void submitRecord(List<Long> scopeIds, Predicate<Hold> delaysRecord, Runnable proposal) {
    Hold hold = findOldestHold(scopeIds, delaysRecord);
    if (hold == null) {
      proposal.run();
    } else {
      hold.waitingRecords.add(() -> submitRecord(scopeIds, delaysRecord, proposal));
    }
  }

  private @Nullable Hold findOldestHold(Collection<Long> scopeIds, Predicate<Hold> filter) {
    return holdsByScopeId.isEmpty()
        ? null
        : scopeIds.stream()
            .flatMap(id -> holdsByScopeId.get(id).stream())
            .filter(filter)
            .min(Comparator.comparingLong(hold -> hold.sequenceNumber))
            .orElse(null);
  }
}
