package io.yardmaster.consensus.raft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.JRaftUtils;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.PeerId;
import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.Empty;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.consensus.JournalStateMachine;
import io.yardmaster.consensus.MemberRole;
import io.yardmaster.consensus.proto.JoinRequest;
import io.yardmaster.consensus.proto.MemberState;
import io.yardmaster.consensus.recovery.MemberStateClient;
import io.yardmaster.consensus.storage.DurableState;
import io.yardmaster.consensus.storage.JournalIdentities;
import io.yardmaster.consensus.storage.MemberRecords;
import io.yardmaster.consensus.storage.PeerSets;
import io.yardmaster.rpc.RpcMethod;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Changes the membership and the leader, one operation at a time on its own thread.
 *
 * <p>Each step adds or removes a single voter: during a change the library's ReadIndex counts only
 * the new voters, which is safe only if every majority of them overlaps every old majority.
 */
final class MembershipManager implements AutoCloseable {
  static final RpcMethod<JoinRequest, Empty> JOIN =
      new RpcMethod<>("journal.join", JoinRequest.parser(), Empty.parser());

  private static final Logger logger = LoggerFactory.getLogger(MembershipManager.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration EMPTY_ENTRY_INTERVAL = Duration.ofMillis(100);
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_QUEUED_OPERATIONS = 64;
  private static final int MAX_CATCH_UP_ATTEMPTS = 20;

  private final RaftMember member;
  private final NodeImpl node;
  private final DurableState state;
  private final MemberStateClient client;
  private final JournalStateMachine<?> stateMachine;
  private final Set<String> refusedAddresses = new HashSet<>();
  private final ExecutorService executor =
      SerialExecutors.createBounded(
          Thread.ofVirtual().name("journal-membership"),
          MAX_QUEUED_OPERATIONS,
          "membership changes");

  MembershipManager(
      RaftMember member,
      DurableState state,
      MemberStateClient client,
      JournalStateMachine<?> stateMachine) {
    this.member = member;
    this.node = member.node();
    this.state = state;
    this.client = client;
    this.stateMachine = stateMachine;
  }

  CompletableFuture<Void> addMember(String address, MemberRole role) {
    return submitOperation(() -> assignRole(address, role));
  }

  CompletableFuture<Void> removeMember(String address) {
    return submitOperation(
        () -> {
          checkMember(address);
          removePeer(address);
        });
  }

  CompletableFuture<Void> checkRemoval(String address) {
    return submitOperation(
        () -> {
          checkMember(address);
          getPeerSets().findPeer(address, MemberRole.VOTER).ifPresent(this::checkVoterRemovable);
        });
  }

  /** Adds a new observer, or lists a member under the new peer id that it took in recovery. */
  CompletableFuture<Empty> handleJoin(JoinRequest request) {
    String address = request.getAddress();
    return submitOperation(
            () ->
                findRole(address)
                    .or(() -> MemberRecords.parseRequestedRole(request.getRequestedRole()))
                    .ifPresent(role -> assignRole(address, role)))
        .thenApply(_ -> Empty.getDefaultInstance());
  }

  CompletableFuture<Void> transferLeadership(Optional<String> targetAddress) {
    return submitOperation(
        () -> {
          PeerId successor = chooseSuccessor(targetAddress);
          Status status = node.transferLeadershipTo(successor);
          if (!status.isOk()) {
            throw RaftMember.convertStatus(status);
          }
          waitUntil(
              PeerSets.getAddress(successor) + " leads",
              () -> successor.equals(node.getLeaderId()));
        });
  }

  @Override
  public void close() {
    executor.shutdown();
  }

  private CompletableFuture<Void> submitOperation(Runnable operation) {
    try {
      return CompletableFuture.runAsync(
          () -> {
            checkLeading();
            try {
              operation.run();
            } catch (IllegalStateException e) {
              checkLeading(); // The library's accessors throw this once leadership is lost.
              throw e;
            }
          },
          executor);
    } catch (YardmasterException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private void checkLeading() {
    if (!node.isLeader()) {
      throw new YardmasterException(
          ErrorCode.NOT_MASTER, node.getServerId() + " is not the master");
    }
  }

  /** The library's own choice would not leave out dead voters. */
  private PeerId chooseSuccessor(Optional<String> targetAddress) {
    return Maps.filterKeys(
            fetchLiveVoters(),
            peer ->
                targetAddress
                    .map(PeerSets.getAddress(peer)::equals)
                    .orElse(!peer.equals(node.getServerId())))
        .entrySet()
        .stream()
        .max(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .orElseThrow(
            () ->
                new YardmasterException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Cannot transfer leadership: "
                        + targetAddress
                            .map(address -> address + " is not a live voter")
                            .orElse("no other voter is live")));
  }

  /** Returns the last log index of each voter that follows this leader and answers now. */
  private Map<PeerId, Long> fetchLiveVoters() {
    Map<PeerId, Long> lastIndexes = new ConcurrentHashMap<>();
    node.listAlivePeers().stream()
        .map(
            peer ->
                client
                    .fetchState(PeerSets.getAddress(peer))
                    .thenAccept(answer -> lastIndexes.put(peer, answer.getLastLog().getIndex()))
                    .exceptionally(_ -> null))
        .toList()
        .forEach(CompletableFuture::join);
    return lastIndexes;
  }

  private void assignRole(String address, MemberRole role) {
    PeerId peer = fetchPeerId(address);
    checkSameJournal(address);
    if (getPeerSets().getPeers(role).contains(peer)) {
      return;
    }
    checkFormatVersion(address);
    // This also precedes a promotion, where the library would keep an observer's replicator, whose
    // acknowledgments do not count, and then stop it.
    removePeer(address);
    logger.info("Adding {} as {}", peer, role);
    switch (role) {
      case VOTER -> addVoter(peer);
      case OBSERVER -> changeConfiguration(done -> node.addLearners(List.of(peer), done));
    }
  }

  private void checkSameJournal(String address) {
    if (JournalIdentities.areInConflict(
        client.fetchState(address).join(), state.describeMember(0))) {
      throw new YardmasterException(
          ErrorCode.CONFLICT,
          "Cannot add %s: it holds another journal; start it with an empty data_directory"
              .formatted(address));
    }
  }

  /** An older release would join and then stop, which can cost the voters their majority (S14). */
  private void checkFormatVersion(String address) {
    int maxVersion =
        Math.max(
            JournalStateMachine.FIRST_FORMAT_VERSION,
            client.fetchState(address).join().getMaxFormatVersion());
    if (maxVersion < stateMachine.getFormatVersion()) {
      String message =
          "Cannot add %s: its release reads formatVersion=%d, and the journal has %d; upgrade it"
              .formatted(address, maxVersion, stateMachine.getFormatVersion());
      if (refusedAddresses.add(address)) {
        logger.warn(message); // An observer asks by itself, repeatedly, and logs no refusal.
      }
      throw new YardmasterException(ErrorCode.NOT_SUPPORTED, message);
    }
  }

  /** The library gives up once the new voter is silent for one election timeout. Its log stays. */
  private void addVoter(PeerId peer) {
    for (int attempt = 1; ; attempt++) {
      try {
        changeConfiguration(done -> node.addPeer(peer, done));
        return;
      } catch (CompletionException e) {
        if (attempt == MAX_CATCH_UP_ATTEMPTS
            || YardmasterException.from(e).getCode() != ErrorCode.UNAVAILABLE
            || !fetchPeerId(PeerSets.getAddress(peer)).equals(peer)) {
          throw e;
        }
      }
    }
  }

  private void removePeer(String address) {
    PeerSets peerSets = getPeerSets();
    peerSets
        .findPeer(address, MemberRole.OBSERVER)
        .ifPresent(peer -> changeConfiguration(done -> node.removeLearners(List.of(peer), done)));
    peerSets.findPeer(address, MemberRole.VOTER).ifPresent(this::removeVoter);
  }

  private void removeVoter(PeerId voter) {
    checkVoterRemovable(voter);
    logger.info("Removing voter {}", voter);
    changeConfiguration(done -> node.removePeer(voter, done));
  }

  private void checkMember(String address) {
    if (findRole(address).isEmpty()) {
      throw new YardmasterException(
          ErrorCode.OBJECT_NOT_FOUND, "No coordinator has address=" + address);
    }
  }

  private void checkVoterRemovable(PeerId voter) {
    if (voter.equals(node.getServerId())) {
      // The library's ReadIndex would go on counting the removed leader.
      throw new YardmasterException(
          ErrorCode.INVALID_ARGUMENT,
          "Cannot remove %s: it is the master; transfer leadership first"
              .formatted(PeerSets.getAddress(voter)));
    }
    int remainingCount = node.listPeers().size() - 1;
    long liveCount =
        fetchLiveVoters().keySet().stream().filter(peer -> !peer.equals(voter)).count();
    if (liveCount <= remainingCount / 2) {
      throw new YardmasterException(
          ErrorCode.INVALID_ARGUMENT,
          "Cannot remove %s: only %d of the remaining %d voters are live"
              .formatted(PeerSets.getAddress(voter), liveCount, remainingCount));
    }
  }

  /** Returns once the change is committed and in this member's durable log. */
  private void changeConfiguration(Consumer<Closure> change) {
    CompletableFuture<Void> result = RaftMember.startOperation(change);
    CountDownLatch done = new CountDownLatch(1);
    result.whenComplete((_, _) -> done.countDown());
    // The library checks whether a new voter has caught up only when that acknowledges an entry.
    while (!Uninterruptibles.awaitUninterruptibly(done, EMPTY_ENTRY_INTERVAL)) {
      member.appendEmptyEntry();
    }
    result.join();
    long lastIndex = node.getLastCommittedIndex();
    waitUntil(
        "the change is on the master's disk",
        () -> state.getLastPosition().getIndex() >= lastIndex);
  }

  private PeerId fetchPeerId(String address) {
    Supplier<String> peerId =
        () ->
            client
                .fetchState(address)
                .thenApply(MemberState::getPeerId)
                .exceptionally(_ -> "")
                .join();
    waitUntil(
        "a coordinator at %s has started, with this cluster's peers and secret".formatted(address),
        () -> !peerId.get().isEmpty());
    PeerId peer = JRaftUtils.getPeerId(peerId.get());
    if (!PeerSets.getAddress(peer).equals(address)) {
      throw new YardmasterException(
          ErrorCode.INVALID_ARGUMENT,
          "The coordinator at %s has rpc_address=%s".formatted(address, PeerSets.getAddress(peer)));
    }
    return peer;
  }

  private Optional<MemberRole> findRole(String address) {
    PeerSets peerSets = getPeerSets();
    return Stream.of(MemberRole.values())
        .filter(role -> peerSets.findPeer(address, role).isPresent())
        .findAny();
  }

  private PeerSets getPeerSets() {
    return new PeerSets(node.listPeers(), List.of(), node.listLearners());
  }

  private static void waitUntil(String description, BooleanSupplier condition) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (!condition.getAsBoolean()) {
      if (stopwatch.elapsed().compareTo(WAIT_TIMEOUT) > 0) {
        throw new YardmasterException(
            ErrorCode.TIMEOUT,
            "Timed out after %d s waiting until %s"
                .formatted(WAIT_TIMEOUT.toSeconds(), description));
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }
}
