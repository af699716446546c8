package io.yardmaster.planner.algebra;

import static io.yardmaster.planner.expression.Expressions.createCall;
import static io.yardmaster.planner.expression.Expressions.createConjunction;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.Expr.ColumnReference;
import io.yardmaster.engine.type.Types;
import io.yardmaster.planner.expression.AggregateExpression;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.planner.expression.SortExpression;
import io.yardmaster.planner.expression.WindowExpression;
import io.yardmaster.planner.plan.WindowCall;
import io.yardmaster.protocol.DataType;
import io.yardmaster.sql.tree.WindowDefinition.Frame;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.apache.calcite.plan.RelOptCluster;
import org.apache.calcite.plan.hep.HepPlanner;
import org.apache.calcite.plan.hep.HepProgram;
import org.apache.calcite.rel.RelCollation;
import org.apache.calcite.rel.RelCollations;
import org.apache.calcite.rel.RelFieldCollation;
import org.apache.calcite.rel.RelFieldCollation.Direction;
import org.apache.calcite.rel.RelFieldCollation.NullDirection;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.AggregateCall;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.core.Sort;
import org.apache.calcite.rel.logical.LogicalAggregate;
import org.apache.calcite.rel.logical.LogicalFilter;
import org.apache.calcite.rel.logical.LogicalJoin;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rel.logical.LogicalSort;
import org.apache.calcite.rel.logical.LogicalUnion;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.tools.RelBuilder;
import org.apache.calcite.tools.RelBuilderFactory;
import org.apache.calcite.util.ImmutableBitSet;
import org.jspecify.annotations.Nullable;

/** Builds the Calcite operators of one plan from engine expressions. Not thread-safe. */
public final class Algebra {
  /** Every rule must use this. The default builder simplifies by Calcite's own semantics. */
  public static final RelBuilderFactory BUILDER_FACTORY =
      RelBuilder.proto(
          RelBuilder.Config.DEFAULT
              .withSimplify(false)
              .withSimplifyValues(false)
              .withAggregateUnique(true));

  private final RelOptCluster cluster;
  private final ExpressionConverter converter;

  public Algebra() {

    RexBuilder builder = new RexBuilder(TypeConverter.TYPE_FACTORY);
    cluster = RelOptCluster.create(new HepPlanner(HepProgram.builder().build()), builder);
    cluster.setMetadataQuerySupplier(UnknownMetadata::new);
    converter = new ExpressionConverter(builder);
  }

  public ExpressionConverter getConverter() {
    return converter;
  }

  public static int getWidth(RelNode node) {
    return node.getRowType().getFieldCount();
  }

  /** Returns a reference to each column of {@code node}. */
  public static List<Expr> getColumns(RelNode node) {
    return Expressions.referenceColumns(
        node.getRowType().getFieldList().stream()
            .map(field -> TypeConverter.toEngine(field.getType()))
            .toList());
  }

  /** Returns a leaf whose columns have the SQL {@code types}. */
  public RelNode createSource(SourceNode.Reader source, List<DataType> types) {
    return new SourceNode(cluster, source, types);
  }

  public RelNode createFilter(RelNode input, List<Expr> conjuncts) {
    return conjuncts.isEmpty()
        ? input
        : LogicalFilter.create(input, converter.toCalcite(createConjunction(conjuncts)));
  }

  public RelNode createProjection(RelNode input, List<Expr> expressions) {
    return expressions.equals(getColumns(input))
        ? input
        : createProject(input, converter.toCalcite(expressions));
  }

  /** Returns the columns of {@code input}, then one column for each of {@code windows}. */
  public RelNode appendWindows(RelNode input, List<WindowExpression> windows) {
    if (windows.isEmpty()) {
      return input;
    }
    List<RexNode> columns = converter.toCalcite(getColumns(input));
    windows.forEach(window -> columns.add(converter.toCalcite(window)));
    return createProject(input, columns);
  }

  /** Returns the columns of {@code input}, then ROW_NUMBER. */
  public RelNode appendRowNumber(
      RelNode input, List<Expr> partitionBy, List<SortExpression> orderBy) {
    WindowCall call =
        new WindowCall.Analytic(WindowCall.Kind.ROW_NUMBER, List.of(), Frame.DEFAULT, Types.BIGINT);
    return appendWindows(
        input, List.of(new WindowExpression(call, List.of(), partitionBy, orderBy)));
  }

  public static RelNode createProject(RelNode input, List<RexNode> columns) {
    return LogicalProject.create(input, List.of(), columns, (List<String>) null, Set.of());
  }

  public RelNode createJoin(JoinRelType type, RelNode left, RelNode right, List<Expr> conjuncts) {
    // A mark column has the type of the condition, and the literal TRUE is not nullable.
    RexNode condition =
        conjuncts.isEmpty() && type != JoinRelType.LEFT_MARK
            ? cluster.getRexBuilder().makeLiteral(true)
            : converter.toCalcite(createConjunction(conjuncts));
    return LogicalJoin.create(left, right, List.of(), condition, Set.of(), type);
  }

  /**
   * Returns join conditions that compare {@code leftValues} by {@code <=>} with the leading columns
   * of the right input.
   */
  public static List<Expr> matchLeadingColumns(List<Expr> leftValues, int leftWidth) {
    List<Expr> conjuncts = new ArrayList<>();
    for (Expr value : leftValues) {
      Expr rightColumn = new ColumnReference(leftWidth + conjuncts.size(), value.type());
      conjuncts.add(createCall("null_safe_equal", value, rightColumn));
    }
    return conjuncts;
  }

  /** Returns one column for each of {@code keys}, then one for each of {@code aggregates}. */
  public RelNode createAggregate(
      RelNode input, List<Expr> keys, List<AggregateExpression> aggregates) {
    ColumnList columns = new ColumnList(keys);
    List<AggregateCall> calls = new ArrayList<>();
    for (AggregateExpression aggregate : aggregates) {
      calls.add(
          AggregateCall.create(
              new EngineOperators.AggregateOperator(aggregate.kind(), aggregate.getType()),
              aggregate.distinct(),
              /* approximate= */ false,
              /* ignoreNulls= */ false,
              /* rexList= */ List.of(),
              columns.findOrAddAll(aggregate.arguments()),
              /* filterArg= */ -1,
              /* distinctKeys= */ null,
              createCollation(aggregate.orderBy(), columns),
              TypeConverter.toCalcite(aggregate.getType()),
              /* name= */ null));
    }
    List<Expr> operands = columns.getExpressions();
    return LogicalAggregate.create(
        operands.isEmpty() ? input : createProjection(input, operands),
        List.of(),
        ImmutableBitSet.range(keys.size()),
        null,
        calls);
  }

  public static List<Expr> getGroupKeys(Aggregate aggregate) {
    return Lists.transform(aggregate.getGroupSet().asList(), getColumns(aggregate.getInput())::get);
  }

  /** With {@link #getGroupKeys}, the inverse of {@link #createAggregate}. */
  public static List<AggregateExpression> getAggregates(Aggregate aggregate) {
    List<Expr> columns = getColumns(aggregate.getInput());
    return aggregate.getAggCallList().stream()
        .map(
            call ->
                new AggregateExpression(
                    ((EngineOperators.AggregateOperator) call.getAggregation()).getAggregateKind(),
                    call.getArgList().stream().map(columns::get).toList(),
                    call.isDistinct(),
                    getSortKeys(call.getCollation(), columns)))
        .toList();
  }

  /** Returns the columns of {@code input}, then the keys that are not among them. */
  public RelNode createSort(
      RelNode input, List<SortExpression> keys, long offset, OptionalLong limit) {
    if (keys.isEmpty() && offset == 0 && limit.isEmpty()) {
      return input;
    }
    ColumnList columns = new ColumnList(getColumns(input));
    RelCollation collation = createCollation(keys, columns);
    RexBuilder builder = cluster.getRexBuilder();
    return LogicalSort.create(
        createProjection(input, columns.getExpressions()),
        collation,
        offset == 0 ? null : builder.makeBigintLiteral(BigDecimal.valueOf(offset)),
        limit.isEmpty() ? null : builder.makeBigintLiteral(BigDecimal.valueOf(limit.getAsLong())));
  }

  /** Returns a LIMIT that removes no row. Only leakproof conditions are moved below it. */
  public RelNode createBarrier(RelNode input) {
    return createSort(input, List.of(), 0, OptionalLong.of(Long.MAX_VALUE));
  }

  public static boolean isBarrier(Sort sort) {
    return sort.offset == null && getRowLimit(sort.fetch).equals(OptionalLong.of(Long.MAX_VALUE));
  }

  /** Returns the offset or fetch count of a Sort. */
  public static OptionalLong getRowLimit(@Nullable RexNode count) {
    return count == null
        ? OptionalLong.empty()
        : OptionalLong.of(requireNonNull(((RexLiteral) count).getValueAs(Long.class)));
  }

  public static boolean limitsRows(Sort sort) {
    return sort.offset != null || sort.fetch != null;
  }

  public static List<SortExpression> getSortKeys(Sort sort) {
    return getSortKeys(sort.getCollation(), getColumns(sort));
  }

  private static List<SortExpression> getSortKeys(RelCollation collation, List<Expr> columns) {
    return collation.getFieldCollations().stream()
        .map(
            key ->
                new SortExpression(
                    columns.get(key.getFieldIndex()),
                    key.direction.isDescending(),
                    key.nullDirection == NullDirection.FIRST))
        .toList();
  }

  private static RelCollation createCollation(List<SortExpression> keys, ColumnList columns) {
    // A repeated key cannot change the order, and Calcite rejects it.
    Map<Integer, RelFieldCollation> collations = new LinkedHashMap<>();
    for (SortExpression key : keys) {
      collations.computeIfAbsent(
          columns.findOrAdd(key.expression()),
          column ->
              new RelFieldCollation(
                  column,
                  key.descending() ? Direction.DESCENDING : Direction.ASCENDING,
                  key.nullsFirst() ? NullDirection.FIRST : NullDirection.LAST));
    }
    return RelCollations.of(List.copyOf(collations.values()));
  }

  public RelNode createUnionAll(List<RelNode> inputs) {
    return inputs.size() == 1 ? inputs.getFirst() : LogicalUnion.create(inputs, true);
  }
}
