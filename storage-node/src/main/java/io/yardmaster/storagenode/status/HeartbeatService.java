package io.yardmaster.storagenode.status;

import io.yardmaster.engine.EngineException;
import io.yardmaster.protocol.HeartbeatReply;
import io.yardmaster.protocol.HeartbeatRequest;
import io.yardmaster.protocol.NodeInfo;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.Status;
import io.yardmaster.storagenode.rpc.Addresses;
import io.yardmaster.storagenode.rpc.Call;
import io.yardmaster.storagenode.rpc.RequestException;
import io.yardmaster.storagenode.store.Change;
import io.yardmaster.storagenode.store.DiskSpace;
import io.yardmaster.storagenode.store.NodeIdentity;
import io.yardmaster.storagenode.store.Store;

/** Registers the process and stores the epoch (section 3). Thread-safe. */
public final class HeartbeatService {
  private final Store store;
  private final DiskSpace diskSpace;
  private final Runnable registrationListener;
  private final long startTimeMillis = System.currentTimeMillis();
  private volatile boolean registered;

  /** {@code registrationListener} runs on registration and on each new epoch. */
  public HeartbeatService(Store store, DiskSpace diskSpace, Runnable registrationListener) {
    this.store = store;
    this.diskSpace = diskSpace;
    this.registrationListener = registrationListener;
  }

  public boolean isRegistered() {
    return registered;
  }

  public void receiveHeartbeat(Call call) {
    Request request = call.getRequest();
    NodeIdentity claimed =
        new NodeIdentity(
            request.getClusterId(),
            request.getNodeId(),
            request.getEpoch(),
            request.getHeartbeat().getMasterAddress());
    NodeIdentity stored = store.getDurableState().getIdentity();
    // Epochs only rise, so what the durable state refuses, the latest state refuses too.
    Reply.Builder reply = checkHeartbeat(request, stored);
    if (reply.getStatus() != Status.OK || (registered && claimed.equals(stored))) {
      sendReply(call, reply, stored);
      return;
    }
    store.update(
        mutation -> {
          NodeIdentity latest = mutation.getState().getIdentity();
          reply.mergeFrom(checkHeartbeat(request, latest).build());
          if (reply.getStatus() == Status.OK && !claimed.equals(latest)) {
            mutation.applyChange(new Change.SetIdentity(claimed));
          }
        });
    store.runAfterCommit(
        call,
        () -> {
          boolean isAccepted = reply.getStatus() == Status.OK;
          if (isAccepted) {
            registered = true;
            registrationListener.run();
          }
          sendReply(call, reply, isAccepted ? claimed : store.getDurableState().getIdentity());
        });
  }

  private Reply.Builder checkHeartbeat(Request request, NodeIdentity stored) {
    HeartbeatRequest heartbeat = request.getHeartbeat();
    try {
      stored.checkIds(request.getClusterId(), request.getNodeId());
      stored.checkEpoch(Math.min(request.getEpoch(), stored.epoch()));
      if (stored.epoch() != 0
          && request.getEpoch() == stored.epoch()
          && !heartbeat.getMasterAddress().equals(stored.masterAddress())) {
        throw new RequestException(
            Status.EPOCH_CONFLICT,
            "epoch=%d belongs to master_address=%s"
                .formatted(stored.epoch(), stored.masterAddress()));
      }
      if (!heartbeat.getIncarnationId().equals(store.getIncarnationId())) {
        throw new RequestException(
            Status.NOT_REGISTERED, "incarnation_id is not that of this process");
      }
      RequestException.checkAtLeast("cluster_id", request.getClusterId(), 1);
      RequestException.checkAtLeast("node_id", request.getNodeId(), 1);
      RequestException.checkAtLeast("epoch", request.getEpoch(), 1);
      Addresses.parseAddress("master_address", heartbeat.getMasterAddress());
      return Reply.newBuilder().setStatus(Status.OK);
    } catch (EngineException refusal) {
      return RequestException.toReply(refusal);
    }
  }

  private void sendReply(Call call, Reply.Builder reply, NodeIdentity identity) {
    NodeInfo.Builder nodeInfo =
        NodeInfo.newBuilder()
            .setClusterId(identity.clusterId())
            .setNodeId(identity.nodeId())
            .setStoreId(store.getStoreId())
            .setIncarnationId(store.getIncarnationId())
            .setEpoch(identity.epoch())
            .setMasterAddress(identity.masterAddress())
            .setRegistered(registered)
            .setStartTimeMillis(startTimeMillis)
            .setDiskTotalBytes(diskSpace.getTotalBytes())
            .setDiskAvailableBytes(diskSpace.getAvailableBytes())
            .setReplicaCount(store.getDurableState().getReplicas().size())
            .setHighestRowsetCount(store.getDurableState().getHighestRowsetCount());
    call.sendReply(
        store
            .addDurablePosition(reply)
            .setEpoch(identity.epoch())
            .setHeartbeat(HeartbeatReply.newBuilder().setNodeInfo(nodeInfo)));
  }
}
