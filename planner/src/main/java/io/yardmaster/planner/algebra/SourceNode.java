package io.yardmaster.planner.algebra;

import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.DataType;
import java.util.List;
import org.apache.calcite.plan.Convention;
import org.apache.calcite.plan.RelOptCluster;
import org.apache.calcite.rel.AbstractRelNode;
import org.apache.calcite.rel.RelWriter;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;

/** A leaf of the algebra: a scan without a predicate, or literal rows. */
public final class SourceNode extends AbstractRelNode {
  private final LogicalPlan source;
  private final List<DataType> types;

  /** {@code types} are the SQL types of the columns, which erase to those of {@code source}. */
  SourceNode(RelOptCluster cluster, LogicalPlan source, List<DataType> types) {
    super(cluster, cluster.traitSetOf(Convention.NONE));
    this.source = source;
    this.types = types;
  }

  public LogicalPlan getSource() {
    return source;
  }

  /** Returns a leaf with only the columns at {@code indexes}. */
  public SourceNode selectColumns(List<Integer> indexes) {
    if (source instanceof LogicalPlan.Scan scan) {
      return new SourceNode(
          getCluster(),
          new LogicalPlan.Scan(
              scan.tableId(),
              scan.partitionNames(),
              selectElements(scan.columns(), indexes),
              null,
              scan.estimatedRowCount()),
          selectElements(types, indexes));
    }
    LogicalPlan.Values values = (LogicalPlan.Values) source;
    return new SourceNode(
        getCluster(),
        new LogicalPlan.Values(
            selectElements(values.types(), indexes),
            values.rows().stream().map(row -> selectElements(row, indexes)).toList()),
        selectElements(types, indexes));
  }

  private static <T> List<T> selectElements(List<T> elements, List<Integer> indexes) {
    return indexes.stream().map(elements::get).toList();
  }

  @Override
  protected RelDataType deriveRowType() {
    RelDataTypeFactory.Builder row = getCluster().getTypeFactory().builder();
    types.forEach(type -> row.add("c" + row.getFieldCount(), TypeConverter.toCalcite(type)));
    return row.build();
  }

  /** Calcite takes nodes with equal terms for equal. */
  @Override
  public RelWriter explainTerms(RelWriter writer) {
    return writer.item("source", getId());
  }
}
