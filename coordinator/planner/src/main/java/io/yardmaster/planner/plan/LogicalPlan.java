package io.yardmaster.planner.plan;

import com.google.common.base.Equivalence;
import com.google.common.collect.Lists;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.PlanNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * An optimized operator tree without parameters, whose constants are folded. Operators mean the
 * same as their namesakes in plan.proto, and refer to the columns of their inputs by index.
 * Immutable.
 */
public sealed interface LogicalPlan {
  /** Returns the types of the output columns. */
  List<DataType> types();

  double estimatedRowCount();

  /** Returns the inputs from left to right. */
  default List<LogicalPlan> getInputs() {
    return switch (this) {
      case Scan _, Values _ -> List.of();
      case Filter filter -> List.of(filter.input());
      case Project project -> List.of(project.input());
      case Aggregate aggregate -> List.of(aggregate.input());
      case Sort sort -> List.of(sort.input());
      case Window window -> List.of(window.input());
      case Explode explode -> List.of(explode.input());
      case Shared shared -> List.of(shared.input());
      case Join join -> List.of(join.left(), join.right());
      case UnionAll union -> union.inputs();
    };
  }

  /**
   * Returns this operator over other {@code inputs} of the same types, or itself if they are the
   * same objects. Its estimate falls in proportion to the input whose estimate falls most.
   */
  default LogicalPlan withInputs(List<LogicalPlan> inputs) {
    List<LogicalPlan> oldInputs = getInputs();
    if (Equivalence.identity().<LogicalPlan>pairwise().equivalent(oldInputs, inputs)) {
      return this;
    }
    double ratio = 1;
    for (int index = 0; index < inputs.size(); index++) {
      double oldRowCount = Math.max(1, oldInputs.get(index).estimatedRowCount());
      ratio = Math.min(ratio, Math.max(1, inputs.get(index).estimatedRowCount()) / oldRowCount);
    }
    double rowCount = estimatedRowCount() * ratio;
    LogicalPlan input = inputs.getFirst();
    return switch (this) {
      case Scan _, Values _ -> throw new IllegalArgumentException("A leaf has no inputs");
      case Filter filter -> new Filter(input, filter.predicate(), rowCount);
      case Project project -> new Project(input, project.expressions());
      case Aggregate aggregate ->
          new Aggregate(input, aggregate.groupColumns(), aggregate.calls(), rowCount);
      case Sort sort -> new Sort(input, sort.keys(), sort.offset(), sort.limit());
      case Window window ->
          new Window(input, window.partitionColumns(), window.orderKeys(), window.calls());
      case Explode explode -> new Explode(input, explode.generator(), explode.outer(), rowCount);
      case Shared shared -> new Shared(shared.id(), shared.cause(), input);
      case Join join ->
          new Join(join.kind(), input, inputs.getLast(), join.keys(), join.residual(), rowCount);
      case UnionAll _ -> new UnionAll(List.copyOf(inputs));
    };
  }

  /**
   * Reads a stored table.
   *
   * @param partitionNames the partitions to read, or empty for all
   * @param columns may be empty, to count rows
   * @param predicate refers to {@code columns}
   */
  record Scan(
      long tableId,
      List<String> partitionNames,
      List<Column> columns,
      @Nullable Expr predicate,
      double estimatedRowCount)
      implements LogicalPlan {
    @Override
    public List<DataType> types() {
      return List.copyOf(Lists.transform(columns, Column::getType));
    }
  }

  /**
   * Literal rows, or those of a virtual table, which are computed during each iteration and may not
   * fit the heap together. There may be no rows, and rows without columns.
   */
  record Values(List<DataType> types, Iterable<List<Expr.Constant>> rows, double estimatedRowCount)
      implements LogicalPlan {
    public Values(List<DataType> types, List<List<Expr.Constant>> rows) {
      this(types, rows, rows.size());
    }
  }

  /** The rows for which {@code predicate} is TRUE. */
  record Filter(LogicalPlan input, Expr predicate, double estimatedRowCount)
      implements LogicalPlan {
    @Override
    public List<DataType> types() {
      return input.types();
    }
  }

  /** One column for each expression. Keeps the order of the rows. */
  record Project(LogicalPlan input, List<Expr> expressions) implements LogicalPlan {
    @Override
    public List<DataType> types() {
      return Expr.getTypes(expressions);
    }

    @Override
    public double estimatedRowCount() {
      return input.estimatedRowCount();
    }
  }

  /** The group columns, then one column for each call. Without group columns, exactly one row. */
  record Aggregate(
      LogicalPlan input,
      List<Integer> groupColumns,
      List<AggregateCall> calls,
      double estimatedRowCount)
      implements LogicalPlan {
    @Override
    public List<DataType> types() {
      List<DataType> types = new ArrayList<>(groupColumns.size() + calls.size());
      if (input instanceof Project project) {
        groupColumns.forEach(column -> types.add(project.expressions().get(column).type()));
      } else {
        types.addAll(Types.select(input.types(), groupColumns));
      }
      calls.forEach(call -> types.add(call.type()));
      return Collections.unmodifiableList(types);
    }
  }

  /** A join. Where the kind allows it, the smaller input is on the right. */
  record Join(
      PlanNode.Join.Kind kind,
      LogicalPlan left,
      LogicalPlan right,
      List<PlanNode.Join.Key> keys,
      @Nullable Expr residual,
      double estimatedRowCount)
      implements LogicalPlan {
    @Override
    public List<DataType> types() {
      return switch (kind) {
        case SEMI, ANTI -> left.types();
        case MARK -> Types.concat(left.types(), List.of(Types.BOOLEAN));
        default -> Types.concat(left.types(), right.types());
      };
    }

    /**
     * Returns whether rows with different keys can be joined separately. In a mark join, a NULL key
     * on either side decides the marks of rows with any other key.
     */
    public boolean isPartitionable() {
      return !keys.isEmpty() && kind != PlanNode.Join.Kind.MARK;
    }
  }

  /** Without keys, a plain OFFSET and LIMIT. */
  record Sort(LogicalPlan input, List<PlanNode.Sort.Key> keys, long offset, OptionalLong limit)
      implements LogicalPlan {
    @Override
    public List<DataType> types() {
      return input.types();
    }

    @Override
    public double estimatedRowCount() {
      return Math.min(input.estimatedRowCount(), (double) limit.orElse(Long.MAX_VALUE));
    }
  }

  /**
   * The rows of {@code input}, computed once for all operators of the plan with this {@code id}.
   *
   * @param cause why two evaluations could differ
   */
  record Shared(int id, String cause, LogicalPlan input) implements LogicalPlan {
    @Override
    public List<DataType> types() {
      return input.types();
    }

    @Override
    public double estimatedRowCount() {
      return input.estimatedRowCount();
    }
  }

  /** The rows of all inputs, which have the same types. */
  record UnionAll(List<LogicalPlan> inputs) implements LogicalPlan {
    @Override
    public List<DataType> types() {
      return inputs.getFirst().types();
    }

    @Override
    public double estimatedRowCount() {
      return inputs.stream().mapToDouble(LogicalPlan::estimatedRowCount).sum();
    }
  }

  /**
   * One row for each element that {@code generator} makes of an input row. The element replaces the
   * generator's arguments, which are the last input columns.
   *
   * @param outer whether a row without elements is kept, with NULL
   */
  record Explode(LogicalPlan input, Generator generator, boolean outer, double estimatedRowCount)
      implements LogicalPlan {
    @Override
    public List<DataType> types() {
      List<DataType> inputTypes = input.types();
      return Types.concat(
          inputTypes.subList(0, inputTypes.size() - generator.getArgumentCount()),
          List.of(generator.getElementType()));
    }
  }

  /** The input columns, then one column for each call. Neither input nor output is ordered. */
  record Window(
      LogicalPlan input,
      List<Integer> partitionColumns,
      List<PlanNode.Sort.Key> orderKeys,
      List<WindowCall> calls)
      implements LogicalPlan {
    @Override
    public List<DataType> types() {
      return Types.concat(input.types(), calls.stream().map(WindowCall::type).toList());
    }

    @Override
    public double estimatedRowCount() {
      return input.estimatedRowCount();
    }
  }
}
