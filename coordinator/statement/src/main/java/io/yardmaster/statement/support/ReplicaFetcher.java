package io.yardmaster.statement.support;

import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.PlacedReplica;
import io.yardmaster.protocol.GetReplicasRequest;
import io.yardmaster.protocol.ReplicaInfo;
import io.yardmaster.rpc.TrafficClass;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Asks nodes for the present state of replicas, which the journal does not have. */
public record ReplicaFetcher(
    ClusterContext cluster, MetadataImage image, Duration timeout, boolean includesRowsets) {
  /** Returns what the node has of the tablets of {@code replicas}, or nothing if the call fails. */
  public CompletableFuture<Optional<List<ReplicaInfo>>> fetchReplicas(
      long nodeId, List<PlacedReplica> replicas) {
    GetReplicasRequest.Builder request =
        GetReplicasRequest.newBuilder().setIncludeRowsets(includesRowsets);
    replicas.forEach(replica -> request.addTabletIds(replica.tabletId()));
    return cluster
        .storageClient()
        .call(
            image.getNode(nodeId).getAddress(),
            TrafficClass.QUERY,
            image.newRequest(nodeId).setGetReplicas(request).build(),
            timeout)
        .handle(
            (reply, failure) ->
                failure == null && reply.hasGetReplicas()
                    ? Optional.of(reply.getGetReplicas().getReplicasList())
                    : Optional.empty());
  }
}
