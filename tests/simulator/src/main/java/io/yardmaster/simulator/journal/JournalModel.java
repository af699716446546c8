package io.yardmaster.simulator.journal;

import static java.util.Objects.requireNonNull;

import io.yardmaster.cluster.MetadataStateMachine;
import io.yardmaster.consensus.Leader;
import io.yardmaster.simulator.runtime.Host;
import io.yardmaster.simulator.runtime.Network;
import io.yardmaster.simulator.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The truth about the journal: the committed entries, and the one member that can commit more.
 *
 * <p>A leader commits only while it and a majority run and are connected. Once it has lacked that
 * for a while, a member that has a majority takes over, and an arbitrary prefix of the uncommitted
 * entries survives. Members learn of all this late; see {@link JournalMember}.
 */
public final class JournalModel {
  private static final Duration TICK_INTERVAL = Duration.ofMillis(100);

  private final Scheduler scheduler;
  private final Network network;
  private final List<String> voterAddresses;
  private final Consumer<Entry> commitListener;
  private final Map<String, JournalMember> members = new TreeMap<>();
  private final List<Entry> committedEntries = new ArrayList<>();
  private final Queue<byte[]> uncommittedEntries = new ArrayDeque<>();
  private @Nullable JournalMember leader;
  private long term;
  private long electionDeadlineNanos;
  private boolean commitScheduled;

  /** A committed entry. Indexes count from 1. */
  public record Entry(long index, long term, byte[] data) {}

  /** {@code commitListener} sees each entry at the moment of its commit, before any member. */
  public JournalModel(
      Scheduler scheduler,
      Network network,
      List<String> voterAddresses,
      Consumer<Entry> commitListener) {
    this.scheduler = scheduler;
    this.network = network;
    this.voterAddresses = voterAddresses;
    this.commitListener = commitListener;
    scheduler.schedule(TICK_INTERVAL, this::runTick);
  }

  /** Returns the journal of the process that has just started on {@code host}. */
  public JournalMember startMember(Host host, MetadataStateMachine stateMachine) {
    JournalMember member = new JournalMember(this, scheduler, host, stateMachine);
    members.put(host.getAddress(), member);
    return member;
  }

  /** Elects a random member, as after a timeout that no fault justified. */
  public void forceElection() {
    List<JournalMember> candidates = members.values().stream().filter(this::hasMajority).toList();
    if (!candidates.isEmpty()) {
      electLeader(scheduler.drawElement(candidates));
    }
  }

  private long getCommitIndex() {
    return committedEntries.size();
  }

  List<String> getVoterAddresses() {
    return voterAddresses;
  }

  Entry getEntry(long index) {
    return committedEntries.get(Math.toIntExact(index - 1));
  }

  /** Ignores the entry of a deposed leader, which learns nothing until it steps down. */
  void appendEntry(long leaderTerm, byte[] data) {
    if (leaderTerm == term) {
      uncommittedEntries.add(data);
      scheduleCommit();
    } else {
      scheduler.incrementCounter("journal: append by a deposed master");
    }
  }

  boolean tryTransferLeadership(JournalMember source, Optional<String> targetAddress) {
    Optional<JournalMember> target =
        members.values().stream()
            .filter(
                member ->
                    source.equals(leader)
                        && !member.equals(source)
                        && reachesLeader(member)
                        && hasMajority(member))
            .filter(member -> targetAddress.map(member.getAddress()::equals).orElse(true))
            .findFirst();
    target.ifPresent(this::electLeader);
    return target.isPresent();
  }

  /**
   * Returns the commit index as of some moment after the call, if a majority confirms the leader.
   */
  CompletableFuture<Long> fetchReadIndex(JournalMember member, Leader presumedLeader) {
    CompletableFuture<Long> result = new CompletableFuture<>();
    Supplier<Duration> latency =
        () -> network.drawLatency(member.getAddress(), presumedLeader.address());
    scheduler.schedule(
        latency.get(),
        () -> {
          if (presumedLeader.term() == term && reachesLeader(member) && canCommit()) {
            long readIndex = getCommitIndex();
            sendState(member, latency.get());
            scheduler.schedule(latency.get(), () -> result.complete(readIndex));
          } else {
            scheduler.schedule(
                TICK_INTERVAL,
                () -> result.completeExceptionally(JournalMember.createNotMasterFailure()));
          }
        });
    return result;
  }

  private void runTick() {
    if (canCommit()) {
      electionDeadlineNanos = scheduler.nanoTime() + scheduler.drawDuration(100, 1_500).toNanos();
    } else if (scheduler.nanoTime() >= electionDeadlineNanos) {
      forceElection();
    }
    members.values().forEach(member -> sendState(member, Duration.ZERO));
    scheduleCommit();
    scheduler.schedule(TICK_INTERVAL, this::runTick);
  }

  private void electLeader(JournalMember newLeader) {
    if (!uncommittedEntries.isEmpty()) {
      scheduler.incrementCounter("journal: election with entries in flight");
      commitEntries(scheduler.getRandom().nextInt(uncommittedEntries.size() + 1));
      uncommittedEntries.clear();
    }
    if (leader != null) {
      leader.stepDownLater(term);
    }
    term += scheduler.getRandom().nextInt(1, 3);
    leader = newLeader;
    scheduler.incrementCounter("journal: election");
    scheduler.traceEvent(newLeader.getAddress(), "is elected in term", term);
    sendState(newLeader, scheduler.drawDuration(1, 50));
  }

  private void scheduleCommit() {
    if (commitScheduled || uncommittedEntries.isEmpty()) {
      return;
    }
    commitScheduled = true;
    long roundTerm = term;
    int entryCount = uncommittedEntries.size();
    String leaderAddress = requireNonNull(leader).getAddress();
    Duration latency =
        network.drawFault()
            ? scheduler.drawDuration(5, 500)
            : network.drawLatency(leaderAddress, leaderAddress);
    scheduler.schedule(
        latency,
        () -> {
          commitScheduled = false;
          if (term == roundTerm && canCommit()) {
            commitEntries(entryCount);
            // A follower learns of a commit only with the next message.
            members
                .values()
                .forEach(
                    member ->
                        sendState(
                            member,
                            member.equals(leader) ? Duration.ZERO : scheduler.drawDuration(1, 50)));
            scheduleCommit();
          }
        });
  }

  private void commitEntries(int entryCount) {
    for (int i = 0; i < entryCount; i++) {
      committedEntries.add(new Entry(getCommitIndex() + 1, term, uncommittedEntries.remove()));
      commitListener.accept(committedEntries.getLast());
    }
  }

  private void sendState(JournalMember member, Duration latency) {
    if (leader != null && reachesLeader(member)) {
      member.receiveState(latency, leader, term, getCommitIndex());
    }
  }

  private boolean canCommit() {
    return leader != null && hasMajority(leader);
  }

  private boolean reachesLeader(JournalMember member) {
    return leader != null && canCommunicate(leader, member);
  }

  private boolean hasMajority(JournalMember member) {
    return members.values().stream().filter(other -> canCommunicate(member, other)).count()
        > voterAddresses.size() / 2;
  }

  private boolean canCommunicate(JournalMember first, JournalMember second) {
    return first.isRunning()
        && second.isRunning()
        && network.areConnected(first.getAddress(), second.getAddress());
  }
}
