package io.yardmaster.query.execution;

import static java.util.Objects.requireNonNull;

import io.yardmaster.engine.operator.MemoryReservation;
import io.yardmaster.engine.operator.Operator;
import io.yardmaster.engine.operator.UnionAllOperator;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.Output;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.query.dispatch.Stage;
import io.yardmaster.query.dispatch.StageDispatcher;
import io.yardmaster.query.dispatch.StageOutput;
import io.yardmaster.query.operator.LocalOperatorFactory;
import io.yardmaster.query.plan.PhysicalPlan;
import io.yardmaster.query.pruning.PartitionScan;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Supplier;

/** Turns the parts of one attempt's plan that run on storage nodes into running stages. */
final class StageLauncher {
  /** Leaves room in a frame of 16 MiB (N4) for the rest of a fragment. */
  private static final long MAX_TOTAL_BROADCAST_BYTES = 12 << 20;

  private static final int LIMIT_STEP_GROWTH = 16;

  private final StageDispatcher dispatcher;
  private final QueryContext query;
  private final LocalOperatorFactory operatorFactory;
  private final ExecutionProfile profile;
  private final Supplier<MemoryReservation> reservationFactory;
  private final IdentityHashMap<PhysicalPlan.Broadcast, PlanNode.Values> broadcastRows =
      new IdentityHashMap<>(2);
  private long totalBroadcastBytes;

  StageLauncher(
      StageDispatcher dispatcher,
      QueryContext query,
      LocalOperatorFactory operatorFactory,
      ExecutionProfile profile,
      Supplier<MemoryReservation> reservationFactory) {
    this.dispatcher = dispatcher;
    this.query = query;
    this.operatorFactory = operatorFactory;
    this.profile = profile;
    this.reservationFactory = reservationFactory;
  }

  void addBroadcast(PhysicalPlan.Broadcast broadcast, PlanNode.Values rows) {
    totalBroadcastBytes += rows.getSerializedSize();
    if (totalBroadcastBytes > MAX_TOTAL_BROADCAST_BYTES) {
      throw new LargeInputException(broadcast.assumedSmall());
    }
    broadcastRows.put(broadcast, rows);
  }

  /** Starts the stage below {@code gather}, all of whose broadcasts have been added. */
  Operator openStage(PhysicalPlan.Gather gather, MemoryReservation memory) {
    FragmentTemplate template =
        new FragmentTemplate(
            gather.input(), broadcast -> requireNonNull(broadcastRows.get(broadcast)));
    if (!template.hasExchange()
        && template.getPartitions().size() > 1
        && isPlainLimit(gather.input())) {
      return openInGrowingSteps(template, memory);
    }
    if (template.hasExchange() || query.resultCache() == null) {
      return startProfiled(template, template.createStage(Output.getDefaultInstance()), memory);
    }
    CachingStageRunner.StageOpener opener =
        (stage, types) ->
            new StageReader(
                dispatcher.startStage(stage, query.dispatch()), types, query.control(), memory);
    PartialResultCombiner combiner =
        new PartialResultCombiner(gather.input(), operatorFactory, memory);
    return new CachingStageRunner(
            query.resultCache(),
            template,
            opener,
            combiner::combineBatches,
            query.control(),
            reservationFactory.get())
        .run();
  }

  /** A preview of a table, with LIMIT and no ORDER BY, mostly needs only the first partition. */
  private Operator openInGrowingSteps(FragmentTemplate template, MemoryReservation memory) {
    List<PartitionScan> partitions = template.getPartitions();
    List<Operator> steps = new ArrayList<>();
    for (int start = 0; start < partitions.size(); start = start * LIMIT_STEP_GROWTH + 1) {
      int end = Math.min(partitions.size(), start * LIMIT_STEP_GROWTH + 1);
      Stage stage = template.createScanStage(partitions.subList(start, end));
      steps.add(
          new GatherOperator(
              template.getTypes(), () -> startProfiled(template, stage, memory), _ -> {}));
    }
    return new UnionAllOperator(template.getTypes(), steps);
  }

  private Operator startProfiled(FragmentTemplate template, Stage stage, MemoryReservation memory) {
    StageOutput output = dispatcher.startStage(stage, query.dispatch());
    profile.addStage(template.getPhysicalNodes(), output);
    return new StageReader(output, template.getTypes(), query.control(), memory);
  }

  private static boolean isPlainLimit(PhysicalPlan node) {
    return node instanceof PhysicalPlan.Operation(LogicalPlan.Sort sort, _)
        && sort.keys().isEmpty();
  }
}
