package io.yardmaster.consensus.raft;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.NodeOptions;
import io.yardmaster.consensus.proto.MemberState;
import io.yardmaster.consensus.recovery.MemberStateClient;
import io.yardmaster.consensus.storage.PeerSets;
import io.yardmaster.rpc.RpcException;
import io.yardmaster.rpc.RpcException.Reason;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tunes when a follower gives up on its leader. Only liveness depends on this class.
 *
 * <p>The library has one setting for both the silence that it tolerates and the period at which it
 * checks, so it can take twice the timeout to notice. It fixes the period at start, but reads the
 * tolerance at each check, which lets this class set them apart: a long tolerance for pauses, and a
 * short period. Once the leader's port refuses connections the leader is not just slow, and the
 * tolerance drops. A pre-vote still needs a majority that has given up, so a follower that is cut
 * off alone disrupts nothing.
 *
 * <p>A process that keeps stalling, for lack of CPU or in its collector, tolerates more: its peers
 * share its load, and an election would only add to it.
 */
final class ElectionTimer {
  private static final int HEARTBEATS_PER_CHECK = 6;
  private static final int HEARTBEATS_PER_TIMEOUT = 16;
  private static final int HEARTBEATS_PER_JITTER = 4;
  private static final int HEARTBEATS_BEFORE_PROBE = 2;
  private static final int MIN_HEARTBEAT_MILLIS = 10;
  private static final int STALLS_PER_TIMEOUT = 6;
  private static final int MAX_TIMEOUT_FACTOR = 5;

  private final NodeImpl node;
  private final MemberStateClient client;
  private final int heartbeatMillis;
  private final StallHistory stalls = new StallHistory();
  private volatile int toleratedHeartbeatCount = HEARTBEATS_PER_TIMEOUT;
  private volatile long lastLeaderMessageNanos = System.nanoTime();
  private volatile boolean toleranceLowered;
  private @Nullable CompletableFuture<MemberState> probe;

  ElectionTimer(NodeImpl node, MemberStateClient client, Duration electionTimeout) {
    this.node = node;
    this.client = client;
    heartbeatMillis =
        Math.max(
            MIN_HEARTBEAT_MILLIS,
            Math.toIntExact(electionTimeout.toMillis()) / HEARTBEATS_PER_TIMEOUT);
  }

  /** Sets the periods. Call {@link #recordLeaderMessage} once the node has started. */
  void configurePeriods(NodeOptions options) {
    options.setElectionTimeoutMs(HEARTBEATS_PER_CHECK * heartbeatMillis);
    options.getRaftOptions().setMaxElectionDelayMs(HEARTBEATS_PER_JITTER * heartbeatMillis);
    options.getRaftOptions().setElectionHeartbeatFactor(HEARTBEATS_PER_CHECK);
    // Reads use no lease, so a leader may wait for a majority as long as its followers wait for it.
    options.setLeaderLeaseTimeRatio(100);
    // The unshared timers are timing wheels that each wake up every millisecond.
    options.setSharedElectionTimer(true);
    options.setSharedVoteTimer(true);
    options.setSharedStepDownTimer(true);
    toleranceLowered = true;
  }

  /** Thread-safe. */
  void recordLeaderMessage() {
    lastLeaderMessageNanos = System.nanoTime();
    if (toleranceLowered) {
      setToleranceLowered(false);
    }
  }

  /** Returns whether a working election timer would have given up on the leader long ago. */
  boolean isOverdue() {
    return node.getLeaderId() != null && isSilentFor(2 * toleratedHeartbeatCount);
  }

  /** Records by how much the thread that calls {@link #checkLeader} woke up late. */
  synchronized void recordOwnStall(Duration stall) {
    stalls.recordStall(System.nanoTime(), stall);
    toleratedHeartbeatCount =
        Math.clamp(
            STALLS_PER_TIMEOUT * stalls.getRecurringStall().toMillis() / heartbeatMillis,
            HEARTBEATS_PER_TIMEOUT,
            MAX_TIMEOUT_FACTOR * HEARTBEATS_PER_TIMEOUT);
    setToleranceLowered(toleranceLowered);
  }

  /** Probes a silent leader. Call it periodically, from one thread. */
  void checkLeader() {
    PeerId leader = node.getLeaderId();
    if (node.isLeader(false)) {
      recordLeaderMessage();
    }
    if (leader == null || !isSilentFor(HEARTBEATS_BEFORE_PROBE)) {
      probe = null;
    } else if (probe == null || probe.isDone()) {
      long silenceStartNanos = lastLeaderMessageNanos;
      probe = client.fetchState(PeerSets.getAddress(leader));
      probe.whenComplete(
          (_, failure) -> {
            if (failure instanceof RpcException exception
                && exception.getReason() == Reason.UNREACHABLE
                && silenceStartNanos == lastLeaderMessageNanos) {
              setToleranceLowered(true);
            }
          });
    }
  }

  private boolean isSilentFor(int heartbeatCount) {
    return System.nanoTime() - lastLeaderMessageNanos
        > TimeUnit.MILLISECONDS.toNanos((long) heartbeatCount * heartbeatMillis);
  }

  private synchronized void setToleranceLowered(boolean lowered) {
    toleranceLowered = lowered;
    node.getOptions()
        .setElectionTimeoutMs(
            (lowered ? HEARTBEATS_BEFORE_PROBE : toleratedHeartbeatCount) * heartbeatMillis);
  }
}
