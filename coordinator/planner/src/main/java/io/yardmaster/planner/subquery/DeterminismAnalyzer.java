package io.yardmaster.planner.subquery;

import static io.yardmaster.planner.expression.Expressions.concatLists;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.Expr.ColumnReference;
import io.yardmaster.engine.type.Types;
import io.yardmaster.planner.algebra.Algebra;
import io.yardmaster.planner.algebra.ExplodeNode;
import io.yardmaster.planner.algebra.ExpressionConverter;
import io.yardmaster.planner.algebra.SharedNode;
import io.yardmaster.planner.algebra.SourceNode;
import io.yardmaster.planner.expression.AggregateExpression;
import io.yardmaster.planner.expression.SortExpression;
import io.yardmaster.planner.expression.WindowExpression;
import io.yardmaster.planner.plan.WindowCall;
import io.yardmaster.sql.tree.WindowDefinition.Frame;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.core.Sort;
import org.apache.calcite.rel.core.Union;

/**
 * Finds what can differ between two evaluations of a plan over the same data, because rows reach an
 * operator in no fixed order. It is conservative: it knows no unique keys, so any sort key can tie.
 */
public final class DeterminismAnalyzer {
  private static final String WINDOW_TIES =
      "a window function or correlated LIMIT whose ORDER BY can have ties";

  private final ExpressionConverter converter;

  /**
   * Ties make only the pairing of row numbers with the other columns nondeterministic, so either
   * side may count as deterministic. If true, the row numbers do.
   */
  private final boolean prefersRowNumbers;

  /**
   * The causes of nondeterminism in an operator's output, worded for EXPLAIN. Without a {@code
   * rowCause}, the columns without a cause form the same multiset of rows in every evaluation.
   */
  private record Causes(Optional<String> rowCause, List<Optional<String>> columnCauses) {
    Optional<String> findCause(List<Expr> expressions) {
      for (Expr expression : expressions) {
        Optional<String> cause =
            switch (expression) {
              case ColumnReference column -> columnCauses.get(column.index());
              case Expr.Call call -> findCause(call.arguments());
              default -> Optional.empty();
            };
        if (cause.isPresent()) {
          return cause;
        }
      }
      return Optional.empty();
    }

    /** Returns a copy in which every column other than {@code keys} has {@code cause}. */
    Causes retainKeys(List<Expr> keys, String cause) {
      List<Optional<String>> columns =
          new ArrayList<>(Collections.nCopies(columnCauses.size(), Optional.of(cause)));
      Optional<String> keyCause = findCause(keys);
      for (Expr key : keys) {
        if (key instanceof ColumnReference column) {
          columns.set(column.index(), keyCause);
        }
      }
      return new Causes(rowCause, columns);
    }

    /** Returns why the multiset of the values of {@code expressions} can differ. */
    Optional<String> findMultisetCause(List<Expr> expressions) {
      return rowCause.or(() -> findCause(expressions));
    }
  }

  private DeterminismAnalyzer(ExpressionConverter converter, boolean prefersRowNumbers) {
    this.converter = converter;
    this.prefersRowNumbers = prefersRowNumbers;
  }

  /**
   * Returns an operation that can make the {@code columns} of two evaluations of {@code node}
   * differ.
   */
  public static Optional<String> findNondeterminism(
      ExpressionConverter converter, RelNode node, List<Integer> columns) {
    return new DeterminismAnalyzer(converter, /* prefersRowNumbers= */ false)
        .findOutputCause(node, columns)
        .filter(
            _ ->
                new DeterminismAnalyzer(converter, /* prefersRowNumbers= */ true)
                    .findOutputCause(node, columns)
                    .isPresent());
  }

  private Optional<String> findOutputCause(RelNode node, List<Integer> columns) {
    return analyzeNode(node)
        .findMultisetCause(columns.stream().map(Algebra.getColumns(node)::get).toList());
  }

  private Causes analyzeNode(RelNode node) {
    return switch (node) {
      case SourceNode _, SharedNode _ ->
          new Causes(
              Optional.empty(), Collections.nCopies(Algebra.getWidth(node), Optional.empty()));
      case Filter filter -> analyzeFilter(filter);
      case Project project -> analyzeProject(project);
      case Aggregate aggregate -> analyzeAggregate(aggregate);
      case Sort sort -> analyzeSort(sort);
      case Join join -> analyzeJoin(join);
      case Union union -> analyzeUnion(union);
      case ExplodeNode explode -> analyzeExplode(explode);
      default -> throw new IllegalArgumentException("Unexpected operator=" + node);
    };
  }

  private Causes analyzeFilter(Filter filter) {
    Causes input = analyzeNode(filter.getInput());
    Expr condition = converter.toEngine(filter.getCondition());
    return new Causes(input.findMultisetCause(List.of(condition)), input.columnCauses());
  }

  private Causes analyzeExplode(ExplodeNode explode) {
    Causes input = analyzeNode(explode.getInput());
    List<Expr> inputColumns = Algebra.getColumns(explode.getInput());
    int elementIndex = explode.getElementIndex();
    List<Optional<String>> columns = new ArrayList<>(input.columnCauses().subList(0, elementIndex));
    columns.add(Optional.empty());
    return new Causes(
        input.findMultisetCause(inputColumns.subList(elementIndex, inputColumns.size())), columns);
  }

  private Causes analyzeProject(Project project) {
    Causes input = analyzeNode(project.getInput());
    ExpressionConverter.WindowedProjection projection = converter.splitWindows(project);
    Causes windowed = new Causes(input.rowCause(), new ArrayList<>(input.columnCauses()));
    for (WindowExpression window : projection.windows()) {
      if (prefersRowNumbers
          && window.call() instanceof WindowCall.Analytic analytic
          && analytic.kind() == WindowCall.Kind.ROW_NUMBER) {
        windowed = windowed.retainKeys(getKeys(window), WINDOW_TIES);
      }
      windowed.columnCauses().add(findWindowCause(window, windowed));
    }
    return new Causes(
        input.rowCause(),
        projection.expressions().stream().map(List::of).map(windowed::findCause).toList());
  }

  private Causes analyzeAggregate(Aggregate aggregate) {
    Causes input = analyzeNode(aggregate.getInput());
    List<Expr> keys = Algebra.getGroupKeys(aggregate);
    List<Optional<String>> columns = new ArrayList<>();
    keys.forEach(key -> columns.add(input.findCause(List.of(key))));
    for (AggregateExpression call : Algebra.getAggregates(aggregate)) {
      List<Expr> operands = concatLists(call.arguments(), getExpressions(call.orderBy()));
      columns.add(input.findMultisetCause(operands).or(() -> findOrderDependence(call)));
    }
    return new Causes(keys.isEmpty() ? Optional.empty() : input.findMultisetCause(keys), columns);
  }

  /** Whichever rows a LIMIT chooses, their number and their sort keys are the same. */
  private Causes analyzeSort(Sort sort) {
    Causes input = analyzeNode(sort.getInput());
    if (!Algebra.limitsRows(sort)) {
      return input;
    }
    List<SortExpression> keys = Algebra.getSortKeys(sort);
    return input.retainKeys(
        getExpressions(keys), "a LIMIT whose ORDER BY omits a column that is used");
  }

  private Causes analyzeJoin(Join join) {
    Causes left = analyzeNode(join.getLeft());
    Causes right = analyzeNode(join.getRight());
    Causes pairs =
        new Causes(
            left.rowCause().or(right::rowCause),
            Stream.concat(left.columnCauses().stream(), right.columnCauses().stream()).toList());
    Optional<String> matchCause =
        pairs.findMultisetCause(List.of(converter.toEngine(join.getCondition())));
    if (join.getJoinType() == JoinRelType.LEFT_MARK) {
      return new Causes(
          left.rowCause(),
          Stream.concat(left.columnCauses().stream(), Stream.of(matchCause)).toList());
    }
    return new Causes(matchCause, pairs.columnCauses().subList(0, Algebra.getWidth(join)));
  }

  private Causes analyzeUnion(Union union) {
    List<Causes> inputs = union.getInputs().stream().map(this::analyzeNode).toList();
    List<Optional<String>> columns = new ArrayList<>();
    for (Expr column : Algebra.getColumns(union)) {
      columns.add(findFirstCause(inputs.stream().map(input -> input.findCause(List.of(column)))));
    }
    return new Causes(findFirstCause(inputs.stream().map(Causes::rowCause)), columns);
  }

  private static Optional<String> findWindowCause(WindowExpression window, Causes input) {
    List<Expr> keys = getKeys(window);
    Optional<String> operandCause = input.findCause(concatLists(keys, window.arguments()));
    if (operandCause.isPresent()) {
      return operandCause;
    }
    if (dependsOnPeerOrder(window, keys) && canDistinguishPeers(input, keys)) {
      return Optional.of(WINDOW_TIES);
    }
    return window.call() instanceof WindowCall.Aggregation aggregation
        ? findOrderDependence(
            new AggregateExpression(
                aggregation.call().kind(), window.arguments(), false, List.of()))
        : Optional.empty();
  }

  private static boolean dependsOnPeerOrder(WindowExpression window, List<Expr> keys) {
    return switch (window.call()) {
      case WindowCall.Aggregation aggregation -> splitsPeers(aggregation.frame());
      case WindowCall.Analytic analytic ->
          switch (analytic.kind()) {
            case RANK, DENSE_RANK, PERCENT_RANK, CUME_DIST -> false;
            case ROW_NUMBER, NTILE, LAG, LEAD -> true;
            case FIRST_VALUE, LAST_VALUE, NTH_VALUE ->
                splitsPeers(analytic.frame()) || !keys.contains(window.arguments().getFirst());
          };
    };
  }

  private static boolean splitsPeers(Frame frame) {
    return frame.rows()
        && (frame.lowerOffset() != Frame.UNBOUNDED_PRECEDING
            || frame.upperOffset() != Frame.UNBOUNDED_FOLLOWING);
  }

  /** Returns whether rows with equal {@code keys} can differ in a deterministic column. */
  private static boolean canDistinguishPeers(Causes input, List<Expr> keys) {
    long keyColumnCount =
        keys.stream().filter(ColumnReference.class::isInstance).distinct().count();
    return keyColumnCount < input.columnCauses().stream().filter(Optional::isEmpty).count();
  }

  private static Optional<String> findOrderDependence(AggregateExpression call) {
    return switch (call.kind()) {
      case COUNT, MIN, MAX, PERCENTILE, WINDOW_FUNNEL -> Optional.empty();
      case SUM, SQUARED_DEVIATIONS ->
          call.getType().equals(Types.DOUBLE)
              ? Optional.of("a floating-point sum, average or variance")
              : Optional.empty();
      case APPROXIMATE_PERCENTILE -> Optional.of("percentile_approx");
      case MIN_BY, MAX_BY -> Optional.of(call.kind() + ", whose key can have ties");
      case GROUP_CONCAT ->
          getExpressions(call.orderBy()).contains(call.arguments().getFirst())
              ? Optional.empty()
              : Optional.of("a GROUP_CONCAT that is not ordered by its argument as a string");
    };
  }

  private static List<Expr> getKeys(WindowExpression window) {
    return concatLists(window.partitionBy(), getExpressions(window.orderBy()));
  }

  private static Optional<String> findFirstCause(Stream<Optional<String>> causes) {
    return causes.flatMap(Optional::stream).findFirst();
  }

  private static List<Expr> getExpressions(List<SortExpression> keys) {
    return keys.stream().map(SortExpression::expression).toList();
  }
}
