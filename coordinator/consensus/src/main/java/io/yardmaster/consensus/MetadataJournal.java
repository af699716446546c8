package io.yardmaster.consensus;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * One member's view of the replicated journal. Thread-safe, and never blocks. Futures may complete
 * on the journal's threads, so dependent actions must be short.
 *
 * @param <R> the outcome of applying one entry
 */
public interface MetadataJournal<R> {
  /**
   * Appends {@code entry}, which must not be empty, if this member leads in {@code expectedTerm}.
   * The entries that commit do so in the order of their calls.
   *
   * @return the outcome, once the entry is committed and applied here. After a failure the outcome
   *     is unknown: the entry may still commit. A failure is always accompanied by {@link
   *     LeadershipListener#onLeaderStop}, unless this member had already stopped leading.
   */
  CompletableFuture<R> append(long expectedTerm, byte[] entry);

  /**
   * Completes once this member has applied every entry that was committed before the call (S8). A
   * majority confirms the leader after the call, so no clock is trusted. Concurrent callers share
   * one round. Without a leader the call is held and reissued, and fails after a timeout.
   */
  CompletableFuture<Void> awaitReadBarrier();

  /** Returns the leader as far as this member knows, which may be out of date. */
  Optional<Leader> getLeader();

  /** Adds {@code listener}, and tells it of the current leader if there is one. */
  void addListener(LeadershipListener listener);

  /**
   * Hands leadership to the voter at {@code targetAddress}, or if that is empty to the most
   * up-to-date voter. Leader only.
   */
  CompletableFuture<Void> transferLeadership(Optional<String> targetAddress);

  /** Returns the latest membership in this member's log; empty until the disk has been read. */
  Membership getMembership();

  /** Adds a member, or turns an observer into a voter once it has caught up. Leader only. */
  CompletableFuture<Void> addMember(String address, MemberRole role);

  /** Removes a voter or an observer. Leader only; the leader refuses to remove itself. */
  CompletableFuture<Void> removeMember(String address);

  /** Fails as {@link #removeMember} would at this moment, and changes nothing. Leader only. */
  CompletableFuture<Void> checkRemoval(String address);

  /** Describes this member for the health endpoint. */
  JournalStatus getStatus();

  /** Returns what a new leader must decide before it appends an entry; empty if nothing. */
  default Optional<PendingConfirmation> findPendingConfirmation() {
    return Optional.empty();
  }

  /** Stops this member because its state is wrong. Its next start copies the leader's journal. */
  void stopDivergedMember(String reason);
}
