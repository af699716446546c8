package io.yardmaster.consensus.raft;

import com.alipay.sofa.jraft.JRaftUtils;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.google.protobuf.Message;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.consensus.proto.RaftReply;
import io.yardmaster.consensus.storage.PeerSets;
import io.yardmaster.rpc.PeerServer;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Routes the library's requests to their handlers. Until Raft starts, it refuses those of leaders
 * and candidates and records their senders, which a member without its log may not know otherwise.
 * Thread-safe.
 */
final class RaftRequestRouter {
  private final PeerServer server;
  private final Map<RaftMethod<?>, Route<?>> routes = new HashMap<>();
  private final Set<String> senderAddresses = ConcurrentHashMap.newKeySet();

  private static final class Route<Q> {
    volatile PeerServer.Handler<Q, RaftReply> handler;

    Route(PeerServer.Handler<Q, RaftReply> handler) {
      this.handler = handler;
    }
  }

  RaftRequestRouter(PeerServer server) {
    this.server = server;
    recordSenders(RaftMethod.APPEND_ENTRIES, AppendEntriesRequest::getServerId);
    recordSenders(RaftMethod.HEARTBEAT, AppendEntriesRequest::getServerId);
    recordSenders(RaftMethod.REQUEST_VOTE, RequestVoteRequest::getServerId);
  }

  /** Sets or replaces the handler of {@code method}. */
  synchronized <Q extends Message> void setHandler(
      RaftMethod<Q> method, PeerServer.Handler<Q, RaftReply> handler) {
    @SuppressWarnings("unchecked") // A route has the request type of its method.
    Route<Q> existingRoute = (Route<Q>) routes.get(method);
    if (existingRoute != null) {
      existingRoute.handler = handler;
      return;
    }
    Route<Q> route = new Route<>(handler);
    routes.put(method, route);
    server.register(method.rpcMethod(), request -> route.handler.handleRequest(request));
  }

  /** Returns the addresses of the leaders and candidates that called before Raft started. */
  Set<String> getSenderAddresses() {
    return Set.copyOf(senderAddresses);
  }

  private <Q extends Message> void recordSenders(
      RaftMethod<Q> method, Function<Q, String> getSenderId) {
    setHandler(
        method,
        request -> {
          senderAddresses.add(
              PeerSets.getAddress(JRaftUtils.getPeerId(getSenderId.apply(request))));
          throw new YardmasterException(ErrorCode.UNAVAILABLE, "The journal has not started yet");
        });
  }
}
