package io.yardmaster.query.cache;

import com.google.common.collect.Iterators;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.yardmaster.engine.operator.MemoryPool;
import io.yardmaster.engine.operator.MemoryReservation;
import io.yardmaster.engine.operator.Operator;
import io.yardmaster.engine.operator.ValuesOperator;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.planner.expression.InterruptibleFunctions;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.Plan;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.query.dispatch.FragmentTemplate;
import io.yardmaster.query.operator.LocalOperatorFactory;
import io.yardmaster.query.plan.PhysicalPlan;
import io.yardmaster.query.plan.SplitAggregate;
import io.yardmaster.query.pruning.PartitionScan;
import io.yardmaster.resultcache.store.EntryDefinition;
import io.yardmaster.resultcache.store.EntryState;
import io.yardmaster.resultcache.view.BuildPlan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of any fragment over one partition at one version. The fragment leaves out the
 * predicates that the partition's bounds imply, so it is the same in queries over other ranges.
 */
final class FragmentDefinition implements EntryDefinition {
  private static final LocalOperatorFactory OPERATORS =
      new LocalOperatorFactory(InterruptibleFunctions.COMPILER, () -> {});

  private final List<PlanNode> nodes;
  private final List<DataType> types;
  private final @Nullable LogicalPlan rootOperator;
  private final HashCode fingerprint;

  FragmentDefinition(FragmentTemplate template, PartitionScan scan) {
    nodes = template.encodeForPartition(scan);
    types = template.getTypes();
    rootOperator =
        template.getRoot() instanceof PhysicalPlan.Operation root ? root.operator() : null;
    Hasher hasher = Hashing.sha256().newHasher().putInt(scan.buckets().size());
    scan.buckets().forEach(hasher::putInt);
    fingerprint =
        hasher.putBytes(Plan.newBuilder().addAllNodes(nodes).build().toByteArray()).hash();
  }

  @Override
  public HashCode getFingerprint() {
    return fingerprint;
  }

  @Override
  public BuildPlan getBuildPlan() {
    return new BuildPlan(nodes, types);
  }

  @Override
  public EntryDefinition.Builder createBuilder() {
    return new EntryDefinition.Builder() {
      private final BatchBuilder rows = new BatchBuilder(types, /* initialCapacity= */ 1);
      private int batchCount;

      @Override
      public void addBatch(Batch batch) {
        rows.appendAll(batch);
        batchCount++;
      }

      @Override
      public long getRetainedBytes() {
        return rows.getRetainedBytes();
      }

      @Override
      public EntryState finish() {
        Batch combined = batchCount > 1 ? combineRows(rows.build()) : rows.build();
        return new EntryState.SingleVersion(combined.compact());
      }
    };
  }

  /** Reduces the rows of several nodes to what a single fragment would return. */
  private Batch combineRows(Batch rows) {
    LogicalPlan step =
        switch (rootOperator) {
          case LogicalPlan.Aggregate aggregate -> SplitAggregate.combineDisjointResults(aggregate);
          // A sort in a fragment has no offset, so it can be applied again.
          case LogicalPlan.Sort sort -> sort;
          case null, default -> null;
        };
    if (step == null) {
      return rows;
    }
    // The cache bounds the size of the rows, and so the operator's memory.
    MemoryReservation memory = new MemoryPool("combining", Long.MAX_VALUE).createReservation();
    Operator input = new ValuesOperator(types, Iterators.singletonIterator(rows));
    try (Operator source = OPERATORS.createOperator(step, List.of(input), memory)) {
      BatchBuilder combined = new BatchBuilder(types);
      for (Batch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
        combined.appendAll(batch);
      }
      return combined.build();
    }
  }
}
