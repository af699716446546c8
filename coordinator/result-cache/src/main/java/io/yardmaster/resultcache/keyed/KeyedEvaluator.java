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
import io.yardmaster.planner.expression.ExpressionGuards;
import io.yardmaster.planner.expression.InterruptibleFunctions;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.protocol.TypeKind;
import io.yardmaster.resultcache.run.KeyNumbering;
import io.yardmaster.resultcache.run.SortedRun;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Computes the rows of a {@link KeyedPlan} for some keys. A change needs them before and after it,
 * so a successor reuses what its predecessor has read and computed. Not thread-safe.
 */
final class KeyedEvaluator implements AutoCloseable {
  /** Far more than the keys of one evaluation have, unless one of them is very frequent. */
  static final int MAX_INPUT_ROW_COUNT = 1 << 20;

  private final KeyedInputs inputs;
  private final MemoryPool memory;
  private final ReadLimit limit;
  private final List<MemoryReservation> reservations = new ArrayList<>();

  private final IdentityHashMap<KeyedPlan, Result> resultsByPlan = new IdentityHashMap<>();
  private final @Nullable KeyedEvaluator predecessor;
  private final Map<Integer, HashRun> netRowsBySource;

  private record Result(KeySet keys, List<Batch> rows) {}

  KeyedEvaluator(KeyedInputs inputs, MemoryPool memory) {
    this(inputs, memory, null, Map.of());
  }

  private KeyedEvaluator(
      KeyedInputs inputs,
      MemoryPool memory,
      @Nullable KeyedEvaluator predecessor,
      Map<Integer, HashRun> netRowsBySource) {
    this.inputs = inputs;
    this.memory = memory;
    this.predecessor = predecessor;
    this.netRowsBySource = netRowsBySource;
    limit = new ReadLimit(MAX_INPUT_ROW_COUNT, memory);
  }

  /**
   * Returns an evaluator of {@code newInputs}, which must be closed before this one.
   *
   * @param netRows by the index of a source, its rows in {@code newInputs} minus those here. Any
   *     source may be missing.
   */
  KeyedEvaluator createSuccessor(KeyedInputs newInputs, Map<Integer, HashRun> netRows) {
    return new KeyedEvaluator(newInputs, memory, this, netRows);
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
    List<Batch> rows = tryReuseRows(plan, keys);
    if (rows == null) {
      rows = computeRows(plan, keys);
    }
    resultsByPlan.put(plan, new Result(keys, rows));
    return rows;
  }

  /** Returns null unless the rows of {@code plan} follow from those of the predecessor. */
  private @Nullable List<Batch> tryReuseRows(KeyedPlan plan, KeySet keys) {
    Result previous = predecessor == null ? null : predecessor.resultsByPlan.get(plan);
    if (predecessor == null || previous == null || !previous.keys().equals(keys)) {
      return null;
    }
    if (inputs.hasSameSources(predecessor.inputs, plan)) {
      return previous.rows();
    }
    if (!(plan instanceof KeyedPlan.Source source)) {
      return null;
    }
    HashRun netRows = netRowsBySource.get(source.index());
    if (netRows == null) {
      return null;
    }
    RowCollector rows = new RowCollector(netRows.getLayout(), limit);
    for (Batch batch : previous.rows()) {
      limit.addRows(batch.getRowCount());
      rows.addBatch(WeightedRows.appendWeights(batch, 1));
    }
    netRows.readKeys(keys, rows);
    return reserveRows(source, WeightedRows.expandRows(rows.sumRows(), 1));
  }

  private List<Batch> computeRows(KeyedPlan plan, KeySet keys) {
    return switch (plan) {
      case KeyedPlan.Source source ->
          reserveRows(source, inputs.readKeys(source.index(), keys, limit));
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
    KeyNumbering groups =
        KeyNumbering.create(
            Types.select(plan.types(), plan.groupColumns()),
            List.of(rows.selectColumns(plan.groupColumns())));
    int[] groupIds = groups.ids().getFirst();
    RowOrder order = new RowOrder(plan.order());
    RowOrder tieOrder = new RowOrder(SortedRun.listAscendingKeys(0, rows.getColumnCount()));
    Batch exactRows = WeightedRows.reinterpretFloats(rows);
    int[] firstRows = new int[groups.keys().getRowCount()];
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

  private List<Batch> reserveRows(KeyedPlan.Source source, Batch rows) {
    return rows.getRowCount() == 0
        ? List.of()
        : readBatches(new ValuesOperator(source.types(), List.of(rows).iterator()));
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
