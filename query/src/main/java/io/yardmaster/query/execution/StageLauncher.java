package io.yardmaster.query.execution;

import static java.util.Objects.requireNonNull;

import io.yardmaster.engine.operator.MemoryReservation;
import io.yardmaster.engine.operator.Operator;
import io.yardmaster.protocol.Output;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.query.dispatch.StageDispatcher;
import io.yardmaster.query.dispatch.StageOutput;
import io.yardmaster.query.operator.LocalOperatorFactory;
import io.yardmaster.query.plan.PhysicalPlan;
import java.util.IdentityHashMap;

/** Turns the parts of one attempt's plan that run on storage nodes into running stages. */
final class StageLauncher {
  /** Leaves room in a frame of 16 MiB (N4) for the rest of a fragment. */
  private static final long MAX_TOTAL_BROADCAST_BYTES = 12 << 20;

  private final StageDispatcher dispatcher;
  private final QueryContext query;
  private final LocalOperatorFactory operatorFactory;
  private final ExecutionProfile profile;
  private final IdentityHashMap<PhysicalPlan.Broadcast, PlanNode.Values> broadcastRows =
      new IdentityHashMap<>(2);
  private long totalBroadcastBytes;

  StageLauncher(
      StageDispatcher dispatcher,
      QueryContext query,
      LocalOperatorFactory operatorFactory,
      ExecutionProfile profile) {
    this.dispatcher = dispatcher;
    this.query = query;
    this.operatorFactory = operatorFactory;
    this.profile = profile;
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
    if (query.resultCache() != null && !template.hasExchange()) {
      CachingStageRunner.StageOpener opener =
          (stage, types) ->
              new StageReader(
                  dispatcher.startStage(stage, query.dispatch()), types, query.control(), memory);
      PartialResultCombiner combiner =
          new PartialResultCombiner(gather.input(), operatorFactory, memory);
      return new CachingStageRunner(
              query.resultCache(),
              template,
              gather.getTypes(),
              opener,
              combiner::combineBatches,
              query.control())
          .run();
    }
    StageOutput output =
        dispatcher.startStage(template.createStage(Output.getDefaultInstance()), query.dispatch());
    profile.addStage(template.getPhysicalNodes(), output);
    return new StageReader(output, gather.getTypes(), query.control(), memory);
  }
}
