package io.yardmaster.query.execution;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import io.yardmaster.engine.operator.MemoryReservation;
import io.yardmaster.engine.operator.Operator;
import io.yardmaster.engine.operator.ValuesOperator;
import io.yardmaster.engine.plan.PlanNodeOperator;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.ColumnBatch;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.query.operator.SharedRows;
import io.yardmaster.query.plan.PhysicalPlan;
import io.yardmaster.query.resource.AttemptResources;
import io.yardmaster.resultcache.store.CacheReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One execution of a physical plan: the coordinator's operators, and their memory. */
final class QueryAttempt implements AutoCloseable {
  private final ExecutionServices services;
  private final PhysicalPlan plan;
  private final RetryPolicy retryPolicy;
  private final AttemptResources resources;
  private final StageLauncher launcher;
  private final ExecutionProfile profile = new ExecutionProfile();
  private final List<Operator> operators = new ArrayList<>();

  private final Queue<Batch> bufferedBatches = new ArrayDeque<>(2);

  /**
   * By id: the input of the first reference to each shared relation, which is the one that runs.
   */
  private final Map<Integer, PhysicalPlan> sharedInputs = new HashMap<>();

  private final Map<Integer, SharedRows> sharedRows = new HashMap<>();
  private final IdentityHashMap<PhysicalPlan.ViewJoin, Batch> joinedRows = new IdentityHashMap<>(2);
  private @Nullable Operator root;

  QueryAttempt(
      ExecutionServices services,
      PhysicalPlan plan,
      AttemptResources resources,
      @Nullable Supplier<CacheReader> cacheReaders,
      boolean isHeavy,
      RetryPolicy retryPolicy) {
    this.services = services;
    this.plan = plan;
    this.retryPolicy = retryPolicy;
    this.resources = resources;
    this.launcher =
        new StageLauncher(services, resources, cacheReaders, isHeavy, retryPolicy, profile);
  }

  /**
   * Computes the start of the result. A small result is then complete, so a failure anywhere in it
   * comes before the client has seen a row. No later call throws {@link LargeInputException}.
   */
  void fillBuffer() {
    computeBroadcasts(plan);
    root = createOperator(plan, null);
    long byteCount = 0;
    for (Batch batch = computeBatch(); batch != null; batch = computeBatch()) {
      bufferedBatches.add(batch);
      byteCount += batch.getRetainedBytes() + batch.getRowCount();
      if (byteCount > services.resultBufferBytes()) {
        resources.createReservation().resize(byteCount);
        resources.beginStreaming(retryPolicy::awaitMemoryRetry);
        return;
      }
    }
    resources.finishResult();
  }

  /**
   * Returns the whole result instead of {@link #fillBuffer}, or null as soon as it exceeds a limit.
   * The query keeps its permit, and the batches outlive the attempt.
   */
  @Nullable List<Batch> tryReadAllRows(long maxRowCount, long maxByteCount) {
    computeBroadcasts(plan);
    root = createOperator(plan, null);
    MemoryReservation reservation = resources.createReservation();
    List<Batch> batches = new ArrayList<>();
    long rowCount = 0;
    long byteCount = 0;
    for (Batch batch = computeBatch(); batch != null; batch = computeBatch()) {
      rowCount += batch.getRowCount();
      byteCount += BatchCodec.getEncodedSize(batch);
      if (rowCount > maxRowCount || byteCount > maxByteCount) {
        return null;
      }
      reservation.resize(byteCount);
      batches.add(batch.compact());
    }
    return batches;
  }

  @Nullable Batch readBatch() {
    resources.getControl().checkRunning();
    return bufferedBatches.isEmpty() ? computeBatch() : bufferedBatches.remove();
  }

  String getScanReason() {
    return profile.getScanReason();
  }

  List<String> describeExecution() {
    return profile.describePlan(plan);
  }

  @Override
  public void close() {
    operators.forEach(Operator::close);
    sharedRows.values().forEach(SharedRows::close);
    resources.close();
  }

  private @Nullable Batch computeBatch() {
    Batch batch = requireNonNull(root).readBatch();
    // Columns are computed on first use, and their errors must come from this call.
    for (int column = 0; batch != null && column < batch.getColumnCount(); column++) {
      var _ = batch.getColumn(column);
    }
    return batch;
  }

  /**
   * Broadcasts come first, because no plan can go on with one that is too large. Nor can it without
   * the views of a join.
   */
  private void computeBroadcasts(PhysicalPlan node) {
    if (node instanceof PhysicalPlan.Operation(LogicalPlan.Shared shared, List<PhysicalPlan> inputs)
        && sharedInputs.putIfAbsent(shared.id(), inputs.getFirst()) != null) {
      return;
    }
    node.getInputs().forEach(this::computeBroadcasts);
    if (node instanceof PhysicalPlan.Broadcast broadcast) {
      launcher.addBroadcast(broadcast, computeRows(broadcast));
    } else if (node instanceof PhysicalPlan.ViewJoin join) {
      joinedRows.put(join, launcher.joinViews(join));
    }
  }

  private PlanNode.Values computeRows(PhysicalPlan.Broadcast broadcast) {
    MemoryReservation reservation = resources.createReservation();
    Operator input = createOperator(broadcast.input(), null);
    PlanNode.Values.Builder values = PlanNode.Values.newBuilder().addAllTypes(input.getTypes());
    long byteCount = 0;
    for (Batch batch = input.readBatch(); batch != null; batch = input.readBatch()) {
      ColumnBatch encoded = BatchCodec.encode(batch);
      byteCount += Math.max(encoded.getSerializedSize(), batch.getRowCount());
      if (byteCount > broadcast.maxBytes()) {
        throw new LargeInputException(broadcast.assumedSmall());
      }
      reservation.resize(byteCount);
      values.addBatches(encoded);
    }
    return values.build();
  }

  /** {@code parentMerge} is null unless the parent of {@code node} is an aggregate. */
  private PlanNodeOperator createOperator(PhysicalPlan node, @Nullable StateMerge parentMerge) {
    MemoryReservation reservation = resources.createReservation();
    List<PlanNodeOperator> inputs = new ArrayList<>();
    Operator operator =
        switch (node) {
          case PhysicalPlan.Operation(LogicalPlan.Shared shared, _) ->
              getSharedRows(shared.id()).createReader();
          case PhysicalPlan.Operation operation -> {
            StateMerge merge =
                operation.operator() instanceof LogicalPlan.Aggregate aggregate
                    ? new StateMerge(aggregate)
                    : null;
            operation.inputs().forEach(input -> inputs.add(createOperator(input, merge)));
            Operator local =
                resources
                    .getOperatorFactory()
                    .createOperator(operation.operator(), inputs, reservation);
            yield merge == null ? local : merge.wrapAggregate(local);
          }
          case PhysicalPlan.ViewJoin join ->
              new ValuesOperator(
                  join.getTypes(),
                  Iterators.singletonIterator(requireNonNull(joinedRows.get(join))));
          case PhysicalPlan.Gather gather ->
              new GatherOperator(
                  gather.getTypes(),
                  () ->
                      launcher.openStage(
                          gather,
                          new GatheredBytes(total -> checkGatheredBytes(gather, total)),
                          parentMerge),
                  retryPolicy);
          case PhysicalPlan.TableScan _, PhysicalPlan.Broadcast _, PhysicalPlan.Exchange _ ->
              throw new IllegalArgumentException(
                  "Only storage nodes run " + node.getClass().getSimpleName());
        };
    PlanNodeOperator monitored =
        new PlanNodeOperator(
            operator, inputs, reservation, resources::checkCanContinue, services.clock()::nanoTime);
    operators.add(monitored);
    profile.addOperator(node, monitored);
    return monitored;
  }

  private SharedRows getSharedRows(int id) {
    SharedRows rows = sharedRows.get(id);
    if (rows == null) {
      Operator input = createOperator(requireNonNull(sharedInputs.get(id)), null);
      rows = resources.getOperatorFactory().createSharedRows(input, resources.createReservation());
      sharedRows.put(id, rows);
    }
    return rows;
  }

  private void checkGatheredBytes(PhysicalPlan.Gather gather, long byteCount) {
    if (byteCount > services.maxGatherBytes()
        && gather.assumedSmall() != null
        && resources.canRestart()) {
      throw new LargeInputException(gather.assumedSmall());
    }
  }
}
