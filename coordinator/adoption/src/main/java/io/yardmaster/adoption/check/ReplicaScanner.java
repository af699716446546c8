package io.yardmaster.adoption.check;

import com.google.common.collect.Lists;
import io.yardmaster.adoption.tier.ReachedNode;
import io.yardmaster.adoption.tier.StorageTier;
import io.yardmaster.adoption.tier.StoredReplica;
import io.yardmaster.common.Futures;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.ColumnBatch;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.ExecuteFragmentRequest;
import io.yardmaster.protocol.Expression;
import io.yardmaster.protocol.Plan;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.protocol.ReplicaInfo;
import io.yardmaster.rpc.FragmentPages;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/** Reads the published rows of replicas that no master manages. */
record ReplicaScanner(StorageTier tier, int rowsPerTablet, Duration timeout) {
  static final int TABLETS_PER_FRAGMENT = 128;

  /**
   * Returns {@code columns} and the tablet_id of the first matching rows of each of a node's
   * replicas.
   */
  List<Batch> readRows(
      List<StoredReplica> replicas, List<Column> columns, Optional<Expression> predicate) {
    ReachedNode node = replicas.getFirst().node();
    long queryId = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
    ExecuteFragmentRequest.Builder fragment =
        ExecuteFragmentRequest.newBuilder()
            .setQueryId(queryId)
            .setTimeoutMillis(timeout.toMillis());
    Plan.Builder plan = fragment.getPlanBuilder();
    List<Integer> limitIndexes = new ArrayList<>();
    for (ReplicaInfo info : Lists.transform(replicas, StoredReplica::info)) {
      int scanIndex = plan.getNodesCount();
      PlanNode.Scan.Builder scan = plan.addNodesBuilder().getScanBuilder();
      predicate.ifPresent(scan::setPredicate);
      scan.addAllColumns(columns)
          .setIncludeTabletId(true)
          .setReplicasIndex(plan.getScanReplicasCount());
      plan.addScanReplicasBuilder()
          .addTabletIds(info.getTabletId())
          .addReplicaIds(info.getReplicaId())
          .addVersions(info.getContiguousVersion());
      plan.addNodesBuilder().addInputs(scanIndex).getSortBuilder().setLimit(rowsPerTablet);
      limitIndexes.add(scanIndex + 1);
    }
    plan.addNodesBuilder()
        .addAllInputs(limitIndexes)
        .setUnionAll(PlanNode.UnionAll.getDefaultInstance());

    List<ColumnBatch> batches =
        Futures.await(
            FragmentPages.readAllBatches(
                fragment,
                request ->
                    CompletableFuture.supplyAsync(
                        () -> tier.callNode(node, request), Thread::startVirtualThread)));
    List<DataType> types =
        Stream.concat(columns.stream().map(Column::getType), Stream.of(Types.BIGINT)).toList();
    return Lists.transform(batches, batch -> BatchCodec.decode(batch, types));
  }
}
