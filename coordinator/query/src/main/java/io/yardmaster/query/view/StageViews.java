package io.yardmaster.query.view;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.operator.MemoryReservation;
import io.yardmaster.engine.operator.Operator;
import io.yardmaster.engine.operator.ValuesOperator;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.planner.plan.AggregateCall;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.Aggregation;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.query.operator.LocalOperatorFactory;
import io.yardmaster.query.plan.PhysicalPlan;
import io.yardmaster.query.plan.PlanNodes;
import io.yardmaster.query.plan.SplitAggregate;
import io.yardmaster.query.pruning.PartitionScan;
import io.yardmaster.resultcache.view.Measure;
import io.yardmaster.resultcache.view.RangeOrder;
import io.yardmaster.resultcache.view.ViewInput;
import io.yardmaster.resultcache.view.ViewLookup;
import io.yardmaster.resultcache.view.ViewPlanner;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A stage as the views see it: a scan with filters, projections and broadcast joins; the aggregate
 * or top-N above them, which the views answer; and the <i>upper operators</i> above that. A
 * fragment has upper operators only if no group spans tablets. Not thread-safe.
 */
public final class StageViews {

  /** See {@link ViewPlanner#forAggregate}. */
  private interface AggregatePlanning {
    ViewPlanner createPlanner(
        ViewInput input, List<Expr> groups, List<Measure> calls, boolean isAppendOnly);
  }

  private final Function<PhysicalPlan.Broadcast, PlanNode.Values> broadcastRows;
  private final AggregatePlanning aggregatePlanning;

  /** From the lowest to the stage's root. Those that the views compute are removed. */
  private final Deque<PhysicalPlan.Operation> upperOperators = new ArrayDeque<>();

  private List<DataType> answerTypes = List.of();
  private List<Expr> viewGroups = List.of();
  private @Nullable String unsupportedReason;
  private @Nullable ViewPlanner planner;

  /** The step between the answers and the upper operators, if the aggregate has DISTINCT calls. */
  private LogicalPlan.@Nullable Aggregate distinctMerge;

  private PhysicalPlan.@Nullable TableScan scan;
  private @Nullable PhysicalPlan viewRoot;
  private @Nullable PartitionScan previousPartition;
  private List<ViewLookup> previousCandidates = List.of();

  private StageViews(
      Function<PhysicalPlan.Broadcast, PlanNode.Values> broadcastRows,
      AggregatePlanning aggregatePlanning) {
    this.aggregatePlanning = aggregatePlanning;
    this.broadcastRows = broadcastRows;
  }

  public static StageViews analyze(
      PhysicalPlan stageRoot, Function<PhysicalPlan.Broadcast, PlanNode.Values> broadcastRows) {
    return analyze(stageRoot, broadcastRows, null);
  }

  /** {@code consumer} is the aggregate that reads the stage's rows, which may suggest a layout. */
  public static StageViews analyze(
      PhysicalPlan stageRoot,
      Function<PhysicalPlan.Broadcast, PlanNode.Values> broadcastRows,
      LogicalPlan.@Nullable Aggregate consumer) {
    return analyzeStage(
        stageRoot,
        broadcastRows,
        consumer != null && Iterables.any(consumer.calls(), AggregateCall::distinct)
            ? StageViews::planDistinctValues
            : ViewPlanner::forAggregate);
  }

  /** A change of the dimension retracts joined rows, also if the facts are only appended. */
  static StageViews analyzeFacts(
      PhysicalPlan stageRoot, Function<PhysicalPlan.Broadcast, PlanNode.Values> broadcastRows) {
    return analyzeStage(
        stageRoot,
        broadcastRows,
        (input, groups, calls, _) ->
            ViewPlanner.forAggregate(input, groups, calls, /* isAppendOnly= */ false));
  }

  static StageViews analyzeDimension(
      PhysicalPlan stageRoot,
      int keyCount,
      Function<PhysicalPlan.Broadcast, PlanNode.Values> broadcastRows) {
    return analyzeStage(
        stageRoot,
        broadcastRows,
        (input, groups, _, _) -> ViewPlanner.forDimension(input, groups, keyCount));
  }

  private static ViewPlanner planDistinctValues(
      ViewInput input, List<Expr> groups, List<Measure> calls, boolean isAppendOnly) {
    return ViewPlanner.forAggregate(input, groups, calls, isAppendOnly, RangeOrder.BY_CARDINALITY);
  }

  private static StageViews analyzeStage(
      PhysicalPlan stageRoot,
      Function<PhysicalPlan.Broadcast, PlanNode.Values> broadcastRows,
      AggregatePlanning aggregatePlanning) {
    StageViews views = new StageViews(broadcastRows, aggregatePlanning);
    views.unsupportedReason = views.planStage(stageRoot);
    return views;
  }

  /** Returns why no view can answer the stage, or null. The other methods require null. */
  public @Nullable String getUnsupportedReason() {
    return unsupportedReason;
  }

  /**
   * Returns the ways to answer for {@code partition}, from the most general to the most specific.
   */
  public List<ViewLookup> listCandidates(PartitionScan partition) {
    if (previousPartition == null
        || !previousPartition.conjuncts().equals(partition.conjuncts())
        || previousPartition.impliedConjunctCount() != partition.impliedConjunctCount()
        || previousPartition.hasPrunedBuckets() != partition.hasPrunedBuckets()) {
      AccessPath path = AccessPath.find(requireNonNull(scan), partition);
      previousCandidates =
          requireNonNull(planner).listCandidates(path.accessConjuncts(), path.filterConjuncts());
      previousPartition = partition;
    }
    return previousCandidates;
  }

  /** Returns the types of the rows of every candidate's answer. */
  public List<DataType> getAnswerTypes() {
    return answerTypes;
  }

  /** Returns a time literal whose next value will need other views. */
  public Optional<Expr.Constant> findEmbeddedTime() {
    return EmbeddedTimes.findFirst(
        requireNonNull(viewRoot), /* includesProjections= */ !hasTimeCases());
  }

  /** Returns why a refresh is cheap only for some data. */
  public Optional<String> findRefreshCondition() {
    return RefreshConditions.findCondition(
        requireNonNull(viewRoot), requireNonNull(scan), viewGroups);
  }

  boolean hasTimeCases() {
    return requireNonNull(planner).hasTimeCases();
  }

  public boolean hasUpperOperators() {
    return distinctMerge != null || !upperOperators.isEmpty();
  }

  public LogicalPlan.@Nullable Aggregate getDistinctMerge() {
    return distinctMerge;
  }

  /** Turns the concatenated {@code answers} of one or more partitions into rows of the stage. */
  public Operator finishRows(
      Operator answers, LocalOperatorFactory factory, Supplier<MemoryReservation> reservations) {
    return finishMergedRows(
        distinctMerge == null
            ? answers
            : factory.createOperator(distinctMerge, List.of(answers), reservations.get()),
        factory,
        reservations);
  }

  /** Like {@link #finishRows}, for rows that have passed {@link #getDistinctMerge}. */
  public Operator finishMergedRows(
      Operator mergedRows, LocalOperatorFactory factory, Supplier<MemoryReservation> reservations) {
    Operator rows = mergedRows;
    for (PhysicalPlan.Operation operation : upperOperators) {
      List<Operator> inputs =
          operation.operator() instanceof LogicalPlan.Join
              ? List.of(rows, decodeRows(getRightRows(operation)))
              : List.of(rows);
      rows = factory.createOperator(operation.operator(), inputs, reservations.get());
    }
    return rows;
  }

  /** This and the other planning methods return the reason why they fail, or null. */
  private @Nullable String planStage(PhysicalPlan stageRoot) {
    PhysicalPlan node = stageRoot;
    while (node instanceof PhysicalPlan.Operation operation
        && !(operation.inputs().getLast() instanceof PhysicalPlan.Exchange)) {
      upperOperators.addFirst(operation);
      node = operation.inputs().getFirst();
    }
    if (!(node instanceof PhysicalPlan.TableScan tableScan)) {
      return "it reads rows from other storage nodes";
    }
    if (!Iterables.any(
        upperOperators,
        operation ->
            operation.operator() instanceof LogicalPlan.Aggregate
                || operation.operator() instanceof LogicalPlan.Sort)) {
      return "it has neither an aggregate on storage nodes nor ORDER BY with LIMIT";
    }
    scan = tableScan;
    List<Column> columns = tableScan.scan().columns();
    if (Iterables.any(
        columns,
        column ->
            column.getAggregation() == Aggregation.SUM
                && Types.isFloatingPoint(column.getType()))) {
      return "compaction can change the rounding of a floating-point SUM column";
    }
    ViewInput input = ViewInput.ofScan(columns);
    while (true) {
      PhysicalPlan.Operation operation = upperOperators.removeFirst();
      viewRoot = operation;
      switch (operation.operator()) {
        case LogicalPlan.Filter filter -> input = input.withFilter(filter.predicate());
        case LogicalPlan.Project project -> input = input.withProjection(project.expressions());
        case LogicalPlan.Join join -> input = input.withJoin(join, getRightRows(operation));
        case LogicalPlan.Aggregate aggregate -> {
          return planAggregate(
              input, aggregate, tableScan.table().definition().getKeyModel() == KeyModel.DUPLICATE);
        }
        case LogicalPlan.Sort sort -> {
          return planTopRows(input, sort);
        }
        default ->
            throw new IllegalArgumentException(
                "Not an operation of a fragment: "
                    + operation.operator().getClass().getSimpleName());
      }
      if (input.isTooLarge()) {
        return "its expressions are too large";
      }
    }
  }

  private @Nullable String planAggregate(
      ViewInput input, LogicalPlan.Aggregate aggregate, boolean isAppendOnly) {
    if (Iterables.any(aggregate.calls(), AggregateCall::distinct)) {
      SplitAggregate split = SplitAggregate.split(aggregate);
      distinctMerge = split.merge();
      return planAggregate(input, split.partial(), isAppendOnly);
    }
    List<Measure> calls = new ArrayList<>();
    for (AggregateCall call : aggregate.calls()) {
      calls.add(
          new Measure(
              PlanNodes.encodeFunction(call.kind()), input.selectOutputs(call.arguments())));
    }

    answerTypes = aggregate.types();
    AggregatePlanning planning =
        distinctMerge == null ? aggregatePlanning : StageViews::planDistinctValues;
    viewGroups = input.selectOutputs(aggregate.groupColumns());
    planner = planning.createPlanner(input, viewGroups, calls, isAppendOnly);
    return null;
  }

  private @Nullable String planTopRows(ViewInput input, LogicalPlan.Sort sort) {
    long limit = sort.limit().orElseThrow();
    if (sort.keys().isEmpty()) {
      return "it has LIMIT without ORDER BY";
    }
    if (limit < 1 || limit > ViewPlanner.MAX_TOP_ROW_COUNT) {
      return "OFFSET + LIMIT = %d is outside 1 to %d"
          .formatted(limit, ViewPlanner.MAX_TOP_ROW_COUNT);
    }
    answerTypes = sort.types();
    planner = ViewPlanner.forTopRows(input, sort.keys(), (int) limit);
    return null;
  }

  private PlanNode.Values getRightRows(PhysicalPlan.Operation join) {
    return broadcastRows.apply((PhysicalPlan.Broadcast) join.inputs().getLast());
  }

  private static Operator decodeRows(PlanNode.Values values) {
    List<DataType> types = values.getTypesList();
    return new ValuesOperator(
        types,
        Lists.transform(values.getBatchesList(), batch -> BatchCodec.decode(batch, types))
            .iterator());
  }
}
