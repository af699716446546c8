package io.yardmaster.statement.session;

import com.google.common.base.Ascii;
import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.rpc.PeerTrafficClass;
import io.yardmaster.rpc.RpcMethod;
import io.yardmaster.statement.proto.KillReply;
import io.yardmaster.statement.proto.KillRequest;
import io.yardmaster.statement.proto.ListSessionsReply;
import io.yardmaster.statement.proto.ListSessionsRequest;
import io.yardmaster.statement.proto.SessionStatus;
import io.yardmaster.statement.security.Identity;
import io.yardmaster.statement.support.PeerReplies;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** The open sessions of this coordinator. Thread-safe. */
public final class SessionRegistry {
  private static final RpcMethod<KillRequest, KillReply> KILL =
      new RpcMethod<>("statement.kill", KillRequest.parser(), KillReply.parser());
  private static final RpcMethod<ListSessionsRequest, ListSessionsReply> LIST =
      new RpcMethod<>(
          "statement.list_sessions",
          ListSessionsRequest.parser(),
          ListSessionsReply.parser(),
          PeerTrafficClass.BULK);
  private static final Duration KILL_TIMEOUT = Duration.ofSeconds(2);
  private static final int SHORT_STATEMENT_LENGTH = 100;

  /** The further statements of one reply are shortened. */
  private static final int MAX_FULL_STATEMENTS_LENGTH = 1 << 20;

  private final ClusterContext cluster;
  private final ConcurrentMap<Integer, Session> sessions = new ConcurrentSkipListMap<>();
  private final ConnectionIds connectionIds = new ConnectionIds(new SecureRandom().nextInt());

  public SessionRegistry(ClusterContext cluster) {
    this.cluster = cluster;
    cluster
        .peerServer()
        .register(
            KILL,
            request ->
                CompletableFuture.completedFuture(
                    KillReply.newBuilder().setFound(killLocalSession(request)).build()));
    cluster
        .peerServer()
        .register(
            LIST,
            request ->
                CompletableFuture.supplyAsync(
                    () -> describeLocalSessions(request), Thread::startVirtualThread));
  }

  /** Returns a positive id. */
  public int allocateConnectionId() {
    String ownAddress = cluster.settings().get(CoordinatorSettings.RPC_ADDRESS);
    long rank =
        cluster.health().getStatus().getCoordinatorsList().stream()
            .filter(member -> member.getRpcAddress().compareTo(ownAddress) < 0)
            .count();
    return connectionIds.allocateId((int) rank, sessions::containsKey);
  }

  /** Collects the sessions of all coordinators that answer in time. The future never fails. */
  public CompletableFuture<PeerReplies<ListSessionsReply>> fetchSessions(
      ListSessionsRequest request) {
    return PeerReplies.callCoordinators(cluster, LIST, request);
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

  private ListSessionsReply describeLocalSessions(ListSessionsRequest request) {
    ListSessionsReply.Builder reply = ListSessionsReply.newBuilder();
    int freeLength = request.getFull() ? MAX_FULL_STATEMENTS_LENGTH : 0;
    for (Session session : sessions.values()) {
      Identity identity = session.getIdentity();
      if (request.hasUser()
          && !identity.hasSameAccount(
              new Identity(request.getUser(), "", request.getAccountId()))) {
        continue;
      }
      SessionStatus.Builder status =
          reply
              .addSessionsBuilder()
              .setConnectionId(session.getConnectionId())
              .setUser(identity.user())
              .setHost(identity.host())
              .setSecondsInState(session.getTimeInState().toSeconds())
              .setCoordinator(cluster.settings().get(CoordinatorSettings.NAME));
      Optional.ofNullable(session.getDatabase()).ifPresent(status::setDatabase);
      int maxLength = Math.max(freeLength, SHORT_STATEMENT_LENGTH);
      session
          .findRunningText()
          .ifPresent(text -> status.setStatement(Ascii.truncate(text, maxLength, "...")));
      freeLength -= status.getStatement().length();
    }
    return reply.build();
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
