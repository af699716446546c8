package io.yardmaster.resultcache.keyed;

import com.google.common.collect.Lists;
import io.yardmaster.admission.RequestControl;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.operator.Accumulator;
import io.yardmaster.engine.operator.Aggregator;
import io.yardmaster.engine.operator.BlockingOperator;
import io.yardmaster.engine.operator.FilterOperator;
import io.yardmaster.engine.operator.MemoryPool;
import io.yardmaster.engine.operator.MemoryReservation;
import io.yardmaster.engine.operator.Operator;
import io.yardmaster.engine.operator.ProjectOperator;
import io.yardmaster.engine.operator.RowOrder;
import io.yardmaster.engine.operator.ValuesOperator;
import io.yardmaster.engine.plan.OperatorFactory;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.KeyTable;
import io.yardmaster.planner.expression.ExpressionGuards;
import io.yardmaster.planner.expression.InterruptibleFunctions;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.protocol.TypeKind;
import io.yardmaster.resultcache.run.SortedRun;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Computes the rows of a {@link KeyedPlan} for some keys. Not thread-safe. */
final class KeyedEvaluator implements AutoCloseable {
  /** Far more than the keys of one evaluation have, unless one of them is very frequent. */
  static final int MAX_INPUT_ROW_COUNT = 1 << 20;

  private final KeyedInputs inputs;
  private final MemoryPool memory;
  private final ReadLimit limit;
  private final List<MemoryReservation> reservations = new ArrayList<>();

  KeyedEvaluator(KeyedInputs inputs, MemoryPool memory) {
    this.inputs = inputs;
    this.memory = memory;
    limit = new ReadLimit(MAX_INPUT_ROW_COUNT, memory);
  }

  /** Returns the rows of the view's plan. Their memory is reserved until this is closed. */
  List<Batch> evaluateKeys(KeySet keys) {
    return inputs.isKnownEmpty() ? List.of() : evaluatePlan(inputs.view().plan(), keys);
  }

  @Override
  public void close() {
    limit.close();
    reservations.forEach(MemoryReservation::release);
  }

  private List<Batch> evaluatePlan(KeyedPlan plan, KeySet keys) {
    RequestControl.checkCurrent();
    return switch (plan) {
      case KeyedPlan.Source source ->
          readBatches(
              new ValuesOperator(
                  source.types(), inputs.readKeys(source.index(), keys, limit).iterator()));
      case KeyedPlan.Filter(KeyedPlan input, Expr predicate) ->
          readBatches(
              new FilterOperator(
                  openRows(input, keys),
                  InterruptibleFunctions.COMPILER.compileFilter(predicate, input.types())));
      case KeyedPlan.Project(KeyedPlan input, List<Expr> expressions) ->
          readBatches(
              new ProjectOperator(
                  openRows(input, keys),
                  ExpressionGuards.guardRepeatedStrings(expressions),
                  InterruptibleFunctions.COMPILER));
      case KeyedPlan.Join join -> joinRows(join, keys);
      case KeyedPlan.FirstRow firstRow -> selectFirstRows(firstRow, keys);
      case KeyedPlan.Aggregate aggregate -> aggregateRows(aggregate, keys);
    };
  }

  private List<Batch> joinRows(KeyedPlan.Join join, KeySet keys) {
    List<Batch> leftRows = evaluatePlan(join.left(), keys);
    if (leftRows.isEmpty()) {
      return leftRows;
    }
    KeySet rightKeys =
        join.dimensionColumn().isEmpty()
            ? keys
            : KeySet.ofKeys(
                Lists.transform(
                    leftRows, rows -> rows.getColumn(join.dimensionColumn().getAsInt())));
    return readBatches(
        OperatorFactory.createJoin(
            join.join(),
            new ValuesOperator(join.left().types(), leftRows.iterator()),
            openRows(join.right(), rightKeys),
            createReservation(),
            InterruptibleFunctions.COMPILER,
            RequestControl::checkCurrent));
  }

  private List<Batch> selectFirstRows(KeyedPlan.FirstRow plan, KeySet keys) {
    List<Batch> batches = evaluatePlan(plan.input(), keys);
    if (batches.isEmpty()) {
      return batches;
    }
    Batch rows = WeightedRows.concatenateBatches(batches, plan.types());
    KeyTable groups = new KeyTable(Types.select(plan.types(), plan.groupColumns()));
    int[] groupIds = groups.addKeys(rows.selectColumns(plan.groupColumns()));
    RowOrder order = new RowOrder(plan.order());
    RowOrder tieOrder = new RowOrder(SortedRun.listAscendingKeys(0, rows.getColumnCount()));
    Batch exactRows = WeightedRows.reinterpretFloats(rows);
    int[] firstRows = new int[groups.size()];
    Arrays.fill(firstRows, -1);
    for (int row = 0; row < groupIds.length; row++) {
      int firstRow = firstRows[groupIds[row]];
      int comparison = firstRow < 0 ? -1 : order.compareRows(rows, row, rows, firstRow);
      if (comparison < 0
          || (comparison == 0 && tieOrder.compareRows(exactRows, row, exactRows, firstRow) < 0)) {
        firstRows[groupIds[row]] = row;
      }
    }
    return List.of(rows.selectRows(firstRows, firstRows.length));
  }

  private List<Batch> aggregateRows(KeyedPlan.Aggregate plan, KeySet keys) {
    List<DataType> inputTypes = plan.input().types();
    List<Aggregator.AggregateCall> calls = new ArrayList<>();
    for (PlanNode.Aggregate.Call call : plan.aggregate().getCallsList()) {
      calls.add(
          new Aggregator.AggregateCall(
              Accumulator.create(
                  call.getFunction(), Types.select(inputTypes, call.getArgumentsList())),
              call.getArgumentsList(),
              call.getDistinct()));
    }
    return readBatches(
        new BlockingOperator(
            openRows(plan.input(), keys),
            new Aggregator(inputTypes, plan.aggregate().getGroupColumnsList(), calls),
            createReservation()));
  }

  private Operator openRows(KeyedPlan plan, KeySet keys) {
    return new ValuesOperator(plan.types(), evaluatePlan(plan, keys).iterator());
  }

  /** Reserves what a copy of the rows takes, since later steps concatenate them. */
  private List<Batch> readBatches(Operator operator) {
    MemoryReservation reservation = createReservation();
    List<Batch> batches = new ArrayList<>();
    long byteCount = 0;
    try (operator) {
      List<DataType> types = operator.getTypes();
      for (Batch batch = operator.readBatch(); batch != null; batch = operator.readBatch()) {
        RequestControl.checkCurrent();
        byteCount += (long) Long.BYTES * batch.getRowCount() * (types.size() + 1);
        for (int column = 0; column < types.size(); column++) {
          boolean isString = types.get(column).getKind() == TypeKind.STRING;
          byteCount += isString ? batch.getColumn(column).sumStringLengths() : 0;
        }
        reservation.resize(byteCount);
        batches.add(batch);
      }
    }
    return batches;
  }

  private MemoryReservation createReservation() {
    reservations.add(memory.createReservation());
    return reservations.getLast();
  }
}
