package io.yardmaster.planner.optimizer;

import static io.yardmaster.planner.expression.Expressions.createConjunction;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.Expr.Constant;
import io.yardmaster.planner.algebra.Algebra;
import io.yardmaster.planner.algebra.ColumnList;
import io.yardmaster.planner.algebra.ExplodeNode;
import io.yardmaster.planner.algebra.ExpressionConverter;
import io.yardmaster.planner.algebra.SharedNode;
import io.yardmaster.planner.algebra.SourceNode;
import io.yardmaster.planner.expression.AggregateExpression;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.planner.expression.SortExpression;
import io.yardmaster.planner.expression.SqlTypes;
import io.yardmaster.planner.expression.WindowExpression;
import io.yardmaster.planner.plan.AggregateCall;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.planner.plan.WindowCall;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.sql.tree.WindowDefinition.Frame;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.core.Sort;
import org.apache.calcite.rel.core.Union;
import org.apache.calcite.rel.logical.LogicalValues;

/** Converts optimized algebra to a {@link LogicalPlan}, which has only the engine's types. */
final class PlanConverter {
  private final ExpressionConverter converter;
  private final RowCountEstimator estimator;
  private final SharedRelations sharedRelations;
  private final Map<Integer, LogicalPlan> sharedPlans = new HashMap<>();

  /** What the calls of one Window operator share. */
  private record WindowKeys(List<Integer> partitionColumns, List<PlanNode.Sort.Key> orderKeys) {}

  PlanConverter(
      ExpressionConverter converter, RowCountEstimator estimator, SharedRelations sharedRelations) {
    this.sharedRelations = sharedRelations;
    this.converter = converter;
    this.estimator = estimator;
  }

  LogicalPlan convertNode(RelNode node) {
    return switch (node) {
      case SourceNode source -> source.getSource();
      case SharedNode reference -> convertReference(reference);
      case LogicalValues values ->
          new LogicalPlan.Values(
              Expr.getTypes(eraseTypes(Algebra.getColumns(values))),
              values.getTuples().stream()
                  .map(
                      row ->
                          row.stream().map(value -> (Constant) converter.toEngine(value)).toList())
                  .toList());
      case Filter filter -> convertFilter(filter);
      case Project project -> convertProject(project);
      case Aggregate aggregate -> convertAggregate(aggregate);
      case Join join -> convertJoin(join);
      case ExplodeNode explode ->
          explode.toPlan(convertNode(explode.getInput()), estimator.estimateRowCount(explode));
      case Sort sort ->
          new LogicalPlan.Sort(
              convertNode(sort.getInput()),
              convertSortKeys(Algebra.getSortKeys(sort), listColumns(sort)),
              Algebra.getRowLimit(sort.offset).orElse(0),
              Algebra.getRowLimit(sort.fetch));
      case Union union ->
          new LogicalPlan.UnionAll(union.getInputs().stream().map(this::convertNode).toList());
      default -> throw new IllegalArgumentException("Unexpected operator=" + node);
    };
  }

  private LogicalPlan convertReference(SharedNode reference) {
    SharedRelations.Relation relation = sharedRelations.getRelation(reference);
    int id = reference.getRelationId();
    LogicalPlan plan = sharedPlans.get(id);
    if (plan == null) {
      plan = new LogicalPlan.Shared(id, relation.getCause(), convertNode(relation.getDefinition()));
      sharedPlans.put(id, plan);
    }
    List<Expr> columns = Expressions.referenceColumns(plan.types());
    return createProject(
        plan,
        reference.getColumns().stream().map(relation::getOutputIndex).map(columns::get).toList());
  }

  private LogicalPlan convertFilter(Filter filter) {
    LogicalPlan input = convertNode(filter.getInput());
    Expr predicate = SqlTypes.eraseTypes(converter.toEngine(filter.getCondition()));
    double rowCount = estimator.estimateRowCount(filter);
    return input instanceof LogicalPlan.Scan scan && scan.predicate() == null
        ? new LogicalPlan.Scan(
            scan.tableId(), scan.partitionNames(), scan.columns(), predicate, rowCount)
        : new LogicalPlan.Filter(input, predicate, rowCount);
  }

  private LogicalPlan convertProject(Project project) {
    ExpressionConverter.WindowedProjection projection = converter.splitWindows(project);
    ColumnList operands = listColumns(project.getInput());
    int inputWidth = Algebra.getWidth(project.getInput());
    Map<WindowKeys, Map<Integer, WindowCall>> callsByWindow = new LinkedHashMap<>();
    int column = inputWidth;
    for (WindowExpression window : projection.windows()) {
      WindowKeys keys =
          new WindowKeys(
              operands.findOrAddAll(window.partitionBy()),
              convertSortKeys(window.orderBy(), operands));
      callsByWindow
          .computeIfAbsent(keys, _ -> new LinkedHashMap<>())
          .put(column++, withArguments(window.call(), operands.findOrAddAll(window.arguments())));
    }
    LogicalPlan plan = createProject(convertNode(project.getInput()), operands.getExpressions());
    Map<Integer, Integer> resultColumns = new HashMap<>();
    int firstResultColumn = plan.types().size();
    for (Map.Entry<WindowKeys, Map<Integer, WindowCall>> entry : callsByWindow.entrySet()) {
      WindowKeys keys = entry.getKey();
      for (int original : entry.getValue().keySet()) {
        resultColumns.put(original, firstResultColumn + resultColumns.size());
      }
      plan =
          new LogicalPlan.Window(
              plan,
              keys.partitionColumns(),
              keys.orderKeys(),
              List.copyOf(entry.getValue().values()));
    }
    return createProject(
        plan,
        projection.expressions().stream()
            .map(
                value ->
                    Expressions.mapColumns(
                        value, index -> resultColumns.getOrDefault(index, index)))
            .toList());
  }

  private static WindowCall withArguments(WindowCall windowCall, List<Integer> arguments) {
    return switch (windowCall) {
      case WindowCall.Aggregation(AggregateCall call, Frame frame) ->
          new WindowCall.Aggregation(
              new AggregateCall(
                  call.kind(),
                  arguments,
                  call.distinct(),
                  call.orderKeys(),
                  SqlTypes.eraseType(call.type())),
              frame);
      case WindowCall.Analytic call ->
          new WindowCall.Analytic(
              call.kind(), arguments, call.frame(), SqlTypes.eraseType(call.type()));
    };
  }

  private LogicalPlan convertAggregate(Aggregate aggregate) {
    ColumnList columns = listColumns(aggregate.getInput());
    List<AggregateCall> calls = new ArrayList<>();
    for (AggregateExpression call : Algebra.getAggregates(aggregate)) {
      calls.add(
          new AggregateCall(
              call.kind(),
              columns.findOrAddAll(call.arguments()),
              call.distinct(),
              convertSortKeys(call.orderBy(), columns),
              SqlTypes.eraseType(call.getType())));
    }
    return new LogicalPlan.Aggregate(
        convertNode(aggregate.getInput()),
        List.copyOf(aggregate.getGroupSet().asList()),
        List.copyOf(calls),
        estimator.estimateRowCount(aggregate));
  }

  /** Keys that are not plain columns are computed below the join and dropped above it. */
  private LogicalPlan convertJoin(Join join) {
    int leftWidth = Algebra.getWidth(join.getLeft());
    ColumnList leftColumns = listColumns(join.getLeft());
    ColumnList rightColumns = listColumns(join.getRight());
    JoinKeys condition = JoinKeys.splitCondition(join);
    List<PlanNode.Join.Key> keys = new ArrayList<>();
    for (JoinKeys.Key key : condition.keys()) {
      Expr rightKey = Expressions.shiftColumns(converter.toEngine(key.right()), -leftWidth);
      keys.add(
          PlanNode.Join.Key.newBuilder()
              .setLeftColumn(leftColumns.findOrAdd(converter.toEngine(key.left())))
              .setRightColumn(rightColumns.findOrAdd(rightKey))
              .setNullSafe(key.nullSafe())
              .build());
    }
    int addedCount = leftColumns.getExpressions().size() - leftWidth;
    UnaryOperator<Expr> skipAddedColumns =
        value ->
            Expressions.mapColumns(value, index -> index < leftWidth ? index : index + addedCount);
    List<Expr> residual = eraseTypes(converter.toEngine(condition.residual()));
    LogicalPlan joined =
        new LogicalPlan.Join(
            convertJoinType(join.getJoinType()),
            createProject(convertNode(join.getLeft()), leftColumns.getExpressions()),
            createProject(convertNode(join.getRight()), rightColumns.getExpressions()),
            List.copyOf(keys),
            residual.isEmpty() ? null : skipAddedColumns.apply(createConjunction(residual)),
            estimator.estimateRowCount(join));
    return createProject(joined, Algebra.getColumns(join).stream().map(skipAddedColumns).toList());
  }

  private static PlanNode.Join.Kind convertJoinType(JoinRelType type) {
    return type == JoinRelType.LEFT_MARK
        ? PlanNode.Join.Kind.MARK
        : PlanNode.Join.Kind.valueOf(type.name());
  }

  private static List<PlanNode.Sort.Key> convertSortKeys(
      List<SortExpression> keys, ColumnList columns) {
    return keys.stream()
        .map(
            key ->
                PlanNode.Sort.Key.newBuilder()
                    .setColumn(columns.findOrAdd(key.expression()))
                    .setDescending(key.descending())
                    .setNullsFirst(key.nullsFirst())
                    .build())
        .toList();
  }

  private static ColumnList listColumns(RelNode node) {
    return new ColumnList(Algebra.getColumns(node));
  }

  private static LogicalPlan createProject(LogicalPlan input, List<Expr> expressions) {
    List<Expr> erased = eraseTypes(expressions);
    return erased.equals(Expressions.referenceColumns(input.types()))
        ? input
        : new LogicalPlan.Project(input, erased);
  }

  private static List<Expr> eraseTypes(List<Expr> expressions) {
    return expressions.stream().map(SqlTypes::eraseTypes).toList();
  }
}
