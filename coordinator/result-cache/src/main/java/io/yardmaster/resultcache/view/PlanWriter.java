package io.yardmaster.resultcache.view;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.planner.expression.ExpressionGuards;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.Expression;
import io.yardmaster.protocol.PlanNode;
import java.util.ArrayList;
import java.util.List;

/** Appends plan nodes. An operator's input is the node that was appended last. */
final class PlanWriter {
  private final List<PlanNode> nodes = new ArrayList<>();

  void addScan(List<Column> columns, List<Expr> conjuncts) {
    PlanNode.Scan.Builder scan = PlanNode.Scan.newBuilder().addAllColumns(columns);
    if (!conjuncts.isEmpty()) {
      scan.setPredicate(encodeConjuncts(conjuncts));
    }
    nodes.add(PlanNode.newBuilder().setScan(scan).build());
  }

  void addValues(PlanNode.Values values) {
    nodes.add(PlanNode.newBuilder().setValues(values).build());
  }

  void addFilter(List<Expr> conjuncts) {
    if (!conjuncts.isEmpty()) {
      nodes.add(
          createNode()
              .setFilter(PlanNode.Filter.newBuilder().setPredicate(encodeConjuncts(conjuncts)))
              .build());
    }
  }

  void addProject(List<Expr> expressions) {
    PlanNode.Project.Builder project = PlanNode.Project.newBuilder();
    ExpressionGuards.guardRepeatedStrings(expressions)
        .forEach(expression -> project.addExpressions(ExpressionGuards.encodeForNode(expression)));
    nodes.add(createNode().setProject(project).build());
  }

  /** The node that was appended last is the right input. */
  void addJoin(int leftIndex, PlanNode.Join join) {
    nodes.add(
        PlanNode.newBuilder().addInputs(leftIndex).addInputs(getLastIndex()).setJoin(join).build());
  }

  void addSort(List<PlanNode.Sort.Key> keys, long limit) {
    nodes.add(
        createNode().setSort(PlanNode.Sort.newBuilder().addAllKeys(keys).setLimit(limit)).build());
  }

  void addAggregate(List<Expr> groups, List<Measure> measures) {
    List<Expr> inputs = new ArrayList<>(groups);
    PlanNode.Aggregate.Builder aggregate =
        PlanNode.Aggregate.newBuilder().addAllGroupColumns(RowLayout.listIndexes(0, groups.size()));
    for (Measure measure : measures) {
      PlanNode.Aggregate.Call.Builder call =
          PlanNode.Aggregate.Call.newBuilder().setFunction(measure.function());
      for (Expr argument : measure.arguments()) {
        call.addArguments(inputs.size());
        inputs.add(argument);
      }
      aggregate.addCalls(call);
    }
    addProject(inputs);
    nodes.add(createNode().setAggregate(aggregate).build());
  }

  int getLastIndex() {
    return nodes.size() - 1;
  }

  List<PlanNode> getNodes() {
    return List.copyOf(nodes);
  }

  private PlanNode.Builder createNode() {
    return PlanNode.newBuilder().addInputs(getLastIndex());
  }

  private static Expression encodeConjuncts(List<Expr> conjuncts) {
    return ExpressionGuards.encodeForNode(Expressions.createConjunction(conjuncts));
  }
}
