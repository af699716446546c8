package io.yardmaster.master.warmup;

import io.yardmaster.cluster.MetadataStateMachine;
import io.yardmaster.consensus.JournalStatus;
import io.yardmaster.consensus.Leader;
import io.yardmaster.consensus.LeadershipListener;
import io.yardmaster.consensus.MemberRole;
import io.yardmaster.consensus.Membership;
import io.yardmaster.consensus.MetadataJournal;
import io.yardmaster.metadata.replay.AppliedEntry;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A journal without members, which applies each entry at once. For one thread. */
record StubJournal(MetadataStateMachine stateMachine) implements MetadataJournal<AppliedEntry> {
  @Override
  public CompletableFuture<AppliedEntry> append(long expectedTerm, byte[] entry) {
    long index = stateMachine.getImage().journalIndex() + 1;
    return CompletableFuture.completedFuture(
        stateMachine.apply(index, expectedTerm, ByteBuffer.wrap(entry)));
  }

  @Override
  public CompletableFuture<Void> awaitReadBarrier() {
    return CompletableFuture.allOf();
  }

  @Override
  public Optional<Leader> getLeader() {
    return Optional.empty();
  }

  @Override
  public void addListener(LeadershipListener listener) {}

  @Override
  public Membership getMembership() {
    return new Membership(List.of(), List.of());
  }

  @Override
  public JournalStatus getStatus() {
    return new JournalStatus(
        JournalStatus.State.LEADER, 1, stateMachine.getImage().journalIndex(), "");
  }

  @Override
  public CompletableFuture<Void> transferLeadership(Optional<String> targetAddress) {
    return refuseChange();
  }

  @Override
  public CompletableFuture<Void> addMember(String address, MemberRole role) {
    return refuseChange();
  }

  @Override
  public CompletableFuture<Void> removeMember(String address) {
    return refuseChange();
  }

  @Override
  public CompletableFuture<Void> checkRemoval(String address) {
    return refuseChange();
  }

  @Override
  public void stopDivergedMember(String reason) {
    throw new IllegalStateException(reason);
  }

  private static CompletableFuture<Void> refuseChange() {
    return CompletableFuture.failedFuture(
        new UnsupportedOperationException("The warm-up's journal has no members"));
  }
}
