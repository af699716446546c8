package io.yardmaster.simulator.workload;

import com.google.protobuf.ByteString;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.StagedAcknowledgments;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.StagedReplicas;
import io.yardmaster.protocol.ColumnBatch;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.Status;
import io.yardmaster.rpc.TrafficClass;
import io.yardmaster.simulator.cluster.CoordinatorHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Stages one row in several tables under one txn_id, directly on the nodes. Each table has one
 * tablet.
 */
record RowStager(CoordinatorHost.Services services, MetadataImage image) {
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(1);

  /**
   * Returns the commit once every replica has answered or timed out, with or without majorities.
   */
  CompletableFuture<Commit.Builder> stageRow(long txnId, List<Table> tables, long value) {
    BatchBuilder rows = new BatchBuilder(Tables.TYPES);
    rows.appendValues(0L, value, value);
    ColumnBatch batch = BatchCodec.encode(rows.build());
    Commit.Builder commit = Commit.newBuilder().setTxnId(txnId).setTableId(tables.getFirst().id());
    tables.stream().skip(1).forEach(table -> commit.addOtherTableIds(table.id()));
    StagedReplicas.Builder staged = commit.getStagedBuilder().setReplicaIdLimit(image.nextId());
    Map<Long, ByteString> incarnationsByNodeId = new HashMap<>();
    List<CompletableFuture<?>> writes = new ArrayList<>();
    for (Table table : tables) {
      Partition partition = image.getPartition(table.partitions().getEntries().getFirst().id());
      commit.addPartitionsBuilder().setPartitionId(partition.id()).setRowCount(1);
      Tablet tablet = partition.layout().getTablet(0);
      for (Replica replica : tablet.replicas()) {
        Request.Builder request = image.newRequest(replica.nodeId());
        request
            .getWriteRowsBuilder()
            .setTxnId(txnId)
            .addAllColumns(table.toStorageSchema().getColumnsList())
            .addItemsBuilder()
            .setTabletId(tablet.id())
            .setReplicaId(replica.id())
            .setBatch(batch)
            .setLast(true)
            .setTotalRowCount(1);
        writes.add(
            services
                .transport()
                .call(
                    image.getNode(replica.nodeId()).getAddress(),
                    TrafficClass.WRITE,
                    request.build(),
                    WRITE_TIMEOUT)
                .exceptionally(_ -> Reply.getDefaultInstance())
                .thenAccept(reply -> recordReply(replica, reply, staged, incarnationsByNodeId)));
      }
    }
    return CompletableFuture.allOf(writes.toArray(CompletableFuture[]::new)).thenApply(_ -> commit);
  }

  /** A commit names one incarnation of each node, so the replies of another one do not count. */
  private static void recordReply(
      Replica replica,
      Reply reply,
      StagedReplicas.Builder staged,
      Map<Long, ByteString> incarnationsByNodeId) {
    boolean isStaged =
        reply.getWriteRows().getResultsCount() == 1
            && reply.getWriteRows().getResults(0).getStatus() == Status.OK;
    if (isStaged
        && incarnationsByNodeId.putIfAbsent(replica.nodeId(), reply.getIncarnationId()) == null) {
      staged
          .addNodeIds(replica.nodeId())
          .addIncarnationHashes(StagedAcknowledgments.hashIncarnation(reply.getIncarnationId()));
    }
    if (!isStaged || !reply.getIncarnationId().equals(incarnationsByNodeId.get(replica.nodeId()))) {
      staged.addExcludedReplicaIds(replica.id());
    }
  }
}
