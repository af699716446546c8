package io.yardmaster.consensus.raft;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.google.common.primitives.Ints;
import io.yardmaster.consensus.proto.MemberState;
import io.yardmaster.consensus.recovery.MemberStateClient;
import io.yardmaster.consensus.storage.DurableState;
import io.yardmaster.consensus.storage.PeerSets;
import io.yardmaster.rpc.RpcException;
import io.yardmaster.rpc.RpcException.Reason;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a follower gives up on its leader, a leader on its followers, and a candidate on its
 * election. Only liveness depends on this class.
 *
 * <p>The library reads the timeout at each check, so it can vary. It is short once the leader's
 * port refuses connections, because the leader is then not just slow. It excludes the time in which
 * this process did not run, and grows while the process keeps stalling: its peers share its load,
 * and an election would only add to it. A pre-vote still needs a majority that has given up, so a
 * follower that is cut off alone disrupts nothing.
 */
final class ElectionTimer {
  private static final int HEARTBEATS_PER_TIMEOUT = 16;
  private static final int HEARTBEATS_PER_JITTER = 2;
  private static final int HEARTBEATS_BEFORE_PROBE = 2;
  private static final int MIN_HEARTBEAT_MILLIS = 10;
  private static final int STALLS_PER_TIMEOUT = 6;
  private static final int MAX_TIMEOUT_FACTOR = 5;

  /** The time since the leader's last message. A message or a new term ends it. */
  private record HeartbeatGap(long term, long startNanos) {}

  private final NodeImpl node;
  private final DurableState state;
  private final MemberStateClient client;
  private final StallMonitor stalls;
  private final int heartbeatMillis;
  private final int baseTimeoutMillis;
  private volatile long lastLeaderMessageNanos = System.nanoTime();

  /** The latest heartbeat gap in which the leader's port refused a connection. */
  private volatile @Nullable HeartbeatGap unreachableLeaderGap;

  /**
   * A recovering member whose log has one voter needs no pre-vote, and would raise the term for
   * ever.
   */
  private volatile boolean suspended;

  private long lastTermWithLeader;
  private @Nullable CompletableFuture<MemberState> probe;

  ElectionTimer(
      NodeImpl node,
      DurableState state,
      MemberStateClient client,
      StallMonitor stalls,
      Duration electionTimeout) {
    this.node = node;
    this.state = state;
    this.client = client;
    this.stalls = stalls;
    heartbeatMillis =
        Math.max(
            MIN_HEARTBEAT_MILLIS,
            Math.toIntExact(electionTimeout.toMillis()) / HEARTBEATS_PER_TIMEOUT);
    baseTimeoutMillis = HEARTBEATS_PER_TIMEOUT * heartbeatMillis;
    lastTermWithLeader = state.getMember().getTerm();
  }

  /** Call it before the node starts, and {@link #start} afterwards. */
  void configureTimers(NodeOptions options) {
    options.getRaftOptions().setMaxElectionDelayMs(computeJitterMillis());
    options.getRaftOptions().setElectionHeartbeatFactor(HEARTBEATS_PER_TIMEOUT);
    // The unshared timers are timing wheels that each wake up every millisecond.
    options.setSharedElectionTimer(true);
    options.setSharedVoteTimer(true);
    options.setSharedStepDownTimer(true);
  }

  /** Shortens the period of the follower's check, which the library sets to the whole timeout. */
  void start() {
    recordLeaderMessage();
    node.resetElectionTimeoutMs(heartbeatMillis);
  }

  /** Thread-safe. */
  int getTimeoutMillis() {
    if (suspended) {
      return Integer.MAX_VALUE;
    }
    if (getHeartbeatGap().equals(unreachableLeaderGap)) {
      return HEARTBEATS_BEFORE_PROBE * heartbeatMillis;
    }
    return Ints.saturatedCast(
        Math.clamp(
                STALLS_PER_TIMEOUT * stalls.getRecurringStall().toMillis(),
                baseTimeoutMillis,
                MAX_TIMEOUT_FACTOR * baseTimeoutMillis)
            + stalls.getLongestStall(Duration.ofMillis(baseTimeoutMillis)).toMillis());
  }

  /** Thread-safe. */
  void recordLeaderMessage() {
    lastLeaderMessageNanos = System.nanoTime();
  }

  /** Returns whether a working election timer would have given up on the leader long ago. */
  boolean isOverdue() {
    return node.getLeaderId() != null
        && isHeartbeatExpired(2L * Math.max(baseTimeoutMillis, getTimeoutMillis()));
  }

  /** Call it periodically, from one thread. */
  void checkLeader() {
    PeerId leader = node.getLeaderId();
    suspended =
        leader == null && state.isRecovering() && state.getLatestPeerSets().voters().size() == 1;
    if (leader != null) {
      lastTermWithLeader = state.getMember().getTerm();
    }
    node.getRaftOptions().setMaxElectionDelayMs(computeJitterMillis());
    if (node.isLeader(false)) {
      recordLeaderMessage();
    }
    if (leader == null || !isHeartbeatExpired((long) HEARTBEATS_BEFORE_PROBE * heartbeatMillis)) {
      probe = null;
    } else if (probe == null || probe.isDone()) {
      probe = probeLeader(PeerSets.getAddress(leader));
    }
  }

  private CompletableFuture<MemberState> probeLeader(String address) {
    HeartbeatGap gap = getHeartbeatGap();
    return client
        .fetchState(address)
        .whenComplete(
            (_, failure) -> {
              if (failure instanceof RpcException exception
                  && exception.getReason() == Reason.UNREACHABLE) {
                unreachableLeaderGap = gap;
              }
            });
  }

  /**
   * Returns the random addition to the library's timers. It grows with each election that fails,
   * because a candidate's timeout is otherwise fixed, and slow fsyncs could exceed it every time.
   */
  private int computeJitterMillis() {
    long failedElectionCount = state.getMember().getTerm() - lastTermWithLeader - 1;
    return HEARTBEATS_PER_JITTER * heartbeatMillis
        + Math.clamp(2 * failedElectionCount, 0, MAX_TIMEOUT_FACTOR) * baseTimeoutMillis;
  }

  private HeartbeatGap getHeartbeatGap() {
    return new HeartbeatGap(state.getMember().getTerm(), lastLeaderMessageNanos);
  }

  private boolean isHeartbeatExpired(long millis) {
    return System.nanoTime() - lastLeaderMessageNanos > TimeUnit.MILLISECONDS.toNanos(millis);
  }
}
