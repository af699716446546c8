package io.yardmaster.consensus.raft;

import com.alipay.sofa.jraft.entity.PeerId;
import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.Empty;
import io.yardmaster.consensus.proto.RaftReply;
import io.yardmaster.consensus.storage.DurableState;
import io.yardmaster.consensus.storage.PeerSets;
import io.yardmaster.rpc.PeerClient;
import io.yardmaster.rpc.PeerTrafficClass;
import io.yardmaster.rpc.RpcException;
import io.yardmaster.rpc.RpcMethod;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Detects a leader that reaches the voters while they cannot reach it. Raft would keep it, although
 * no other coordinator gets a read index or a commit from it. Each voter pings its leader, and
 * reports failures in its replies to the leader's heartbeats. Thread-safe.
 */
final class LeaderReachability {
  /** The I/O thread that sends the heartbeats answers it, so overload alone does not fail it. */
  static final RpcMethod<Empty, Empty> PING =
      new RpcMethod<>("journal.ping", Empty.parser(), Empty.parser(), PeerTrafficClass.ELECTION);

  private static final Duration PING_INTERVAL = Duration.ofSeconds(1);
  private static final Duration PING_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration REPORT_LIFETIME = Duration.ofSeconds(3);
  private static final int FAILURES_UNTIL_UNREACHABLE = 5;

  /** An earlier release answers a ping with {@code REMOTE_FAILURE}. */
  private static final Set<RpcException.Reason> NETWORK_FAILURES =
      Set.of(
          RpcException.Reason.UNREACHABLE,
          RpcException.Reason.TIMEOUT,
          RpcException.Reason.CONNECTION_LOST);

  private final PeerClient client;
  private final DurableState state;

  /** The term in which each voter could not reach this member. */
  private final Cache<String, Long> reportedTermsByAddress =
      CacheBuilder.newBuilder().expireAfterWrite(REPORT_LIFETIME).build();

  private final Stopwatch timeSincePing = Stopwatch.createStarted();
  private CompletableFuture<?> ping = CompletableFuture.allOf();
  private long pingedTerm;
  private int failureCount;
  private volatile long unreachableTerm = -1;

  LeaderReachability(PeerClient client, DurableState state) {
    this.client = client;
    this.state = state;
  }

  /** Call it periodically, from one thread, on a voter that follows {@code leader}. */
  void pingLeader(PeerId leader) {
    if (ping.isDone() && timeSincePing.elapsed().compareTo(PING_INTERVAL) >= 0) {
      timeSincePing.reset().start();
      long term = state.getMember().getTerm();
      ping =
          client
              .call(PeerSets.getAddress(leader), PING, Empty.getDefaultInstance(), PING_TIMEOUT)
              .whenComplete((_, failure) -> recordPing(term, failure));
    }
  }

  boolean isLeaderUnreachable() {
    return unreachableTerm == state.getMember().getTerm();
  }

  /** Records the reply of {@code address} to a heartbeat of {@code term}. */
  void recordReply(String address, long term, RaftReply reply) {
    if (reply.getLeaderUnreachable()) {
      reportedTermsByAddress.put(address, term);
    } else {
      reportedTermsByAddress.invalidate(address);
    }
  }

  /** Returns whether the voters that cannot reach this leader are a majority without it. */
  boolean isUnreachableForMajority() {
    List<String> voters = state.getLatestPeerSets().toMembership().voters();
    return Collections.frequency(
            reportedTermsByAddress.getAllPresent(voters).values(), state.getMember().getTerm())
        > voters.size() / 2;
  }

  private synchronized void recordPing(long term, @Nullable Throwable failure) {
    if (term != pingedTerm) {
      pingedTerm = term;
      failureCount = 0;
    }
    boolean failed =
        failure != null
            && Throwables.getCausalChain(failure).stream()
                .anyMatch(
                    cause ->
                        cause instanceof RpcException exception
                            && NETWORK_FAILURES.contains(exception.getReason()));
    failureCount = failed ? failureCount + 1 : 0;
    unreachableTerm = failureCount >= FAILURES_UNTIL_UNREACHABLE ? term : -1;
  }
}
