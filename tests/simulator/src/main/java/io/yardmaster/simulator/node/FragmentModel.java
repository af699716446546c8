package io.yardmaster.simulator.node;

import io.yardmaster.engine.function.BuiltInFunctions;
import io.yardmaster.engine.operator.MemoryPool;
import io.yardmaster.engine.operator.Operator;
import io.yardmaster.engine.operator.ValuesOperator;
import io.yardmaster.engine.plan.ExecutionContext;
import io.yardmaster.engine.plan.PlanExecution;
import io.yardmaster.engine.plan.SourceFactory;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.FragmentReply;
import io.yardmaster.protocol.Page;
import io.yardmaster.protocol.Plan;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.ScanReplicas;
import io.yardmaster.protocol.Status;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Runs a fragment without exchanges on the production engine, and returns it in one page (Q1, Q2).
 */
final class FragmentModel implements SourceFactory {

  private final NodeModel node;
  private final FragmentReply.Builder fragment;

  private FragmentModel(NodeModel node, FragmentReply.Builder fragment) {
    this.node = node;
    this.fragment = fragment;
  }

  static void executePlan(NodeModel node, Plan plan, Reply.Builder reply) {
    FragmentReply.Builder fragment = reply.getExecuteFragmentBuilder();
    ExecutionContext context =
        new ExecutionContext(
            BuiltInFunctions.COMPILER,
            new FragmentModel(node, fragment),
            new MemoryPool("memory_limit_bytes", Long.MAX_VALUE),
            () -> {},
            () -> 0);
    try (PlanExecution execution = PlanExecution.open(plan, context)) {
      if (fragment.getReplicaFaultsCount() > 0) {
        reply.setStatus(fragment.getReplicaFaults(0).getStatus());
        return;
      }
      Page.Builder page = fragment.getPageBuilder().setLast(true);
      for (Batch batch = execution.readBatch(); batch != null; batch = execution.readBatch()) {
        page.addBatches(BatchCodec.encode(batch));
      }
    }
  }

  @Override
  public Operator openScan(PlanNode.Scan scan, ScanReplicas replicas, List<DataType> types) {
    BatchBuilder output = new BatchBuilder(types);
    for (int index = 0; index < replicas.getTabletIdsCount(); index++) {
      ReplicaModel replica =
          node.findReplica(replicas.getTabletIds(index), replicas.getReplicaIds(index));
      if (replica == null || replica.isCorrupt()) {
        fragment
            .addReplicaFaultsBuilder()
            .setTabletId(replicas.getTabletIds(index))
            .setReplicaId(replicas.getReplicaIds(index))
            .setStatus(replica == null ? Status.REPLICA_NOT_FOUND : Status.CORRUPT_REPLICA);
      } else {
        scanReplica(scan, replica, replicas.getVersions(index), output);
      }
    }
    return new ValuesOperator(types, List.of(output.build()).iterator());
  }

  @Override
  public Operator openExchange(PlanNode.Exchange exchange) {
    throw new UnsupportedOperationException("The node model runs no Exchange");
  }

  private void scanReplica(
      PlanNode.Scan scan, ReplicaModel replica, long version, BatchBuilder output) {
    Optional<List<List<@Nullable Object>>> rows =
        replica.scanVersion(version, scan.getColumnsList());
    if (rows.isEmpty()) {
      fragment.addReplicaFaults(
          replica.toResult(
              version > replica.getContiguousVersion()
                  ? Status.VERSION_NOT_FOUND
                  : Status.VERSION_COMPACTED));
      return;
    }
    for (List<@Nullable Object> row : rows.get()) {
      if (scan.getIncludePartitionId()) {
        row.add(replica.getDefinition().getPartitionId());
      }
      if (scan.getIncludeTabletId()) {
        row.add(replica.getDefinition().getTabletId());
      }
      output.appendValues(row.toArray());
    }
  }
}
