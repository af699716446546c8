package io.yardmaster.planner.optimizer;

import io.yardmaster.planner.algebra.Algebra;
import io.yardmaster.planner.algebra.EngineOperators;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.util.ImmutableBitSet;

/**
 * A tree of inner joins as a list of inputs and a list of predicates. Columns are numbered across
 * the inputs in their original order.
 */
final class JoinGraph {
  private final RexBuilder builder;
  private final List<Input> inputs = new ArrayList<>();
  private final Set<RexNode> predicates = new LinkedHashSet<>();
  private final List<ImmutableBitSet> equivalenceClasses = new ArrayList<>();

  /** An input of the joins, and the numbers of its columns. */
  record Input(RelNode node, ImmutableBitSet columns) {}

  JoinGraph(Join root) {
    builder = root.getCluster().getRexBuilder();
    addSubtree(root, 0);
  }

  List<Input> getInputs() {
    return inputs;
  }

  /** Returns the predicates other than equalities of two columns. */
  Set<RexNode> getPredicates() {
    return predicates;
  }

  /** Returns the disjoint sets of columns that are equal in every row of the result. */
  List<ImmutableBitSet> getEquivalenceClasses() {
    return equivalenceClasses;
  }

  private void addSubtree(RelNode node, int firstColumn) {
    if (node instanceof Join join && join.getJoinType() == JoinRelType.INNER) {
      addSubtree(join.getLeft(), firstColumn);
      addSubtree(join.getRight(), firstColumn + Algebra.getWidth(join.getLeft()));
      RexNode condition = RexUtil.pullFactors(builder, join.getCondition());
      RelOptUtil.conjunctions(RexUtil.shift(condition, firstColumn)).forEach(this::addPredicate);
    } else {
      inputs.add(
          new Input(
              node, ImmutableBitSet.range(firstColumn, firstColumn + Algebra.getWidth(node))));
    }
  }

  private void addPredicate(RexNode predicate) {
    ImmutableBitSet columns = RelOptUtil.InputFinder.bits(predicate);
    boolean joinsTwoColumns =
        predicate.isA(SqlKind.EQUALS)
            && ((RexCall) predicate).getOperands().stream().allMatch(RexInputRef.class::isInstance)
            && columns.cardinality() == 2;
    if (!joinsTwoColumns) {
      predicates.add(predicate);
      return;
    }
    ImmutableBitSet merged =
        equivalenceClasses.stream()
            .filter(columns::intersects)
            .reduce(columns, ImmutableBitSet::union);
    equivalenceClasses.removeIf(columns::intersects);
    equivalenceClasses.add(merged);
  }

  /** Returns the predicates over {@code input} alone that the graph states or implies. */
  Set<RexNode> deriveFilters(Input input) {
    Set<RexNode> filters = new LinkedHashSet<>();
    for (RexNode predicate : predicates) {
      filters.addAll(RelOptUtil.conjunctions(restrictToColumns(predicate, input.columns())));
    }
    for (ImmutableBitSet equalColumns : equivalenceClasses) {
      List<Integer> ownColumns = equalColumns.intersect(input.columns()).asList();
      if (ownColumns.isEmpty()) {
        continue;
      }
      int column = ownColumns.getFirst();
      ownColumns.stream().skip(1).forEach(other -> filters.add(createEquality(column, other)));
      // A range or key of one table then also prunes the partitions and buckets of the other.
      for (Input other : inputs) {
        if (other.columns().intersects(equalColumns)) {
          for (RexNode filter : getExistingFilters(other)) {
            ImmutableBitSet used = RelOptUtil.InputFinder.bits(filter);
            if (used.cardinality() == 1 && equalColumns.contains(used) && isTransferable(filter)) {
              filters.add(RexUtil.shift(filter, column - used.nextSetBit(0)));
            }
          }
        }
      }
    }
    getExistingFilters(input).forEach(filters::remove);
    return filters;
  }

  /**
   * Only comparisons are copied. Another function could fail on a value that its own table lacks,
   * or tell apart the equal values 0 and -0.
   */
  private static boolean isTransferable(RexNode node) {
    return !(node instanceof RexCall call)
        || (EngineOperators.isComparisonOrConversion(call)
            && call.getOperands().stream().allMatch(JoinGraph::isTransferable));
  }

  private static List<RexNode> getExistingFilters(Input input) {
    return input.node() instanceof Filter filter
        ? RelOptUtil.conjunctions(
            RexUtil.shift(filter.getCondition(), input.columns().nextSetBit(0)))
        : List.of();
  }

  /**
   * Returns a predicate over {@code columns} that {@code predicate} implies; TRUE if there is none.
   */
  private RexNode restrictToColumns(RexNode predicate, ImmutableBitSet columns) {
    if (columns.contains(RelOptUtil.InputFinder.bits(predicate))) {
      return predicate;
    }
    if (!predicate.isA(Set.of(SqlKind.AND, SqlKind.OR))) {
      return builder.makeLiteral(true);
    }
    List<RexNode> operands =
        ((RexCall) predicate)
            .getOperands().stream().map(operand -> restrictToColumns(operand, columns)).toList();
    if (predicate.isA(SqlKind.AND)) {
      return RexUtil.composeConjunction(builder, operands);
    }
    return operands.stream().anyMatch(RexNode::isAlwaysTrue)
        ? builder.makeLiteral(true)
        : RexUtil.composeDisjunction(builder, operands);
  }

  RexNode createEquality(int leftColumn, int rightColumn) {
    return builder.makeCall(
        SqlStdOperatorTable.EQUALS, referenceColumn(leftColumn), referenceColumn(rightColumn));
  }

  private RexNode referenceColumn(int column) {
    Input owner =
        inputs.stream().filter(input -> input.columns().get(column)).findAny().orElseThrow();
    int firstColumn = owner.columns().nextSetBit(0);
    return RexUtil.shift(builder.makeInputRef(owner.node(), column - firstColumn), firstColumn);
  }
}
