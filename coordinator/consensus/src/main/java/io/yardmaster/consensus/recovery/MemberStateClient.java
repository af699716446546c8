package io.yardmaster.consensus.recovery;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.protobuf.Empty;
import io.yardmaster.consensus.proto.MemberState;
import io.yardmaster.rpc.PeerClient;
import io.yardmaster.rpc.PeerTrafficClass;
import io.yardmaster.rpc.RpcMethod;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/** Asks members for their {@link MemberState}. Thread-safe. */
public final class MemberStateClient {
  public static final RpcMethod<Empty, MemberState> GET_MEMBER_STATE =
      new RpcMethod<>(
          "journal.getMemberState",
          Empty.parser(),
          MemberState.parser(),
          PeerTrafficClass.ELECTION);

  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final PeerClient client;

  public MemberStateClient(PeerClient client) {
    this.client = client;
  }

  public CompletableFuture<MemberState> fetchState(String address) {
    return client.call(address, GET_MEMBER_STATE, Empty.getDefaultInstance(), TIMEOUT);
  }

  /**
   * Asks every voter twice, and blocks until each has answered or failed. With one round, two
   * members that recover at once could each miss the term in which the other had voted.
   */
  VoterPoll pollVoters(String ownAddress, List<String> configuredPeers)
      throws InterruptedException {
    VoterPoll firstRound = runRound(ownAddress, configuredPeers);
    return firstRound.getUnresponsiveAddresses().isEmpty()
        ? firstRound.mergeNextRound(runRound(ownAddress, configuredPeers))
        : firstRound;
  }

  /** Asks this member and the configured peers, and then the voters that their answers name. */
  private VoterPoll runRound(String ownAddress, List<String> configuredPeers)
      throws InterruptedException {
    Map<String, MemberState> states = new TreeMap<>();
    VoterPoll poll = VoterPoll.of(ownAddress, states, configuredPeers);
    Set<String> askedAddresses = new HashSet<>();
    Set<String> newAddresses = Sets.union(Set.of(ownAddress), Set.copyOf(configuredPeers));
    while (askedAddresses.addAll(newAddresses)) {
      for (Map.Entry<String, CompletableFuture<MemberState>> call :
          Maps.toMap(newAddresses, this::fetchState).entrySet()) {
        try {
          states.put(call.getKey(), call.getValue().get());
        } catch (ExecutionException e) {
          // The poll reports the address as silent if its answer is needed.
        }
      }
      poll = VoterPoll.of(ownAddress, states, configuredPeers);
      newAddresses = Sets.difference(poll.getRequiredAddresses(), askedAddresses).immutableCopy();
    }
    return poll;
  }
}
