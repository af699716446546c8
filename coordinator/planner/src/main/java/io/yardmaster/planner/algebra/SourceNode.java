package io.yardmaster.planner.algebra;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.graph.Traverser;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.DataType;
import java.util.List;
import java.util.function.Supplier;
import org.apache.calcite.plan.Convention;
import org.apache.calcite.plan.RelOptCluster;
import org.apache.calcite.rel.AbstractRelNode;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.RelWriter;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;

/** A leaf of the algebra: a scan without a predicate, or literal rows. */
public final class SourceNode extends AbstractRelNode {
  private final Reader reader;
  private final Supplier<LogicalPlan> source;
  private final List<DataType> types;

  /** Creates the plan of a leaf once its filter is known, so that fewer rows need computing. */
  public interface Reader {
    /** Returns a Scan without a predicate, or Values that may lack rows which fail a conjunct. */
    LogicalPlan readSource(List<Expr> conjuncts);
  }

  /** Unlike other readers, it computes nothing. */
  public record ScanReader(LogicalPlan.Scan scan) implements Reader {
    @Override
    public LogicalPlan readSource(List<Expr> conjuncts) {
      return scan;
    }
  }

  /** {@code types} are the SQL types of the columns, which erase to those of the plan. */
  SourceNode(RelOptCluster cluster, Reader reader, List<DataType> types) {
    super(cluster, cluster.traitSetOf(Convention.NONE));
    this.reader = reader;
    this.source = Suppliers.memoize(() -> reader.readSource(List.of()));
    this.types = types;
  }

  /** Returns the estimated size of the largest stored table that {@code node} reads, or 0. */
  public static double findMaxTableRowCount(RelNode node) {
    double maxRowCount = 0;
    for (RelNode descendant : Traverser.forGraph(RelNode::getInputs).breadthFirst(node)) {
      if (descendant instanceof SourceNode leaf && leaf.reader instanceof ScanReader scanReader) {
        maxRowCount = Math.max(maxRowCount, scanReader.scan().estimatedRowCount());
      }
    }
    return maxRowCount;
  }

  public LogicalPlan getSource() {
    return source.get();
  }

  /** Returns a leaf that may lack the rows for which {@code predicate} is not TRUE. */
  public SourceNode restrictRows(Expr predicate) {
    return new SourceNode(getCluster(), _ -> reader.readSource(predicate.getConjuncts()), types);
  }

  /** Returns a leaf with only the columns at {@code indexes}. */
  public SourceNode selectColumns(List<Integer> indexes) {
    return new SourceNode(
        getCluster(), _ -> selectColumns(getSource(), indexes), selectElements(types, indexes));
  }

  private static LogicalPlan selectColumns(LogicalPlan source, List<Integer> indexes) {
    if (source instanceof LogicalPlan.Scan scan) {
      return new LogicalPlan.Scan(
          scan.tableId(),
          scan.partitionNames(),
          selectElements(scan.columns(), indexes),
          null,
          scan.estimatedRowCount());
    }
    LogicalPlan.Values values = (LogicalPlan.Values) source;
    Iterable<List<Expr.Constant>> rows =
        Iterables.transform(values.rows(), row -> selectElements(row, indexes));
    // Literal rows stay a list, so that equal plans compare as equal.
    return new LogicalPlan.Values(
        selectElements(values.types(), indexes),
        values.rows() instanceof List ? ImmutableList.copyOf(rows) : rows,
        values.estimatedRowCount());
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
