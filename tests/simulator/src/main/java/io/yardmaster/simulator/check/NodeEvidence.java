package io.yardmaster.simulator.check;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.protocol.ReplicaInfo;
import io.yardmaster.protocol.ReplicaResult;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.Status;
import io.yardmaster.protocol.WriteItem;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Everything that each node process has said that it holds, whether or not the reply arrived. A
 * decision is justified only by what the process registered in the journal has said (S3).
 */
final class NodeEvidence {
  private final Map<Holder, Long> highestVersions = new HashMap<>();
  private final SetMultimap<Holder, Long> stagedTxnIds = HashMultimap.create();
  private final SetMultimap<Long, Long> tabletIdsByTxnId = HashMultimap.create();

  private record Holder(ByteString incarnationId, long replicaId) {
    static Holder of(MetadataImage image, Replica replica) {
      return new Holder(image.getNode(replica.nodeId()).getIncarnationId(), replica.id());
    }
  }

  void recordReply(Request request, Reply reply) {
    ByteString incarnationId = reply.getIncarnationId();
    for (int index = 0; index < reply.getWriteRows().getResultsCount(); index++) {
      WriteItem item = request.getWriteRows().getItems(index);
      tabletIdsByTxnId.put(request.getWriteRows().getTxnId(), item.getTabletId());
      if (item.getLast() && reply.getWriteRows().getResults(index).getStatus() == Status.OK) {
        stagedTxnIds.put(
            new Holder(incarnationId, item.getReplicaId()), request.getWriteRows().getTxnId());
      }
    }
    for (ReplicaResult result : reply.getPublishVersions().getResultsList()) {
      if (result.getStatus() == Status.OK) {
        highestVersions.merge(
            new Holder(incarnationId, result.getReplicaId()),
            result.getContiguousVersion(),
            Math::max);
      }
    }
    for (ReplicaInfo info : reply.getGetReplicas().getReplicasList()) {
      if (!info.getCorrupt()) {
        stagedTxnIds.putAll(
            new Holder(incarnationId, info.getReplicaId()), info.getStagedTxnIdsList());
        highestVersions.merge(
            new Holder(incarnationId, info.getReplicaId()), info.getContiguousVersion(), Math::max);
      }
    }
  }

  Set<Long> getWrittenTabletIds(long txnId) {
    return tabletIdsByTxnId.get(txnId);
  }

  boolean hasVersion(MetadataImage image, Replica replica, long version) {
    return highestVersions.getOrDefault(Holder.of(image, replica), 0L) >= version;
  }

  boolean hasStaged(MetadataImage image, Replica replica, long txnId) {
    return stagedTxnIds.containsEntry(Holder.of(image, replica), txnId);
  }

  static boolean hasMajority(Partition partition, Tablet tablet, Predicate<Replica> condition) {
    List<Replica> voters = tablet.getVoters();
    return 2 * voters.stream().filter(condition).count()
        > Math.max(partition.layout().getReplicationFactor(), voters.size());
  }
}
