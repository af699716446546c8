package io.yardmaster.planner.optimizer;

import com.google.common.collect.ImmutableList;
import com.google.common.graph.Traverser;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.planner.algebra.Algebra;
import io.yardmaster.planner.algebra.EngineOperators;
import io.yardmaster.planner.algebra.ExplodeNode;
import io.yardmaster.planner.algebra.SharedNode;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.planner.subquery.DeterminismAnalyzer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.core.Sort;
import org.apache.calcite.rel.core.Union;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexOver;
import org.apache.calcite.util.ImmutableBitSet;

/**
 * The relations of one plan that are computed once, because two evaluations could differ or its
 * copies would multiply.
 *
 * <p>The binder gives an operator several parents wherever they must see the same rows: for the
 * references to a common table expression or view, for grouping sets, and for a subquery's domain.
 * A deterministic operator is still evaluated for each parent, which storage nodes can do in
 * parallel.
 */
final class SharedRelations {
  /** A larger tree is shared if it consists mostly of copies, as nested subquery domains do. */
  private static final int MAX_COPIED_OPERATOR_COUNT = 100;

  private final Algebra algebra;
  private final UnaryOperator<RelNode> preparation;
  private final IdentityHashMap<RelNode, List<RelNode>> parents = new IdentityHashMap<>();
  private final IdentityHashMap<RelNode, RelNode> replacements = new IdentityHashMap<>();
  private final IdentityHashMap<RelNode, RelNode> sharedOperators = new IdentityHashMap<>();

  /** By id. A relation refers only to those before it. */
  private final List<Relation> relations = new ArrayList<>();

  /** A relation, and what its references need of it. */
  static final class Relation {
    private final String cause;
    private final SortedSet<Integer> usedColumns = new TreeSet<>();
    private final Set<Expr> filters = new LinkedHashSet<>();
    private RelNode definition;

    private Relation(String cause, RelNode definition) {
      this.cause = cause;
      this.definition = definition;
    }

    String getCause() {
      return cause;
    }

    RelNode getDefinition() {
      return definition;
    }

    /** Returns the index that {@code column} has once the definition is optimized. */
    int getOutputIndex(int column) {
      return usedColumns.headSet(column).size();
    }
  }

  /** {@code preparation} rewrites a definition so that its rows can be estimated. */
  SharedRelations(Algebra algebra, UnaryOperator<RelNode> preparation) {
    this.algebra = algebra;
    this.preparation = preparation;
  }

  /** Returns {@code root} with a {@link SharedNode} in the place of each such relation. */
  RelNode extractRelations(RelNode root) {
    findParents(root);
    return replaceNode(root);
  }

  /** Reduces each relation to the rows and columns that the optimized {@code root} needs. */
  void optimizeDefinitions(RelNode root, UnaryOperator<RelNode> optimizer) {
    addUses(root);
    for (Relation relation : relations.reversed()) {
      if (relation.filters.isEmpty()) {
        continue; // The optimizer has removed every reference, as below LIMIT 0.
      }
      List<Expr> conjuncts =
          relation.filters.contains(Expressions.TRUE)
              ? List.of()
              : List.of(Expressions.createDisjunction(List.copyOf(relation.filters)));
      List<Expr> columns = Algebra.getColumns(relation.definition);
      relation.definition =
          optimizer.apply(
              algebra.createProjection(
                  algebra.createFilter(relation.definition, conjuncts),
                  relation.usedColumns.stream().map(columns::get).toList()));
      addUses(relation.definition);
    }
  }

  Relation getRelation(SharedNode reference) {
    return relations.get(reference.getRelationId());
  }

  private void findParents(RelNode node) {
    for (RelNode input : node.getInputs()) {
      List<RelNode> inputParents = parents.computeIfAbsent(input, _ -> new ArrayList<>());
      inputParents.add(node);
      if (inputParents.size() == 1) {
        findParents(input);
      }
    }
  }

  private RelNode replaceNode(RelNode node) {
    RelNode replacement = replacements.get(node);
    if (replacement != null) {
      return replacement;
    }
    List<RelNode> inputs = node.getInputs().stream().map(this::replaceNode).toList();
    replacement = inputs.equals(node.getInputs()) ? node : node.copy(node.getTraitSet(), inputs);
    Optional<String> cause = findCause(replacement, parents.getOrDefault(node, List.of()));
    if (cause.isPresent()) {
      replacement = shareOperator(replacement, cause.get());
    }
    replacements.put(node, replacement);
    return replacement;
  }

  /**
   * Returns an equivalent of {@code node} that has the same rows in every evaluation. Operators
   * above the nondeterministic ones stay unshared if a column of theirs can fail, so that each
   * reference applies its own filter first.
   */
  private RelNode shareOperator(RelNode node, String cause) {
    RelNode shared = sharedOperators.get(node);
    if (shared != null) {
      return shared;
    }
    if (hasFallibleColumn(node) && !hasManyCopies(node)) {
      List<RelNode> inputs = new ArrayList<>();
      for (RelNode input : node.getInputs()) {
        List<Integer> columns = ImmutableBitSet.range(Algebra.getWidth(input)).asList();
        inputs.add(
            DeterminismAnalyzer.findNondeterminism(algebra.getConverter(), input, columns)
                .map(inputCause -> shareOperator(input, inputCause))
                .orElse(input));
      }
      shared = node.copy(node.getTraitSet(), inputs);
    } else {
      shared = shareBelowFallibleColumns(preparation.apply(node), cause);
    }
    sharedOperators.put(node, shared);
    return shared;
  }

  /** Searches only the operators whose rows depend on nothing but the rows of their inputs. */
  private static boolean hasFallibleColumn(RelNode node) {
    boolean isDeterministic =
        switch (node) {
          case Project project -> !project.containsOver();
          case Sort sort -> !Algebra.limitsRows(sort);
          case Filter _, Join _, Union _, ExplodeNode _ -> true;
          default -> false;
        };
    return isDeterministic
        && ((node instanceof Project project
                && project.getProjects().stream().anyMatch(EngineOperators::canFail))
            || node.getInputs().stream().anyMatch(SharedRelations::hasFallibleColumn));
  }

  /**
   * Leaves windowless columns that can fail to each reference, which computes them only for the
   * rows that pass its own filter. The shared relation provides their operands.
   */
  private RelNode shareBelowFallibleColumns(RelNode definition, String cause) {
    if (!(definition instanceof Project project)
        || project.getProjects().stream().noneMatch(SharedRelations::isDeferred)) {
      return addRelation(definition, cause);
    }
    RexBuilder builder = project.getCluster().getRexBuilder();
    List<RexNode> sharedColumns =
        new ArrayList<>(builder.identityProjects(project.getInput().getRowType()));
    List<RexNode> resultColumns = new ArrayList<>();
    for (RexNode column : project.getProjects()) {
      if (isDeferred(column) || column instanceof RexInputRef) {
        resultColumns.add(column);
      } else {
        resultColumns.add(builder.makeInputRef(column.getType(), sharedColumns.size()));
        sharedColumns.add(column);
      }
    }
    return Algebra.createProject(
        addRelation(Algebra.createProject(project.getInput(), sharedColumns), cause),
        resultColumns);
  }

  /** Random values come from a window too, so a column without one depends only on its operands. */
  private static boolean isDeferred(RexNode column) {
    return EngineOperators.canFail(column) && !RexOver.containsOver(column);
  }

  private SharedNode addRelation(RelNode definition, String cause) {
    List<Integer> columns = ImmutableBitSet.range(Algebra.getWidth(definition)).toList();
    SharedNode reference = new SharedNode(relations.size(), definition, columns);
    relations.add(new Relation(cause, definition));
    return reference;
  }

  /** Parents agree if the columns of all but one of them are the same in every evaluation. */
  private Optional<String> findCause(RelNode node, List<RelNode> nodeParents) {
    if (nodeParents.size() < 2) {
      return Optional.empty();
    }
    Map<ImmutableBitSet, Optional<String>> causes = new HashMap<>();
    return nodeParents.stream()
        .map(parent -> findUsedColumns(parent, node))
        .flatMap(
            columns ->
                causes
                    .computeIfAbsent(
                        columns,
                        _ ->
                            DeterminismAnalyzer.findNondeterminism(
                                algebra.getConverter(), node, columns.asList()))
                    .stream())
        .skip(1)
        .findFirst()
        .or(
            () ->
                hasManyCopies(node)
                    ? Optional.of("many copies of its operators")
                    : Optional.empty());
  }

  private static boolean hasManyCopies(RelNode root) {
    List<RelNode> operators =
        ImmutableList.copyOf(Traverser.forTree(RelNode::getInputs).breadthFirst(root));
    return operators.size() > Math.max(MAX_COPIED_OPERATOR_COUNT, 2 * Set.copyOf(operators).size());
  }

  private static ImmutableBitSet findUsedColumns(RelNode parent, RelNode input) {
    return switch (parent) {
      case Project project -> RelOptUtil.InputFinder.bits(project.getProjects(), null);
      case Aggregate aggregate -> ImmutableBitSet.of(RelOptUtil.getAllFields(aggregate));
      default -> ImmutableBitSet.range(Algebra.getWidth(input));
    };
  }

  private void addUses(RelNode node) {
    if (node instanceof SharedNode reference) {
      addUse(reference, Expressions.TRUE);
    } else if (node instanceof Filter filter && filter.getInput() instanceof SharedNode reference) {
      addUse(reference, algebra.getConverter().toEngine(filter.getCondition()));
    } else {
      node.getInputs().forEach(this::addUses);
    }
  }

  private void addUse(SharedNode reference, Expr filter) {
    Relation relation = getRelation(reference);
    relation.usedColumns.addAll(reference.getColumns());
    relation.filters.add(Expressions.mapColumns(filter, reference.getColumns()::get));
  }
}
