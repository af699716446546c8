package io.yardmaster.master.context;

import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.Status;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delivers a term's commands to the nodes that its first heartbeat has not reached yet.
 *
 * <p>That heartbeat raises the node's epoch, which costs an fsync and a full report (T2), so it is
 * deferred. Until then, the commands that loads need go in the epoch that a probe has found on the
 * node. They follow from committed records, so the previous master could have sent them too (S2).
 * Any other command ends the deferral, and waits for the heartbeat (O1). See
 * journal/failover-time.md.
 */
final class PendingCommandQueue {
  private static final Logger logger = LoggerFactory.getLogger(PendingCommandQueue.class);

  /** {@code sender} sends a request, and passes its reply on. */
  record Command(
      Request request, BiConsumer<Request, Consumer<Reply>> sender, Consumer<Reply> callback) {
    boolean acceptsStoredEpoch() {
      return switch (request.getBodyCase()) {
        case PUBLISH_VERSIONS, SET_COMPACTION_LIMITS, ABORT_TRANSACTIONS, GET_COUNTERS -> true;
        default -> false;
      };
    }
  }

  private static final class PendingNode {
    final List<Command> heldCommands = new ArrayList<>();

    // Each is null once it is sent.
    @Nullable Runnable deferredProbe;
    @Nullable Runnable deferredHeartbeat;

    /** Zero before the probe's reply, and again once the heartbeat is sent. */
    long storedEpoch;

    void sendProbe() {
      Runnable probe = deferredProbe;
      deferredProbe = null;
      if (probe != null) {
        probe.run();
      }
    }

    void sendHeartbeat() {
      Runnable heartbeat = deferredHeartbeat;
      deferredProbe = null;
      deferredHeartbeat = null;
      storedEpoch = 0;
      if (heartbeat != null) {
        heartbeat.run();
      }
    }
  }

  private final int initialNodeCount;
  private final LongSet openNodeIds = new LongOpenHashSet();
  private final Long2ObjectMap<PendingNode> pendingNodes = new Long2ObjectOpenHashMap<>();

  PendingCommandQueue(int initialNodeCount) {
    this.initialNodeCount = initialNodeCount;
  }

  void deferHeartbeat(long nodeId, Runnable sendProbe, Runnable sendHeartbeat) {
    PendingNode node = getPendingNode(nodeId);
    node.deferredProbe = sendProbe;
    node.deferredHeartbeat = sendHeartbeat;
  }

  void sendDeferredProbe(long nodeId) {
    if (pendingNodes.containsKey(nodeId)) {
      pendingNodes.get(nodeId).sendProbe();
    }
  }

  void sendDeferredHeartbeat(long nodeId) {
    if (pendingNodes.containsKey(nodeId)) {
      pendingNodes.get(nodeId).sendHeartbeat();
    }
  }

  boolean isHeartbeatDeferred(long nodeId) {
    return pendingNodes.containsKey(nodeId) && pendingNodes.get(nodeId).deferredHeartbeat != null;
  }

  /** Requires {@link #isHeartbeatDeferred}. */
  void useStoredEpoch(long nodeId, long storedEpoch) {
    PendingNode node = getPendingNode(nodeId);
    node.storedEpoch = storedEpoch;
    List<Command> commands = List.copyOf(node.heldCommands);
    node.heldCommands.clear();
    commands.forEach(this::sendOrHold);
  }

  void sendOrHold(Command command) {
    long nodeId = command.request().getNodeId();
    if (openNodeIds.contains(nodeId)) {
      command.sender().accept(command.request(), command.callback());
      return;
    }
    PendingNode node = getPendingNode(nodeId);
    if (!command.acceptsStoredEpoch()) {
      node.heldCommands.add(command);
      node.sendHeartbeat();
    } else if (node.storedEpoch == 0) {
      node.heldCommands.add(command);
      node.sendProbe();
    } else {
      command
          .sender()
          .accept(
              command.request().toBuilder().setEpoch(node.storedEpoch).build(),
              reply -> handleStoredEpochReply(command, reply));
    }
  }

  /** Call it after each heartbeat, whatever its outcome. */
  void releaseCommands(long nodeId) {
    if (!openNodeIds.add(nodeId)) {
      return;
    }
    if (openNodeIds.size() == initialNodeCount) {
      logger.info("The first heartbeats to all {} nodes have ended", initialNodeCount);
    }
    PendingNode node = pendingNodes.remove(nodeId);
    if (node != null) {
      node.heldCommands.forEach(this::sendOrHold);
    }
  }

  /** After a failure the node may be dead or restarted, which only heartbeats handle. */
  private void handleStoredEpochReply(Command command, Reply reply) {
    if (reply.getStatus() != Status.OK) {
      sendDeferredHeartbeat(command.request().getNodeId());
    }
    if (reply.getStatus() == Status.STALE_EPOCH) {
      sendOrHold(command); // The heartbeat has overtaken it.
    } else {
      command.callback().accept(reply);
    }
  }

  private PendingNode getPendingNode(long nodeId) {
    return pendingNodes.computeIfAbsent(nodeId, (long _) -> new PendingNode());
  }
}
