package io.yardmaster.master.warmup;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.yardmaster.protocol.HeartbeatRequest;
import io.yardmaster.protocol.ReplicaDefinition;
import io.yardmaster.protocol.ReplicaResult;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.Status;
import io.yardmaster.rpc.StorageClient;
import io.yardmaster.rpc.TrafficClass;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Storage nodes that confirm every command at once, for a single partition. For one thread. */
final class StubNodes implements StorageClient {
  private final ListMultimap<String, Long> replicaIdsByAddress = ArrayListMultimap.create();

  private final Map<String, Long> epochsByAddress = new HashMap<>();

  @Override
  public CompletableFuture<Reply> call(
      String address, TrafficClass trafficClass, Request request, Duration timeout) {
    Reply.Builder reply =
        Reply.newBuilder().setStatus(Status.OK).setIncarnationId(ByteString.copyFromUtf8(address));
    if (request.hasHeartbeat()) {
      answerHeartbeat(address, request.getHeartbeat(), reply);
      if (reply.getStatus() == Status.OK) {
        epochsByAddress.put(address, request.getEpoch());
      }
    }
    reply.setEpoch(epochsByAddress.getOrDefault(address, 0L));
    for (ReplicaDefinition replica : request.getCreateReplicas().getReplicasList()) {
      replicaIdsByAddress.put(address, replica.getReplicaId());
      reply.getCreateReplicasBuilder().addResults(confirmReplica(replica.getReplicaId()));
    }
    if (request.hasPublishVersions()) {
      long version =
          request
              .getPublishVersions()
              .getTransactionsList()
              .getLast()
              .getPartitions(0)
              .getVersion();
      for (long replicaId : replicaIdsByAddress.get(address)) {
        reply
            .getPublishVersionsBuilder()
            .addResults(confirmReplica(replicaId).setContiguousVersion(version));
      }
    }
    try {
      // The encoders and decoders of these messages need their warm-up too.
      var _ = request.toByteArray();
      return CompletableFuture.completedFuture(Reply.parseFrom(reply.build().toByteString()));
    } catch (InvalidProtocolBufferException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private static void answerHeartbeat(
      String address, HeartbeatRequest heartbeat, Reply.Builder reply) {
    ByteString id = ByteString.copyFromUtf8(address);
    reply
        .setStatus(heartbeat.getIncarnationId().equals(id) ? Status.OK : Status.NOT_REGISTERED)
        .getHeartbeatBuilder()
        .getNodeInfoBuilder()
        .setRegistered(true)
        .setStoreId(id)
        .setIncarnationId(id);
  }

  private static ReplicaResult.Builder confirmReplica(long replicaId) {
    return ReplicaResult.newBuilder().setReplicaId(replicaId).setStatus(Status.OK);
  }
}
