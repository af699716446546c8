package io.yardmaster.storagenode.clone;

import io.yardmaster.engine.EngineException;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Status;
import io.yardmaster.storagenode.rpc.Call;
import io.yardmaster.storagenode.rpc.NodeClient;
import io.yardmaster.storagenode.rpc.RequestException;
import io.yardmaster.storagenode.store.DiskSpace;
import io.yardmaster.storagenode.store.Replica;
import io.yardmaster.storagenode.store.ReplicaIds;
import io.yardmaster.storagenode.store.Store;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Admits {@code CloneReplica} orders (C1, C4) and answers them when they end. Thread-safe. */
public final class CloneService {
  private final Store store;
  private final DiskSpace diskSpace;
  private final NodeClient client;
  private final Executor threads;
  private final int maxConcurrentClones;
  private final CloneThrottle throttle;

  /** Guarded by this. */
  private final Set<ReplicaIds> runningClones = new HashSet<>();

  public CloneService(
      Store store,
      DiskSpace diskSpace,
      NodeClient client,
      Executor threads,
      int maxConcurrentClones,
      long bytesPerSecond) {
    this.store = store;
    this.diskSpace = diskSpace;
    this.client = client;
    this.threads = threads;
    this.maxConcurrentClones = maxConcurrentClones;
    throttle = new CloneThrottle(bytesPerSecond);
  }

  public void cloneReplica(Call call) {
    CloneTask task = new CloneTask(store, diskSpace, client, throttle, call.getRequest());
    try {
      Replica replica = task.validateOrder();
      if (task.isSatisfiedBy(replica)) {
        call.runAfterDispatch(() -> store.finishOrder(call, task::createReply));
      } else {
        acquireSlot(replica.getIds());
        threads.execute(() -> store.finishOrder(call, executeTask(task, replica.getIds())));
      }
    } catch (EngineException refusal) {
      store.refuseOrder(call, refusal);
    }
  }

  private Supplier<Reply.Builder> executeTask(CloneTask task, ReplicaIds ids) {
    try {
      task.execute();
      return task::createReply;
    } catch (EngineException refusal) {
      return () -> RequestException.toReply(refusal);
    } finally {
      releaseSlot(ids);
    }
  }

  private synchronized void acquireSlot(ReplicaIds ids) {
    if (runningClones.size() >= maxConcurrentClones) {
      throw new RequestException(
          Status.BUSY,
          "The node runs max_concurrent_clones=%d clones".formatted(maxConcurrentClones));
    }
    if (!runningClones.add(ids)) {
      throw new RequestException(
          Status.BUSY, "tablet_id=%d is already being cloned".formatted(ids.tabletId()));
    }
  }

  private synchronized void releaseSlot(ReplicaIds ids) {
    runningClones.remove(ids);
  }
}
