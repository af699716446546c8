package io.yardmaster.planner.optimizer;

import static java.util.Objects.requireNonNull;

import io.yardmaster.planner.algebra.Algebra;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.metadata.RelMdUtil;
import org.apache.calcite.rel.rules.JoinCommuteRule;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.tools.RelBuilder;
import org.apache.calcite.util.ImmutableBitSet;

/**
 * Orders one tree of inner joins greedily. It keeps joining the two subtrees whose join is
 * estimated to be smallest, uses a cross join only when nothing else is left, and puts the smaller
 * input on the right, where it is held in memory or broadcast.
 */
final class JoinOrderer {
  private final RowCountEstimator estimator;
  private final RelBuilder builder;
  private final JoinGraph graph;
  private final Map<RexNode, ImmutableBitSet> predicateColumns = new LinkedHashMap<>();

  /** Equal columns have at most as many values as the smallest of their tables has rows. */
  private final Map<ImmutableBitSet, Double> distinctValueCounts = new LinkedHashMap<>();

  /** {@code columnOrder} has the graph's number for each column of {@code node}. */
  private record Subtree(
      RelNode node, List<Integer> columnOrder, ImmutableBitSet columns, Estimate estimate) {}

  private record Candidate(Subtree left, Subtree right, boolean lacksKeys, Estimate estimate) {
    static final Comparator<Candidate> BEST_FIRST =
        Comparator.comparing(Candidate::lacksKeys)
            .thenComparingDouble(candidate -> candidate.estimate().rowCount());
  }

  private JoinOrderer(Join root, RowCountEstimator estimator) {
    this.estimator = estimator;
    this.builder = Algebra.BUILDER_FACTORY.create(root.getCluster(), null);
    this.graph = new JoinGraph(root);
    for (RexNode predicate : graph.getPredicates()) {
      predicateColumns.put(predicate, RelOptUtil.InputFinder.bits(predicate));
    }
  }

  /** Returns {@code node} with all joins in and below it ordered. */
  static RelNode orderJoins(RelNode node, RowCountEstimator estimator) {
    if (node instanceof Join join && join.getJoinType() == JoinRelType.INNER) {
      return new JoinOrderer(join, estimator).buildTree(join.getRowType());
    }
    List<RelNode> inputs =
        node.getInputs().stream().map(input -> orderJoins(input, estimator)).toList();
    RelNode result = node.copy(node.getTraitSet(), inputs);
    if (result instanceof Join join
        && join.getJoinType().isOuterJoin()
        && estimator.estimateRowCount(join.getRight())
            > estimator.estimateRowCount(join.getLeft())) {
      RelBuilder builder = Algebra.BUILDER_FACTORY.create(join.getCluster(), null);
      return requireNonNull(JoinCommuteRule.swap(join, /* swapOuterJoins= */ true, builder));
    }
    return result;
  }

  private RelNode buildTree(RelDataType rowType) {
    List<Subtree> subtrees = new ArrayList<>();
    PriorityQueue<Candidate> candidates = new PriorityQueue<>(Candidate.BEST_FIRST);
    for (Subtree leaf : graph.getInputs().stream().map(this::createLeaf).toList()) {
      addSubtree(leaf, subtrees, candidates);
    }
    while (subtrees.size() > 1) {
      Candidate best = candidates.remove();
      List<Subtree> inputs = List.of(best.left(), best.right());
      if (subtrees.containsAll(inputs)) {
        subtrees.removeAll(inputs);
        addSubtree(createJoin(best), subtrees, candidates);
      }
    }
    Subtree root = subtrees.getFirst();
    List<RexNode> originalColumns = builder.getRexBuilder().identityProjects(rowType);
    return builder
        .push(root.node())
        .project(renumberColumns(originalColumns, root.columnOrder()))
        .build();
  }

  private Subtree createLeaf(JoinGraph.Input input) {
    List<Integer> columnOrder = input.columns().toList();
    RelNode node =
        builder
            .push(orderJoins(input.node(), estimator))
            .filter(renumberColumns(graph.deriveFilters(input), columnOrder))
            .build();
    Estimate estimate = estimator.getEstimate(node);
    for (ImmutableBitSet equalColumns : graph.getEquivalenceClasses()) {
      if (equalColumns.intersects(input.columns())) {
        distinctValueCounts.merge(equalColumns, estimate.unfilteredRowCount(), Math::min);
      }
    }
    return new Subtree(node, columnOrder, input.columns(), estimate);
  }

  private void addSubtree(
      Subtree added, List<Subtree> subtrees, PriorityQueue<Candidate> candidates) {
    for (Subtree other : subtrees) {
      boolean isLarger = added.estimate().rowCount() > other.estimate().rowCount();
      candidates.add(isLarger ? estimateCandidate(added, other) : estimateCandidate(other, added));
    }
    subtrees.add(added);
  }

  private Candidate estimateCandidate(Subtree left, Subtree right) {
    double leftSize = left.estimate().unfilteredRowCount();
    double rightSize = right.estimate().unfilteredRowCount();
    JoinKeys condition = JoinKeys.splitCondition(findPredicates(left, right), left.columns());
    boolean hasKeys = !condition.keys().isEmpty();
    double distinctKeyCount = hasKeys ? Math.min(leftSize, rightSize) : 1;
    for (Map.Entry<ImmutableBitSet, Double> entry : distinctValueCounts.entrySet()) {
      if (connects(entry.getKey(), left, right)) {
        hasKeys = true;
        distinctKeyCount =
            Math.min(distinctKeyCount * entry.getValue(), Math.min(leftSize, rightSize));
      }
    }
    Estimate estimate = left.estimate().join(right.estimate(), distinctKeyCount);
    for (RexNode predicate : condition.residual()) {
      estimate = estimate.filter(RelMdUtil.guessSelectivity(predicate));
    }
    return new Candidate(left, right, !hasKeys, estimate);
  }

  private Subtree createJoin(Candidate candidate) {
    Subtree left = candidate.left();
    Subtree right = candidate.right();
    List<RexNode> conjuncts = findPredicates(left, right);
    for (ImmutableBitSet equalColumns : graph.getEquivalenceClasses()) {
      if (connects(equalColumns, left, right)) {
        conjuncts.add(
            graph.createEquality(
                equalColumns.intersect(left.columns()).nextSetBit(0),
                equalColumns.intersect(right.columns()).nextSetBit(0)));
      }
    }
    List<Integer> columnOrder = new ArrayList<>(left.columnOrder());
    columnOrder.addAll(right.columnOrder());
    builder.push(left.node()).push(right.node());
    RelNode node = builder.join(JoinRelType.INNER, renumberColumns(conjuncts, columnOrder)).build();
    return new Subtree(
        node, columnOrder, left.columns().union(right.columns()), candidate.estimate());
  }

  /** Returns the predicates that need both subtrees and no other. */
  private List<RexNode> findPredicates(Subtree left, Subtree right) {
    List<RexNode> predicates = new ArrayList<>();
    predicateColumns.forEach(
        (predicate, columns) -> {
          if (connects(columns, left, right)
              && left.columns().union(right.columns()).contains(columns)) {
            predicates.add(predicate);
          }
        });
    return predicates;
  }

  private static boolean connects(ImmutableBitSet columns, Subtree left, Subtree right) {
    return columns.intersects(left.columns()) && columns.intersects(right.columns());
  }

  /** Converts expressions over the graph's columns to ones over a node with {@code columnOrder}. */
  private static List<RexNode> renumberColumns(
      Collection<? extends RexNode> expressions, List<Integer> columnOrder) {
    RexShuttle renumbering =
        new RexShuttle() {
          @Override
          public RexNode visitInputRef(RexInputRef column) {
            return new RexInputRef(columnOrder.indexOf(column.getIndex()), column.getType());
          }
        };
    return renumbering.apply(List.<RexNode>copyOf(expressions));
  }
}
