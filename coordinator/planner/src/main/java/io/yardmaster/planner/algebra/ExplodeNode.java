package io.yardmaster.planner.algebra;

import io.yardmaster.planner.plan.Generator;
import io.yardmaster.planner.plan.LogicalPlan;
import java.util.List;
import org.apache.calcite.plan.Convention;
import org.apache.calcite.plan.RelTraitSet;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.RelWriter;
import org.apache.calcite.rel.SingleRel;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;

/** {@link LogicalPlan.Explode} in the algebra. */
public final class ExplodeNode extends SingleRel {
  private final Generator generator;
  private final boolean outer;

  public ExplodeNode(RelNode input, Generator generator, boolean outer) {
    super(input.getCluster(), input.getCluster().traitSetOf(Convention.NONE), input);
    this.generator = generator;
    this.outer = outer;
  }

  /** Returns the index of the element in the output, and of the first argument in the input. */
  public int getElementIndex() {
    return Algebra.getWidth(input) - generator.getArgumentCount();
  }

  public ExplodeNode withInput(RelNode newInput) {
    return new ExplodeNode(newInput, generator, outer);
  }

  public LogicalPlan toPlan(LogicalPlan inputPlan, double estimatedRowCount) {
    return new LogicalPlan.Explode(inputPlan, generator, outer, estimatedRowCount);
  }

  @Override
  public RelNode copy(RelTraitSet traits, List<RelNode> inputs) {
    return withInput(sole(inputs));
  }

  @Override
  public RelWriter explainTerms(RelWriter writer) {
    return super.explainTerms(writer).item("generator", generator).item("outer", outer);
  }

  @Override
  protected RelDataType deriveRowType() {
    RelDataTypeFactory.Builder row = getCluster().getTypeFactory().builder();
    return row.addAll(input.getRowType().getFieldList().subList(0, getElementIndex()))
        .add("element", TypeConverter.toCalcite(generator.getElementType()))
        .uniquify()
        .build();
  }
}
