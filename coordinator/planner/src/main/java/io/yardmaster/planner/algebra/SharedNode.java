package io.yardmaster.planner.algebra;

import java.util.List;
import org.apache.calcite.plan.Convention;
import org.apache.calcite.rel.AbstractRelNode;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.RelWriter;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;

/**
 * A reference to a relation that is computed once for all its references. It is a leaf, so that no
 * rule adapts the relation to one of them.
 */
public final class SharedNode extends AbstractRelNode {
  private final int relationId;
  private final RelNode definition;
  private final List<Integer> columns;

  /** {@code columns} are the indexes in {@code definition} of this node's columns. */
  public SharedNode(int relationId, RelNode definition, List<Integer> columns) {
    super(definition.getCluster(), definition.getCluster().traitSetOf(Convention.NONE));
    this.relationId = relationId;
    this.definition = definition;
    this.columns = columns;
  }

  public int getRelationId() {
    return relationId;
  }

  public RelNode getDefinition() {
    return definition;
  }

  public List<Integer> getColumns() {
    return columns;
  }

  /** Returns a reference to only the columns at {@code indexes}. */
  public SharedNode selectColumns(List<Integer> indexes) {
    return new SharedNode(relationId, definition, indexes.stream().map(columns::get).toList());
  }

  @Override
  protected RelDataType deriveRowType() {
    RelDataTypeFactory.Builder row = getCluster().getTypeFactory().builder();
    columns.forEach(column -> row.add(definition.getRowType().getFieldList().get(column)));
    return row.build();
  }

  /** Calcite takes nodes with equal terms for equal. */
  @Override
  public RelWriter explainTerms(RelWriter writer) {
    return writer.item("relation", relationId).item("columns", columns);
  }
}
