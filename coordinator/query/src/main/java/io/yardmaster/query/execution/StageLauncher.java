package io.yardmaster.query.execution;

import static java.util.Objects.requireNonNull;

import io.yardmaster.engine.operator.Operator;
import io.yardmaster.engine.operator.UnionAllOperator;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.Output;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.query.cache.CachingStageRunner;
import io.yardmaster.query.cache.ResultCache;
import io.yardmaster.query.dispatch.FragmentTemplate;
import io.yardmaster.query.dispatch.Stage;
import io.yardmaster.query.dispatch.StageOutput;
import io.yardmaster.query.plan.PhysicalPlan;
import io.yardmaster.query.pruning.PartitionScan;
import io.yardmaster.query.resource.AttemptResources;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns the parts of one attempt's plan that run on storage nodes into running stages. */
final class StageLauncher {
  /** Leaves room in a frame of 16 MiB (N4) for the rest of a fragment. */
  private static final long MAX_TOTAL_BROADCAST_BYTES = 12 << 20;

  private static final int LIMIT_STEP_GROWTH = 16;

  private final AttemptResources resources;
  private final @Nullable ResultCache resultCache;
  private final RetryPolicy retryPolicy;
  private final ExecutionProfile profile;
  private final IdentityHashMap<PhysicalPlan.Broadcast, PlanNode.Values> broadcastRows =
      new IdentityHashMap<>(2);
  private long totalBroadcastBytes;

  StageLauncher(
      AttemptResources resources,
      @Nullable ResultCache resultCache,
      RetryPolicy retryPolicy,
      ExecutionProfile profile) {
    this.resources = resources;
    this.resultCache = resultCache;
    this.retryPolicy = retryPolicy;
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
  Operator openStage(PhysicalPlan.Gather gather) {
    FragmentTemplate template =
        new FragmentTemplate(
            gather.input(), broadcast -> requireNonNull(broadcastRows.get(broadcast)));
    if (!template.hasExchange()
        && template.getPartitions().size() > 1
        && isPlainLimit(gather.input())) {
      return openInGrowingSteps(template);
    }
    if (template.hasExchange() || resultCache == null) {
      return startProfiled(template, template.createStage(Output.getDefaultInstance()));
    }
    return new CachingStageRunner(resultCache, template, resources).openStage();
  }

  /** A preview of a table, with LIMIT and no ORDER BY, mostly needs only the first partition. */
  private Operator openInGrowingSteps(FragmentTemplate template) {
    List<PartitionScan> partitions = template.getPartitions();
    List<Operator> steps = new ArrayList<>();
    for (int start = 0; start < partitions.size(); start = start * LIMIT_STEP_GROWTH + 1) {
      int end = Math.min(partitions.size(), start * LIMIT_STEP_GROWTH + 1);
      Stage stage = template.createScanStage(partitions.subList(start, end));
      steps.add(
          new GatherOperator(
              template.getTypes(), () -> startProfiled(template, stage), retryPolicy, _ -> {}));
    }
    return new UnionAllOperator(template.getTypes(), steps);
  }

  private Operator startProfiled(FragmentTemplate template, Stage stage) {
    StageOutput output = resources.startStage(stage);
    profile.addStage(template.getPhysicalNodes(), output);
    return resources.createReader(output, template.getTypes());
  }

  private static boolean isPlainLimit(PhysicalPlan node) {
    return node instanceof PhysicalPlan.Operation(LogicalPlan.Sort sort, _)
        && sort.keys().isEmpty();
  }
}
