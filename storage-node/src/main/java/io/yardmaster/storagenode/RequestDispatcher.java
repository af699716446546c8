package io.yardmaster.storagenode;

import io.yardmaster.engine.EngineException;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.Status;
import io.yardmaster.storagenode.rpc.Call;
import io.yardmaster.storagenode.rpc.RequestException;
import io.yardmaster.storagenode.rpc.RequestHandler;
import io.yardmaster.storagenode.status.HeartbeatService;
import io.yardmaster.storagenode.status.RequestCounters;
import io.yardmaster.storagenode.store.NodeIdentity;
import io.yardmaster.storagenode.store.Store;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;

/** Checks registration (H6) and ids (H1, O1), and passes each call to the handler of its method. */
final class RequestDispatcher implements RequestHandler {
  private final Store store;
  private final HeartbeatService heartbeats;
  private final RequestCounters counters;
  private final Map<Request.BodyCase, Consumer<Call>> handlers =
      new EnumMap<>(Request.BodyCase.class);

  RequestDispatcher(Store store, HeartbeatService heartbeats, RequestCounters counters) {
    this.store = store;
    this.heartbeats = heartbeats;
    this.counters = counters;
    handlers.put(Request.BodyCase.HEARTBEAT, heartbeats::receiveHeartbeat);
  }

  /** Adds a handler that sends its own reply. All handlers are added before the server starts. */
  void addHandler(Request.BodyCase method, Consumer<Call> handler) {
    handlers.put(method, handler);
  }

  /** Adds a read that returns the body of its reply or throws a refusal, and that may be slow. */
  void addRead(Request.BodyCase method, Function<Request, Reply.Builder> read) {
    addHandler(
        method,
        call -> call.runAfterDispatch(() -> call.sendReply(executeRead(read, call.getRequest()))));
  }

  @Override
  public void handleCall(Call call) {
    Consumer<Call> handler = handlers.get(call.getRequest().getBodyCase());
    if (handler == null) {
      throw EngineException.invalidArgument(
          "A node does not accept method=" + call.getRequest().getBodyCase());
    }
    try {
      checkAddressee(call.getRequest());
    } catch (RequestException refusal) {
      call.sendReply(store.addDurablePosition(refusal.toReply()));
      return;
    }
    handler.accept(call);
  }

  @Override
  public void recordReply(Request.BodyCase method, Reply reply) {
    counters.recordReply(method, reply);
  }

  private void checkAddressee(Request request) {
    // Registration is read first: once it is set, the identity has been assigned.
    boolean registered = heartbeats.isRegistered();
    NodeIdentity identity = store.getDurableState().getIdentity();
    switch (request.getBodyCase()) {
      case HEARTBEAT -> {}
      case GET_REPLICAS, GET_COUNTERS ->
          identity.checkIds(
              request.getClusterId() == 0 ? identity.clusterId() : request.getClusterId(),
              request.getNodeId() == 0 ? identity.nodeId() : request.getNodeId());
      default -> {
        if (!registered) {
          throw new RequestException(
              Status.NOT_REGISTERED, "No heartbeat has registered this process yet");
        }
        identity.checkIds(request.getClusterId(), request.getNodeId());
      }
    }
  }

  private static Reply.Builder executeRead(Function<Request, Reply.Builder> read, Request request) {
    try {
      return read.apply(request).setStatus(Status.OK);
    } catch (EngineException refusal) {
      return RequestException.toReply(refusal);
    }
  }
}
