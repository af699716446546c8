package io.yardmaster.master.context;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds a term's commands to a node until the first heartbeat to it has ended. Only a heartbeat
 * raises the epoch (O1), so an earlier command would be refused and then wait for its backoff. A
 * held command also ends the delay of that heartbeat.
 */
final class PendingCommandQueue {
  private static final Logger logger = LoggerFactory.getLogger(PendingCommandQueue.class);

  private final int initialNodeCount;
  private final LongSet openNodeIds = new LongOpenHashSet();
  private final Long2ObjectMap<List<Runnable>> commandsByNode = new Long2ObjectOpenHashMap<>();

  private final Long2ObjectMap<Runnable> deferredHeartbeats = new Long2ObjectOpenHashMap<>();

  PendingCommandQueue(int initialNodeCount) {
    this.initialNodeCount = initialNodeCount;
  }

  void deferHeartbeat(long nodeId, Runnable sendHeartbeat) {
    deferredHeartbeats.put(nodeId, sendHeartbeat);
  }

  void sendDeferredHeartbeat(long nodeId) {
    Runnable sendHeartbeat = deferredHeartbeats.remove(nodeId);
    if (sendHeartbeat != null) {
      sendHeartbeat.run();
    }
  }

  void sendOrHold(long nodeId, Runnable sendCommand) {
    if (openNodeIds.contains(nodeId)) {
      sendCommand.run();
    } else {
      commandsByNode.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(sendCommand);
      sendDeferredHeartbeat(nodeId);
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
    List<Runnable> heldCommands = commandsByNode.remove(nodeId);
    if (heldCommands != null) {
      heldCommands.forEach(Runnable::run);
    }
  }
}
