package io.yardmaster.query.plan;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.planner.plan.LogicalPlan.Aggregate;
import io.yardmaster.planner.plan.LogicalPlan.Join;
import io.yardmaster.planner.plan.LogicalPlan.Project;
import io.yardmaster.planner.plan.LogicalPlan.Scan;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.protocol.PlanNode.Join.Kind;
import io.yardmaster.query.pruning.KeySeeks;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the joins of facts with a large dimension, for a {@link DimensionJoin}. */
public final class DimensionFinder {
  /** Its view takes about 10 bytes a row, plus the attributes. */
  private static final long MAX_DIMENSION_ROW_COUNT = 50_000_000;

  private final MetadataImage image;

  public DimensionFinder(MetadataImage image) {
    this.image = image;
  }

  /** Returns whether an aggregate of {@code plan} may become a {@link DimensionJoin}. */
  public boolean hasCandidate(LogicalPlan plan) {
    return hasCandidate(plan, /* isAggregated= */ false);
  }

  /** {@code aggregate} has no DISTINCT call. */
  @Nullable DimensionJoin tryPlanJoin(Aggregate aggregate, SizeFeedback feedback) {
    Aggregate flattened = aggregate;
    while (flattened.input() instanceof Project(Project lower, List<Expr> outputs)) {
      if (!Iterables.all(lower.expressions(), Expr.ColumnReference.class::isInstance)) {
        return null; // Inlining could grow exponentially.
      }
      List<Expr> inlined = new ArrayList<>(outputs);
      inlined.replaceAll(
          output -> output.replaceColumns(column -> lower.expressions().get(column.index())));
      flattened = (Aggregate) flattened.withInputs(List.of(new Project(lower.input(), inlined)));
    }
    LogicalPlan input = flattened.input();
    if (!((input instanceof Project project ? project.input() : input) instanceof Join original)) {
      return null;
    }
    Join join = removeDistinctSteps(original);
    for (boolean isLeft : List.of(false, true)) {
      DimensionJoin planned =
          isDimension(join, isLeft) ? DimensionJoin.tryCreate(flattened, join, isLeft) : null;
      if (planned != null) {
        return planned.withFacts((Aggregate) JoinFilters.pullUpFilters(planned.facts(), feedback));
      }
    }
    return null;
  }

  private boolean hasCandidate(LogicalPlan plan, boolean isAggregated) {
    if (isAggregated && plan instanceof Join original) {
      Join join = removeDistinctSteps(original);
      if (isDimension(join, /* isLeft= */ false) || isDimension(join, /* isLeft= */ true)) {
        return true;
      }
    }
    return !(plan instanceof LogicalPlan.Shared)
        && Iterables.any(
            plan.getInputs(),
            input -> hasCandidate(input, isAggregated || plan instanceof Aggregate));
  }

  /** A dimension has unique join keys, or else is the smaller input of an inner join. */
  private boolean isDimension(Join join, boolean isLeft) {
    LogicalPlan dimension = isLeft ? join.left() : join.right();
    LogicalPlan facts = isLeft ? join.right() : join.left();
    Scan dimensionScan = findScan(dimension, /* allowsJoins= */ false);
    Scan factScan = findScan(facts, /* allowsJoins= */ true);
    if (dimensionScan == null
        || factScan == null
        || join.residual() != null
        || join.keys().isEmpty()
        || Iterables.any(join.keys(), PlanNode.Join.Key::getNullSafe)) {
      return false;
    }
    long rowCount = StoredRows.countRows(image, dimensionScan, MAX_DIMENSION_ROW_COUNT);
    if (rowCount <= Fragmenter.MAX_DIMENSION_ROW_COUNT
        || rowCount > MAX_DIMENSION_ROW_COUNT
        // Facts by their own first key column would be about as many as their rows.
        || listTableColumns(facts, listKeys(join, !isLeft)).equals(List.of(0))
        || isSeek(factScan)
        || isSeek(dimensionScan)) {
      return false;
    }
    boolean isUnique = isUnique(dimension, listKeys(join, isLeft));
    if (join.kind() == Kind.INNER) {
      return isUnique || StoredRows.countRows(image, factScan, rowCount) > rowCount;
    }
    return isUnique
        && (isLeft
            ? join.kind() == Kind.RIGHT
            : join.kind() == Kind.LEFT || join.kind() == Kind.SEMI);
  }

  /** Returns whether {@code plan} reads one table, whose unique key is among {@code columns}. */
  private boolean isUnique(LogicalPlan plan, List<Integer> columns) {
    Scan scan = findScan(plan, /* allowsJoins= */ false);
    if (scan == null) {
      return false;
    }
    TableDefinition table = image.catalog().getTable(scan.tableId()).definition();
    return table.getKeyModel() != KeyModel.DUPLICATE
        && listTableColumns(plan, columns)
            .containsAll(SplitAggregate.listIndexes(table.getKeyColumnCount()));
  }

  /**
   * The optimizer may turn a semi join into an inner join with distinct rows, even of a unique key.
   */
  private Join removeDistinctSteps(Join join) {
    return (Join)
        join.withInputs(List.of(removeDistinctStep(join.left()), removeDistinctStep(join.right())));
  }

  private LogicalPlan removeDistinctStep(LogicalPlan plan) {
    if (plan instanceof Aggregate distinct
        && distinct.calls().isEmpty()
        && isUnique(distinct.input(), distinct.groupColumns())) {
      List<Expr> columns = Expressions.referenceColumns(distinct.input().types());
      return new Project(
          distinct.input(), List.copyOf(Lists.transform(distinct.groupColumns(), columns::get)));
    }
    return plan instanceof Project project
        ? project.withInputs(List.of(removeDistinctStep(project.input())))
        : plan;
  }

  /** Returns the scan below projections, and below joins with small tables on the right. */
  private @Nullable Scan findScan(LogicalPlan plan, boolean allowsJoins) {
    return switch (plan) {
      case Scan scan -> scan;
      case Project project -> findScan(project.input(), allowsJoins);
      case LogicalPlan.Filter filter -> findScan(filter.input(), allowsJoins);
      case Join join when allowsJoins && isSmallTable(join.right()) ->
          findScan(join.left(), /* allowsJoins= */ true);
      default -> null;
    };
  }

  /** The few rows of a seek are joined by a look-up, which needs no view of the other table. */
  private boolean isSeek(Scan scan) {
    return scan.predicate() != null
        && KeySeeks.countSelectiveSeeks(
                image.catalog().getTable(scan.tableId()), scan.columns(), scan.predicate())
            .isPresent();
  }

  private boolean isSmallTable(LogicalPlan plan) {
    Scan scan = findScan(plan, /* allowsJoins= */ false);
    long limit = Fragmenter.MAX_DIMENSION_ROW_COUNT;
    return scan != null && StoredRows.countRows(image, scan, limit) <= limit;
  }

  /** Returns the index in its table of each of {@code columns} that {@link #findScan} reads. */
  private List<Integer> listTableColumns(LogicalPlan plan, List<Integer> columns) {
    if (plan instanceof Scan scan) {
      Table table = image.catalog().getTable(scan.tableId());
      return Lists.transform(
          columns, column -> table.getColumnIndex(scan.columns().get(column).getColumnId()));
    }
    LogicalPlan input = plan.getInputs().getFirst();
    List<Integer> inputColumns = new ArrayList<>();
    for (int column : columns) {
      if (!(plan instanceof Project project)) {
        if (column < input.types().size()) {
          inputColumns.add(column);
        }
      } else if (removeWidening(project.expressions().get(column))
          instanceof Expr.ColumnReference reference) {
        inputColumns.add(reference.index());
      }
    }
    return listTableColumns(input, inputColumns);
  }

  /** A cast between integer types keeps different values apart, or makes them NULL. */
  private static Expr removeWidening(Expr expression) {
    return expression instanceof Expr.Call call
            && call.function().equals("cast")
            && Types.isInteger(call.type())
            && Types.isInteger(call.arguments().getFirst().type())
        ? call.arguments().getFirst()
        : expression;
  }

  private static List<Integer> listKeys(Join join, boolean isLeft) {
    return Lists.transform(
        join.keys(), isLeft ? PlanNode.Join.Key::getLeftColumn : PlanNode.Join.Key::getRightColumn);
  }
}
