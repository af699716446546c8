package io.yardmaster.cluster.topology;

import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.cluster.proto.OpenStreamsReply;
import io.yardmaster.cluster.proto.OpenStreamsRequest;
import io.yardmaster.rpc.RpcMethod;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;

/** Counts the {@linkplain ScanMeter#beginStream streams} that a coordinator reads from nodes. */
public record OpenStreamService(ClusterContext cluster) {
  private static final RpcMethod<OpenStreamsRequest, OpenStreamsReply> COUNT_STREAMS =
      new RpcMethod<>(
          "cluster.count_streams", OpenStreamsRequest.parser(), OpenStreamsReply.parser());
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  public void registerMethod() {
    cluster
        .peerServer()
        .register(
            COUNT_STREAMS,
            request ->
                CompletableFuture.completedFuture(
                    OpenStreamsReply.newBuilder()
                        .setStreamCount(countLocalStreams(request.getNodeIdsList()))
                        .build()));
  }

  public int countLocalStreams(Collection<Long> nodeIds) {
    return nodeIds.stream().mapToInt(cluster.topology().getScanMeter()::getOpenStreamCount).sum();
  }

  public CompletableFuture<Integer> countPeerStreams(String address, Collection<Long> nodeIds) {
    OpenStreamsRequest request = OpenStreamsRequest.newBuilder().addAllNodeIds(nodeIds).build();
    return cluster
        .peerClient()
        .call(address, COUNT_STREAMS, request, TIMEOUT)
        .thenApply(OpenStreamsReply::getStreamCount);
  }
}
