package io.yardmaster.query.plan;

import static io.yardmaster.planner.expression.CoordinatorFunctions.needsCoordinator;
import static io.yardmaster.planner.expression.Expressions.createConjunction;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.planner.expression.CoordinatorFunctions;
import io.yardmaster.planner.plan.AggregateCall;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.planner.plan.LogicalPlan.Aggregate;
import io.yardmaster.planner.plan.LogicalPlan.Join;
import io.yardmaster.planner.plan.LogicalPlan.Project;
import io.yardmaster.planner.plan.LogicalPlan.Sort;
import io.yardmaster.protocol.Output;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.query.plan.PhysicalPlan.Operation;
import io.yardmaster.query.pruning.ScanPruner;
import io.yardmaster.query.view.JoinedStages;
import io.yardmaster.query.view.WindowTotals;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Decides where each operator of a logical plan runs, for the partitions of one image. */
public final class Fragmenter {
  /** A join input with a higher estimate is not even tried as a broadcast. */
  public static final int MAX_BROADCAST_ROW_COUNT = 100_000;

  /** Bounds the copies of one broadcast that the coordinator queues at once. */
  private static final long MAX_TOTAL_BROADCAST_BYTES = 64 << 20;

  /** So few rows are cheaper to join on the coordinator than to send the other input to. */
  public static final double MAX_GATHERED_PROBE_ROW_COUNT = 1_000;

  public static final long MAX_DIMENSION_ROW_COUNT = 20_000;

  private final ScanPlanner scanPlanner;
  private final DimensionFinder dimensionFinder;
  private final DistributionLimits limits;
  private final SizeFeedback feedback;
  private final int workerCount;

  /** Whether to prefer plans that views maintain to those with the cheapest scans. */
  private final boolean usesViews;

  public Fragmenter(
      MetadataImage image,
      ScanPruner pruner,
      DistributionLimits limits,
      SizeFeedback feedback,
      boolean usesViews) {
    this.usesViews = usesViews;
    this.scanPlanner = new ScanPlanner(image, pruner);
    this.dimensionFinder = new DimensionFinder(image);
    this.limits = limits;
    this.feedback = feedback;
    this.workerCount = Math.min(limits.shuffleWidth(), image.nodes().size());
  }

  public PhysicalPlan createPhysicalPlan(LogicalPlan plan) {
    return distribute(plan, false).gatherRows(null).plan();
  }

  /** With {@code feedsLargeJoin}, the rows stay on storage nodes even if that takes a shuffle. */
  private Subplan distribute(LogicalPlan plan, boolean feedsLargeJoin) {
    return switch (plan) {
      case LogicalPlan.Scan scan ->
          needsCoordinator(scan.predicate())
              ? splitScanPredicate(scan)
              : scanPlanner.planScan(scan);
      case LogicalPlan.Filter filter when needsCoordinator(filter.predicate()) ->
          planOnCoordinator(filter);
      case LogicalPlan.Filter filter ->
          distribute(filter.input(), feedsLargeJoin).addOperator(filter);
      case Project project -> addProject(distribute(project.input(), feedsLargeJoin), project);
      case Aggregate aggregate ->
          restoreZeroCounts(distributeAggregate(aggregate, feedsLargeJoin), aggregate);
      case Join join when needsCoordinator(join.residual()) -> planOnCoordinator(join);
      case Join join -> distributeJoin(join, feedsLargeJoin);
      case Sort sort -> distributeSort(sort);
      case LogicalPlan.Values _,
          LogicalPlan.UnionAll _,
          LogicalPlan.Window _,
          LogicalPlan.Explode _,
          LogicalPlan.Shared _ ->
          planOnCoordinator(plan);
    };
  }

  private Subplan planOnCoordinator(LogicalPlan plan) {
    return Subplan.onCoordinator(
        new Operation(plan, plan.getInputs().stream().map(this::createPhysicalPlan).toList()));
  }

  /** Leaves the nodes those conjuncts that they can evaluate. */
  private Subplan splitScanPredicate(LogicalPlan.Scan scan) {
    List<Expr> localConjuncts = new ArrayList<>();
    List<Expr> nodeConjuncts = new ArrayList<>();
    for (Expr conjunct : requireNonNull(scan.predicate()).getConjuncts()) {
      (needsCoordinator(conjunct) ? localConjuncts : nodeConjuncts).add(conjunct);
    }
    LogicalPlan nodeScan =
        new LogicalPlan.Scan(
            scan.tableId(),
            scan.partitionNames(),
            scan.columns(),
            nodeConjuncts.isEmpty() ? null : createConjunction(nodeConjuncts),
            scan.estimatedRowCount());
    return planOnCoordinator(
        new LogicalPlan.Filter(
            nodeScan, createConjunction(localConjuncts), scan.estimatedRowCount()));
  }

  private Subplan distributeSort(Sort sort) {
    if (sort.limit().isEmpty()) {
      return distribute(sort.input(), false).gatherRows(null).addOperator(sort);
    }

    LogicalPlan pageWithTotals =
        usesViews ? feedback.rewriteOnce(sort, () -> WindowTotals.tryRewrite(sort)) : null;
    if (pageWithTotals != null) {
      return distribute(pageWithTotals, false);
    }
    long rowCount = LongMath.saturatedAdd(sort.offset(), sort.limit().getAsLong());
    Sort partial = new Sort(sort.input(), sort.keys(), 0, OptionalLong.of(rowCount));
    return gatherBranches(
            listUnionBranches(sort.input()),
            branch -> branch.isDistributed() ? branch.addOperator(partial) : branch)
        .addOperator(sort);
  }

  /** Applies {@code partialStep} to each branch where its rows are, and gathers their union. */
  private Subplan gatherBranches(List<LogicalPlan> branches, UnaryOperator<Subplan> partialStep) {
    List<PhysicalPlan> inputs = new ArrayList<>();
    for (LogicalPlan branch : branches) {
      inputs.add(partialStep.apply(distribute(branch, false)).gatherRows(null).plan());
    }
    if (inputs.size() == 1) {
      return Subplan.onCoordinator(inputs.getFirst());
    }
    LogicalPlan partialRows = new LogicalPlan.Values(inputs.getFirst().getTypes(), List.of());
    return Subplan.onCoordinator(
        new Operation(
            new LogicalPlan.UnionAll(Collections.nCopies(inputs.size(), partialRows)), inputs));
  }

  /** Returns plans whose UNION ALL is {@code plan}. */
  private static List<LogicalPlan> listUnionBranches(LogicalPlan plan) {
    return switch (plan) {
      case LogicalPlan.UnionAll union -> union.inputs();
      case Project(LogicalPlan.UnionAll union, List<Expr> expressions) ->
          Lists.transform(union.inputs(), branch -> new Project(branch, expressions));
      default -> List.of(plan);
    };
  }

  /** Returns null unless {@code aggregate} is over a join with a large dimension. */
  private @Nullable Subplan tryJoinViews(Aggregate aggregate) {
    if (!usesViews
        || !feedback.allowsViewJoins()
        || !SplitAggregate.canCountValues(aggregate, /* includesFloats= */ false)) {
      return null;
    }
    SplitAggregate split = SplitAggregate.split(aggregate);
    DimensionJoin join = dimensionFinder.tryPlanJoin(split.partial(), feedback);
    if (join == null
        || !(gatherPartialRows(join.facts()) instanceof PhysicalPlan.Gather facts)
        || !(gatherPartialRows(join.dimension()) instanceof PhysicalPlan.Gather dimension)) {
      return null;
    }
    PhysicalPlan.ViewJoin node = new PhysicalPlan.ViewJoin(join, facts, dimension);
    if (!JoinedStages.analyze(node, PhysicalPlan.Broadcast::createEmptyRows).isIncremental()) {
      return null;
    }
    Subplan joined = Subplan.onCoordinator(node);
    return Iterables.any(aggregate.calls(), SplitAggregate::groupsByArguments)
        ? addAggregate(joined, split.merge())
        : joined;
  }

  /** Asks for a plan that keeps the rows on the nodes, since only their stage has views. */
  private PhysicalPlan gatherPartialRows(Aggregate partial) {
    return addAggregate(distribute(partial.input(), true), partial).gatherRows(null).plan();
  }

  private Subplan distributeAggregate(Aggregate aggregate, boolean feedsLargeJoin) {
    Subplan viewJoin = tryJoinViews(aggregate);
    if (viewJoin != null) {
      return viewJoin;
    }
    boolean isLarge =
        feedback.isLarge(aggregate) || (feedsLargeJoin && !aggregate.groupColumns().isEmpty());
    EagerAggregation eager =
        isLarge ? null : EagerAggregation.tryRewrite(aggregate, this::findDimension);
    if (eager != null) {
      feedback.addEagerAggregation(aggregate);
      Subplan facts = tryJoinViews(eager.partial());
      if (facts == null) {
        facts =
            addAggregate(
                addProject(distribute(eager.factProject().input(), false), eager.factProject()),
                eager.partial());
      }
      return facts
          .gatherRows(aggregate)
          .addOperator(eager.join(), createPhysicalPlan(eager.join().right()))
          .addOperator(eager.mergeProject())
          .addOperator(eager.merge());
    }
    if (!SplitAggregate.isSupportedByNodes(aggregate.calls())) {
      return aggregateOnCoordinator(distribute(aggregate.input(), false), aggregate);
    }
    List<LogicalPlan> branches = listUnionBranches(aggregate.input());
    if (branches.size() > 1) {
      SplitAggregate split = SplitAggregate.split(aggregate);
      return addAggregate(
          gatherBranches(branches, branch -> addAggregate(branch, split.partial())), split.merge());
    }
    return aggregateRows(distribute(aggregate.input(), isLarge), aggregate, isLarge);
  }

  /**
   * Nodes count the values of percentiles, unless that has exceeded their memory. Floating-point
   * values may never repeat, so they are counted only for a view, and only while they are few.
   */
  private Subplan aggregateOnCoordinator(Subplan input, Aggregate aggregate) {
    if (!input.isDistributed()
        || feedback.isLarge(aggregate)
        || !SplitAggregate.canCountValues(aggregate, /* includesFloats= */ usesViews)) {
      return addAggregate(input.gatherRows(null), aggregate);
    }
    feedback.addEagerAggregation(aggregate);
    SplitAggregate split = SplitAggregate.split(aggregate);
    boolean hasFloats = !SplitAggregate.canCountValues(aggregate, /* includesFloats= */ false);
    return addAggregate(
        addAggregate(input, split.partial()).gatherRows(hasFloats ? aggregate : null),
        split.merge());
  }

  private Subplan aggregateRows(Subplan input, Aggregate aggregate, boolean isLarge) {
    if (input.hasWholeGroups(aggregate.groupColumns())) {
      return addAggregate(input, aggregate);
    }
    SplitAggregate split = SplitAggregate.split(aggregate);
    Subplan partial = addAggregate(input, split.partial());
    if (!isLarge) {
      return addAggregate(partial.gatherRows(aggregate), split.merge());
    }
    if (aggregate.groupColumns().isEmpty()) {
      return mergeDistinctValues(partial, split);
    }
    return addAggregate(
        partial.shuffleRows(split.merge().groupColumns(), workerCount), split.merge());
  }

  /**
   * Finishes an aggregate without groups that has many DISTINCT values. If all its DISTINCT calls
   * have the same arguments, each worker takes a share of the values, and the results add up.
   */
  private Subplan mergeDistinctValues(Subplan partial, SplitAggregate split) {
    Aggregate merge = split.merge();
    List<Integer> valueColumns = SplitAggregate.listIndexes(split.partial().groupColumns().size());
    Aggregate total = SplitAggregate.combineDisjointResults(merge);
    if (total == null
        || valueColumns.isEmpty()
        || merge.calls().stream()
            .anyMatch(call -> call.distinct() && !call.arguments().containsAll(valueColumns))) {
      return addAggregate(partial.gatherRows(null), merge);
    }
    return addAggregate(
        addAggregate(partial.shuffleRows(valueColumns, workerCount), merge).gatherRows(null),
        total);
  }

  /**
   * A DISTINCT call or a percentile gives the partial step groups, so an empty input leaves no
   * partial row. If the aggregate itself has no groups, its merge then returns NULL as the SUM of
   * the partial counts.
   */
  private static Subplan restoreZeroCounts(Subplan merged, Aggregate aggregate) {
    if (!aggregate.groupColumns().isEmpty()
        || aggregate.calls().stream().noneMatch(SplitAggregate::groupsByArguments)) {
      return merged;
    }
    List<Expr> outputs = new ArrayList<>();
    for (AggregateCall call : aggregate.calls()) {
      Expr result = new Expr.ColumnReference(outputs.size(), call.type());
      outputs.add(
          call.kind() == AggregateCall.Kind.COUNT
              ? new Expr.Call(
                  "ifnull", call.type(), List.of(result, new Expr.Constant(call.type(), 0L)))
              : result);
    }
    return addProject(merged, new Project(aggregate, outputs));
  }

  private Subplan distributeJoin(Join join, boolean feedsLargeJoin) {
    if (!isExpectedWithin(join.right(), MAX_BROADCAST_ROW_COUNT)) {
      return distributeLargeJoin(
          join, distribute(join.left(), true), distribute(join.right(), true));
    }
    Subplan left = distribute(join.left(), feedsLargeJoin);
    Subplan right = distribute(join.right(), false);
    if (!left.isDistributed()
        || (!feedsLargeJoin && isExpectedWithin(join.left(), MAX_GATHERED_PROBE_ROW_COUNT))) {
      return left.gatherRows(join.left()).addOperator(join, right.gatherRows(join.right()).plan());
    }
    if (keepsUnmatchedRightRows(join)) {
      return distributeLargeJoin(join, left, right);
    }
    long maxBytes =
        Math.min(limits.maxBroadcastBytes(), MAX_TOTAL_BROADCAST_BYTES / left.maxFragmentCount());
    return left.addOperator(
        join, new PhysicalPlan.Broadcast(right.gatherRows(null).plan(), join.right(), maxBytes));
  }

  private Subplan distributeLargeJoin(Join join, Subplan left, Subplan right) {
    boolean canShuffle = join.isPartitionable();
    boolean canReplicate =
        !keepsUnmatchedRightRows(join) && left.maxFragmentCount() <= limits.shuffleWidth();
    if (!left.isDistributed() || !right.isDistributed() || !(canShuffle || canReplicate)) {
      return left.gatherRows(null).addOperator(join, right.gatherRows(null).plan());
    }
    double replicatedRowCount =
        Math.max(join.right().estimatedRowCount(), MAX_BROADCAST_ROW_COUNT)
            * left.maxFragmentCount();
    if (canReplicate && (!canShuffle || replicatedRowCount < join.left().estimatedRowCount())) {
      Output copies = Output.newBuilder().setDistribution(Output.Distribution.BROADCAST).build();
      return left.addOperator(join, new PhysicalPlan.Exchange(right.plan(), copies));
    }
    List<Integer> leftKeys = Lists.transform(join.keys(), PlanNode.Join.Key::getLeftColumn);
    List<Integer> rightKeys = Lists.transform(join.keys(), PlanNode.Join.Key::getRightColumn);
    Subplan joined =
        left.shuffleRows(leftKeys, workerCount)
            .addOperator(join, right.shuffleRows(rightKeys, workerCount).plan());
    // Unmatched right rows have NULL as their left key, on every worker.
    return keepsUnmatchedRightRows(join)
        ? new Subplan(joined.plan(), joined.location(), null, workerCount)
        : joined;
  }

  private EagerAggregation.@Nullable Side findDimension(Join join) {
    long leftRowCount = scanPlanner.computeRowCountBound(join.left(), MAX_DIMENSION_ROW_COUNT);
    long rightRowCount = scanPlanner.computeRowCountBound(join.right(), MAX_DIMENSION_ROW_COUNT);
    if (Math.min(leftRowCount, rightRowCount) > MAX_DIMENSION_ROW_COUNT) {
      return null;
    }
    return leftRowCount < rightRowCount ? EagerAggregation.Side.LEFT : EagerAggregation.Side.RIGHT;
  }

  private boolean isExpectedWithin(LogicalPlan plan, double maxRowCount) {
    return plan.estimatedRowCount() <= maxRowCount && !feedback.isLarge(plan);
  }

  /** Such a join cannot have a copy of its right input in each fragment. */
  private static boolean keepsUnmatchedRightRows(Join join) {
    return join.kind() == PlanNode.Join.Kind.RIGHT || join.kind() == PlanNode.Join.Kind.FULL;
  }

  private static Subplan addAggregate(Subplan input, Aggregate aggregate) {
    return input.addOperator(aggregate, aggregate.groupColumns()::indexOf);
  }

  private static Subplan addProject(Subplan input, Project project) {
    boolean isLocal = Iterables.any(project.expressions(), CoordinatorFunctions::needsCoordinator);
    Subplan rows = isLocal ? input.gatherRows(null) : input;
    return rows.addOperator(
        project,
        index ->
            Iterables.indexOf(
                project.expressions(),
                output ->
                    output instanceof Expr.ColumnReference column && column.index() == index));
  }
}
