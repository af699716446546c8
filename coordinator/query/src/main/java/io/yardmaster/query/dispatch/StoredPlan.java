package io.yardmaster.query.dispatch;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.ExpressionCodec;
import io.yardmaster.engine.type.Types;
import io.yardmaster.metadata.StoredColumns;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.OperatorStatistics;
import io.yardmaster.protocol.Page;
import io.yardmaster.protocol.Plan;
import io.yardmaster.protocol.PlanNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/**
 * A plan as a node runs it: a scan of widened columns reads their {@link StoredColumns}, and an
 * added projection computes their values.
 *
 * @param addedIndexes the indexes of those projections in {@code plan}
 */
record StoredPlan(Plan plan, BitSet addedIndexes) {
  static StoredPlan expandScans(Plan original) {
    BitSet addedIndexes = new BitSet(0);
    if (!Iterables.any(original.getNodesList(), StoredPlan::readsWidenedColumn)) {
      return new StoredPlan(original, addedIndexes);
    }
    Plan.Builder plan = original.toBuilder().clearNodes();
    List<Integer> newIndexes = new ArrayList<>();
    for (PlanNode node : original.getNodesList()) {
      if (readsWidenedColumn(node)) {
        appendScan(node.getScan(), plan);
        addedIndexes.set(plan.getNodesCount() - 1);
      } else {
        plan.addNodes(
            node.toBuilder()
                .clearInputs()
                .addAllInputs(Lists.transform(node.getInputsList(), newIndexes::get)));
      }
      newIndexes.add(plan.getNodesCount() - 1);
    }
    return new StoredPlan(plan.build(), addedIndexes);
  }

  /** Returns {@code page} with one entry of statistics for each node of the original plan. */
  Page mergeStatistics(Page page) {
    if (addedIndexes.isEmpty() || page.getStatisticsCount() == 0) {
      return page;
    }
    Page.Builder merged = page.toBuilder().clearStatistics();
    for (int index = 0; index < page.getStatisticsCount(); index++) {
      OperatorStatistics statistics = page.getStatistics(index);
      if (addedIndexes.get(index)) {
        OperatorStatistics.Builder scan =
            merged.getStatisticsBuilder(merged.getStatisticsCount() - 1);
        scan.setElapsedNanos(scan.getElapsedNanos() + statistics.getElapsedNanos());
      } else {
        merged.addStatistics(statistics);
      }
    }
    return merged.build();
  }

  private static boolean readsWidenedColumn(PlanNode node) {
    return node.hasScan()
        && Iterables.any(node.getScan().getColumnsList(), StoredColumns::isWidened);
  }

  /**
   * The predicate stays in the scan, so its conjuncts keep their order and its keys their seeks.
   */
  private static void appendScan(PlanNode.Scan original, Plan.Builder plan) {
    // A scan for several cache entries can have two generations of one column.
    List<Column> stored =
        original.getColumnsList().stream()
            .flatMap(column -> StoredColumns.listStoredColumns(column).stream())
            .distinct()
            .toList();
    List<Expr> outputs = new ArrayList<>();
    original.getColumnsList().forEach(column -> outputs.add(computeValue(column, stored)));
    int idCount =
        (original.getIncludePartitionId() ? 1 : 0) + (original.getIncludeTabletId() ? 1 : 0);
    for (int offset = 0; offset < idCount; offset++) {
      outputs.add(new Expr.ColumnReference(stored.size() + offset, Types.BIGINT));
    }
    PlanNode.Scan.Builder scan = original.toBuilder().clearColumns().addAllColumns(stored);
    if (original.hasPredicate()) {
      scan.setPredicate(
          ExpressionCodec.encode(
              replaceColumns(ExpressionCodec.decode(original.getPredicate()), outputs)));
    }
    plan.addNodes(PlanNode.newBuilder().setScan(scan));
    plan.addNodes(
        PlanNode.newBuilder()
            .addInputs(plan.getNodesCount() - 1)
            .setProject(
                PlanNode.Project.newBuilder()
                    .addAllExpressions(Lists.transform(outputs, ExpressionCodec::encode))));
  }

  /** A value passes through every later type, as if each widening had rewritten it. */
  private static Expr computeValue(Column column, List<Column> stored) {
    List<Column> generations = StoredColumns.listGenerations(column);
    Optional<Column> marker = StoredColumns.findMarker(column);
    Expr value = referenceColumn(generations.getFirst(), stored);
    for (int generation = 1; generation < generations.size(); generation++) {
      Expr written = referenceColumn(generations.get(generation), stored);
      DataType type = written.type();
      Expr earlier = value.type().equals(type) ? value : createCall("cast", type, value);
      if (marker.isPresent()) {
        // A node copies no values if all rows of a batch take the last branch, as recent rows do.
        Expr isEarlier =
            createCall(
                "less",
                Types.BOOLEAN,
                referenceColumn(marker.get(), stored),
                new Expr.Constant(Types.TINYINT, (long) generation));
        value = createCall("if", type, isEarlier, earlier, written);
      } else {
        value =
            createCall(
                "coalesce", type, createCall("add", type, earlier, written), earlier, written);
      }
    }
    return value;
  }

  private static Expr referenceColumn(Column column, List<Column> stored) {
    return new Expr.ColumnReference(stored.indexOf(column), column.getType());
  }

  private static Expr createCall(String function, DataType type, Expr... arguments) {
    return new Expr.Call(function, type, List.of(arguments));
  }

  private static Expr replaceColumns(Expr expression, List<Expr> values) {
    return switch (expression) {
      case Expr.ColumnReference column -> values.get(column.index());
      case Expr.Constant constant -> constant;
      case Expr.Call call ->
          new Expr.Call(
              call.function(),
              call.type(),
              call.arguments().stream().map(argument -> replaceColumns(argument, values)).toList());
    };
  }
}
