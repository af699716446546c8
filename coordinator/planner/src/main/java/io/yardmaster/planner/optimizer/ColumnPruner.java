package io.yardmaster.planner.optimizer;

import io.yardmaster.planner.algebra.Algebra;
import io.yardmaster.planner.algebra.ExplodeNode;
import io.yardmaster.planner.algebra.SharedNode;
import io.yardmaster.planner.algebra.SourceNode;
import java.util.Set;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.SetOp;
import org.apache.calcite.rel.logical.LogicalAggregate;
import org.apache.calcite.rel.logical.LogicalFilter;
import org.apache.calcite.rel.logical.LogicalJoin;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rel.logical.LogicalSort;
import org.apache.calcite.rel.type.RelDataTypeField;
import org.apache.calcite.sql2rel.RelFieldTrimmer;
import org.apache.calcite.tools.RelBuilder;
import org.apache.calcite.util.ImmutableBitSet;
import org.apache.calcite.util.mapping.Mapping;
import org.apache.calcite.util.mapping.Mappings;

/**
 * Calcite's field trimmer, extended to narrow scans and to drop a column right after its last use,
 * so that it is not sent between nodes. Public because Calcite finds the overloads by reflection.
 */
public final class ColumnPruner extends RelFieldTrimmer {
  private final RelBuilder builder;

  ColumnPruner(RelBuilder builder) {
    super(null, builder);
    this.builder = builder;
  }

  public TrimResult trimFields(
      SourceNode source, ImmutableBitSet usedColumns, Set<RelDataTypeField> extraFields) {
    return result(
        source.selectColumns(usedColumns.asList()),
        createMapping(usedColumns, Algebra.getWidth(source)));
  }

  public TrimResult trimFields(
      SharedNode reference, ImmutableBitSet usedColumns, Set<RelDataTypeField> extraFields) {
    ImmutableBitSet columns = keepAtLeastOne(usedColumns);
    return result(
        reference.selectColumns(columns.asList()),
        createMapping(columns, Algebra.getWidth(reference)));
  }

  public TrimResult trimFields(
      ExplodeNode explode, ImmutableBitSet usedColumns, Set<RelDataTypeField> extraFields) {
    int elementIndex = explode.getElementIndex();
    ImmutableBitSet inputColumns =
        usedColumns.union(
            ImmutableBitSet.range(elementIndex, Algebra.getWidth(explode.getInput())));
    TrimResult input = trimChild(explode, explode.getInput(), inputColumns, extraFields);
    return result(
        explode.withInput(selectColumns(input, inputColumns)),
        createMapping(usedColumns.set(elementIndex), elementIndex + 1));
  }

  // Calcite throws and catches an exception for each class and interface that has no overload.
  public TrimResult trimFields(
      LogicalProject project, ImmutableBitSet usedColumns, Set<RelDataTypeField> extraFields) {
    return super.trimFields(project, usedColumns, extraFields);
  }

  public TrimResult trimFields(
      LogicalSort sort, ImmutableBitSet usedColumns, Set<RelDataTypeField> extraFields) {
    return super.trimFields(sort, usedColumns, extraFields);
  }

  public TrimResult trimFields(
      LogicalFilter filter, ImmutableBitSet usedColumns, Set<RelDataTypeField> extraFields) {
    return dropUnusedColumns(super.trimFields(filter, usedColumns, extraFields), usedColumns);
  }

  public TrimResult trimFields(
      LogicalJoin join, ImmutableBitSet usedColumns, Set<RelDataTypeField> extraFields) {
    return dropUnusedColumns(super.trimFields(join, usedColumns, extraFields), usedColumns);
  }

  @Override
  public TrimResult trimFields(
      SetOp union, ImmutableBitSet usedColumns, Set<RelDataTypeField> extraFields) {
    return super.trimFields(union, keepAtLeastOne(usedColumns), extraFields);
  }

  public TrimResult trimFields(
      LogicalAggregate aggregate, ImmutableBitSet usedColumns, Set<RelDataTypeField> extraFields) {
    return super.trimFields(aggregate, keepAtLeastOne(usedColumns), extraFields);
  }

  /**
   * Without a used column, Calcite fails on a union and adds a COUNT of its own to an aggregate.
   */
  private static ImmutableBitSet keepAtLeastOne(ImmutableBitSet usedColumns) {
    return usedColumns.isEmpty() ? ImmutableBitSet.of(0) : usedColumns;
  }

  private TrimResult dropUnusedColumns(TrimResult trimmed, ImmutableBitSet usedColumns) {
    Mapping mapping = trimmed.right;
    if (usedColumns.isEmpty() || usedColumns.cardinality() == mapping.getTargetCount()) {
      return trimmed;
    }
    return result(
        selectColumns(trimmed, usedColumns), createMapping(usedColumns, mapping.getSourceCount()));
  }

  /** {@code columns} are indexes from before the trimming. */
  private RelNode selectColumns(TrimResult trimmed, ImmutableBitSet columns) {
    builder.push(trimmed.left);
    return builder
        .project(builder.fields(Mappings.apply2(trimmed.right, columns.asList())))
        .build();
  }
}
