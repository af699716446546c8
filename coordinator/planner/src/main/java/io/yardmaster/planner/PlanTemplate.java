package io.yardmaster.planner;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.Expr.Constant;
import io.yardmaster.planner.binder.RelationDependency;
import io.yardmaster.planner.context.CatalogRelation;
import io.yardmaster.planner.context.PlanningContext;
import io.yardmaster.planner.expression.ConstantFolder;
import io.yardmaster.planner.expression.SlotSource;
import io.yardmaster.planner.expression.Slots;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.planner.plan.QueryPlan;
import io.yardmaster.planner.plan.ResultColumn;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An optimized plan with slots for its values, and the conditions under which it is valid. */
record PlanTemplate(
    LogicalPlan root,
    List<ResultColumn> columns,
    List<Slots.Slot> slots,
    List<RelationDependency> dependencies) {
  private static final long BYTES_PER_NODE = 100;

  /** Returns the plan for the values that the template was made with. */
  QueryPlan instantiate(ZoneId timeZone) {
    return instantiate(slots.stream().map(Slots.Slot::plannedValue).toList(), timeZone);
  }

  private QueryPlan instantiate(List<Constant> slotValues, ZoneId timeZone) {
    // A constant that fails only if a row reaches it could reveal a hidden row.
    boolean failsEagerly = dependencies.stream().anyMatch(RelationDependency::hidden);
    ConstantFolder folder = new ConstantFolder(slotValues::get, () -> timeZone, failsEagerly);
    return new QueryPlan(new PlanInstantiator(folder).instantiatePlan(root), columns);
  }

  /** Returns the plan for another execution, or null if the template is not valid for it. */
  @Nullable QueryPlan tryInstantiate(List<Constant> arguments, PlanningContext context) {
    boolean hasJoinOrder = dependencies.size() > 1;
    for (RelationDependency dependency : dependencies) {
      if (!dependency.isUnchanged(context, hasJoinOrder)) {
        return null;
      }
    }
    List<Constant> slotValues = new ArrayList<>(slots.size());
    for (Slots.Slot slot : slots) {
      Constant value = slot.source().readValue(arguments, context);
      if (!slot.accepts(value)) {
        return null;
      }
      slotValues.add(value);
    }
    return instantiate(slotValues, context.getTimeZone());
  }

  /** A plan that holds the rows of a virtual table is out of date at once. */
  boolean isReusable() {
    return dependencies.stream()
        .noneMatch(dependency -> dependency.relation() instanceof CatalogRelation.VirtualTable);
  }

  /** Returns the indexes of the statement's arguments that may take other values. */
  BitSet findVariableArguments() {
    BitSet indexes = new BitSet();
    for (Slots.Slot slot : slots) {
      if (slot.source() instanceof SlotSource.Argument(int index) && !slot.pinned()) {
        indexes.set(index);
      }
    }
    return indexes;
  }

  /** Estimates the heap size of the operators, columns and expressions. */
  long estimateBytes() {
    return estimateBytes(root);
  }

  static long estimateBytes(String text) {
    return BYTES_PER_NODE + (long) Character.BYTES * text.length();
  }

  private static long estimateBytes(LogicalPlan plan) {
    Stream<Expr> expressions =
        switch (plan) {
          case LogicalPlan.Scan scan -> Stream.ofNullable(scan.predicate());
          case LogicalPlan.Filter filter -> Stream.of(filter.predicate());
          case LogicalPlan.Join join -> Stream.ofNullable(join.residual());
          case LogicalPlan.Project project -> project.expressions().stream();

          default -> Stream.empty();
        };
    return BYTES_PER_NODE * (1 + plan.types().size())
        + expressions
            .<Expr>mapMulti(Expr::forEachNode)
            .mapToLong(
                node ->
                    node instanceof Constant(_, String text) ? estimateBytes(text) : BYTES_PER_NODE)
            .sum()
        + plan.getInputs().stream().mapToLong(PlanTemplate::estimateBytes).sum();
  }
}
