package io.yardmaster.cluster;

import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.Status;
import io.yardmaster.rpc.StorageClient;
import io.yardmaster.rpc.TrafficClass;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Sends each write in the epoch that its node has stored, unless that is above the write's own. A
 * new master takes seconds to raise all nodes' epochs. Such a write is the same as one sent before
 * the failover: its rowset survives the epoch change (W3), and only a commit gives it an effect.
 */
public final class StoredEpochClient implements StorageClient {
  private final StorageClient delegate;

  /** By address: the epoch in the node's last answer to a write. */
  private final Map<String, Long> storedEpochs = new ConcurrentHashMap<>();

  public StoredEpochClient(StorageClient delegate) {
    this.delegate = delegate;
  }

  @Override
  public CompletableFuture<Reply> call(
      String address, TrafficClass trafficClass, Request request, Duration timeout) {
    if (!request.hasWriteRows()) {
      return delegate.call(address, trafficClass, request, timeout);
    }
    long epoch = Math.min(request.getEpoch(), storedEpochs.getOrDefault(address, Long.MAX_VALUE));
    return delegate
        .call(address, trafficClass, withEpoch(request, epoch), timeout)
        .thenCompose(
            reply -> {
              boolean isRefused =
                  reply.getStatus() == Status.FUTURE_EPOCH
                      || reply.getStatus() == Status.STALE_EPOCH;
              if (isRefused) {
                storedEpochs.put(address, reply.getEpoch());
              } else if (reply.getStatus() == Status.OK) {
                storedEpochs.putIfAbsent(address, epoch);
              }
              return isRefused && reply.getEpoch() <= request.getEpoch()
                  ? delegate.call(
                      address, trafficClass, withEpoch(request, reply.getEpoch()), timeout)
                  : CompletableFuture.completedFuture(reply);
            });
  }

  @Override
  public void connectToNode(String address, TrafficClass trafficClass) {
    delegate.connectToNode(address, trafficClass);
  }

  private static Request withEpoch(Request request, long epoch) {
    return epoch == request.getEpoch() ? request : request.toBuilder().setEpoch(epoch).build();
  }
}
