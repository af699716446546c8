package io.yardmaster.statement.session;

import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.rpc.RpcMethod;
import io.yardmaster.statement.proto.KillReply;
import io.yardmaster.statement.proto.KillRequest;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;

/** The open sessions of this coordinator. Thread-safe. */
public final class SessionRegistry {
  private static final RpcMethod<KillRequest, KillReply> KILL =
      new RpcMethod<>("statement.kill", KillRequest.parser(), KillReply.parser());
  private static final Duration KILL_TIMEOUT = Duration.ofSeconds(2);

  private final ClusterContext cluster;
  private final ConcurrentMap<Integer, Session> sessions = new ConcurrentSkipListMap<>();

  /**
   * A driver cancels a query with KILL on a new connection, which a load balancer may send to any
   * coordinator. So ids count from a random start, which keeps those of two coordinators apart.
   */
  private final AtomicLong nextConnectionId =
      new AtomicLong(new SecureRandom().nextInt(Integer.MAX_VALUE));

  public SessionRegistry(ClusterContext cluster) {
    this.cluster = cluster;
    cluster
        .peerServer()
        .register(
            KILL,
            request ->
                CompletableFuture.completedFuture(
                    KillReply.newBuilder().setFound(killLocalSession(request)).build()));
  }

  /** Returns a positive id. */
  public int allocateConnectionId() {
    return (int) (nextConnectionId.getAndIncrement() % Integer.MAX_VALUE) + 1;
  }

  public void addSession(Session session) {
    sessions.put(session.getConnectionId(), session);
  }

  /** Idempotent. */
  public void closeSession(Session session) {
    session.markClosed();
    sessions.remove(session.getConnectionId(), session);
  }

  public Collection<Session> listSessions() {
    return Collections.unmodifiableCollection(sessions.values());
  }

  /** Blocks while it asks the other coordinators. Returns whether any had the session. */
  boolean killSession(KillRequest request) {
    if (killLocalSession(request)) {
      return true;
    }
    List<CompletableFuture<Boolean>> replies =
        cluster.health().getLiveCoordinators().stream()
            .map(
                peer ->
                    cluster
                        .peerClient()
                        .call(peer.getRpcAddress(), KILL, request, KILL_TIMEOUT)
                        .thenApply(KillReply::getFound)
                        .exceptionally(_ -> false))
            .toList();
    return replies.stream().anyMatch(CompletableFuture::join);
  }

  private boolean killLocalSession(KillRequest request) {
    Session session = sessions.get(request.getConnectionId());
    if (session == null
        || (request.hasOwner() && !session.getIdentity().user().equals(request.getOwner()))) {
      return false;
    }
    session.cancelStatement();
    if (!request.getQueryOnly()) {
      session.disconnectClient();
    }
    return true;
  }
}
