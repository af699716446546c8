package io.yardmaster.query.plan;

import com.google.common.primitives.Longs;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.metadata.Catalog;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.planner.plan.AggregateCall;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.planner.plan.WindowCall;
import io.yardmaster.sql.DeepRecursion;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the work of a plan's expressions, which neither a node nor a coordinator can limit while
 * it runs. journal/fragment-limits.md has the model, and what it leaves out.
 *
 * @param memoryBytes the memory of one process for the batches in progress
 * @param stepsPerRow the most bytes that one operator may copy or compare for one row
 * @param nodeCount the calls, columns and constants of all expressions
 */
public record PlanCost(long memoryBytes, long stepsPerRow, long nodeCount) {
  /** The limit on a coordinator, and by default on a node. */
  public static final long MAX_MEMORY_BYTES = 128 << 20;

  /** About a second. A node notices a timeout or a cancellation only between batches. */
  private static final long MAX_STEPS_PER_ROW = 1 << 30;

  /** A plan is heavy above this fraction of either limit. */
  private static final int HEAVY_DIVISOR = 16;

  /**
   * The encoded and decoded copies that each execution makes of an expression's node, with garbage.
   */
  private static final long BYTES_PER_NODE = 512;

  /** A scan returns about 1 MiB at a time, so longer values come in batches of fewer rows. */
  private static final int STORED_STRING_BYTES = Types.MAX_STRING_BYTES / Batch.TARGET_ROW_COUNT;

  /** Throws {@code MEMORY_LIMIT} or {@code LIMIT_EXCEEDED} if the plan must not run. */
  public void checkLimits(long maxMemoryBytes) {
    if (memoryBytes > maxMemoryBytes) {
      throw new YardmasterException(
          ErrorCode.MEMORY_LIMIT,
          "The expressions may need %d bytes at once, which exceeds the limit of %d: compute fewer or shorter strings"
              .formatted(memoryBytes, maxMemoryBytes));
    }
    if (stepsPerRow > MAX_STEPS_PER_ROW) {
      throw new YardmasterException(
          ErrorCode.LIMIT_EXCEEDED,
          "The string functions may copy or compare %d bytes for one row, which exceeds the limit of %d: shorten their arguments, for example with left()"
              .formatted(stepsPerRow, MAX_STEPS_PER_ROW));
    }
  }

  /** Returns whether a few dozen concurrent executions could exhaust a node. */
  public boolean isHeavy() {
    return getWeightBytes() > MAX_MEMORY_BYTES / HEAVY_DIVISOR;
  }

  /** Returns how much of {@code expression_memory} an execution takes, which is 0 for most. */
  public long getPermitBytes() {
    long byteCount = Math.max(getWeightBytes(), BYTES_PER_NODE * nodeCount);
    return byteCount > MAX_MEMORY_BYTES / HEAVY_DIVISOR ? byteCount : 0;
  }

  /** Returns the larger of the plan's shares of the two limits, scaled to bytes. */
  private long getWeightBytes() {
    return Math.max(memoryBytes, stepsPerRow / (MAX_STEPS_PER_ROW / MAX_MEMORY_BYTES));
  }

  public static PlanCost estimate(LogicalPlan plan, Catalog catalog) {
    Subtree subtree = DeepRecursion.runPass(() -> new Subtree(plan, catalog, new HashMap<>()));
    return new PlanCost(subtree.memoryBytes, subtree.stepsPerRow, subtree.nodeCount);
  }

  /** Estimates an expression outside a plan, over {@code columnCount} columns like stored ones. */
  public static PlanCost estimate(Expr expression, int columnCount) {
    ExpressionCost cost = estimateExpressions(List.of(expression), columnCount);
    return new PlanCost(cost.getMemoryBytes(), cost.getStepsPerRow(), cost.getNodeCount());
  }

  /**
   * Returns the memory that a node keeps for one copy of a scan's conjuncts until its plan ends.
   */
  public static long estimateRetainedBytes(List<Expr> conjuncts, int columnCount) {
    ExpressionCost cost = estimateExpressions(conjuncts, columnCount);
    return BYTES_PER_NODE * cost.getNodeCount() + cost.getPatternBytes();
  }

  private static ExpressionCost estimateExpressions(List<Expr> expressions, int columnCount) {
    long[] lengths = new long[columnCount];
    Arrays.fill(lengths, STORED_STRING_BYTES);
    return DeepRecursion.runPass(() -> new ExpressionCost(expressions, lengths));
  }

  /** The cost of an operator and its inputs. */
  private static final class Subtree {
    long memoryBytes;
    long stepsPerRow;
    long nodeCount;

    /** By output column: a bound on the bytes of a string, or 0 for another type. */
    long[] lengths = {};

    /** {@code sharedLengths} has, by id, the shared relations that are already counted. */
    Subtree(LogicalPlan plan, Catalog catalog, Map<Integer, long[]> sharedLengths) {
      if (plan instanceof LogicalPlan.Shared shared && sharedLengths.containsKey(shared.id())) {
        lengths = sharedLengths.get(shared.id());
        return;
      }
      for (LogicalPlan input : plan.getInputs()) {
        addInput(new Subtree(input, catalog, sharedLengths), plan instanceof LogicalPlan.UnionAll);
      }
      switch (plan) {
        case LogicalPlan.Scan scan -> {
          lengths = boundStoredLengths(scan, catalog);
          addPredicate(scan.predicate());
        }
        case LogicalPlan.Values values ->
            lengths = measureLengths(values.rows(), values.types().size());
        case LogicalPlan.Filter filter -> addPredicate(filter.predicate());
        case LogicalPlan.Project project -> lengths = addExpressions(project.expressions());
        case LogicalPlan.Join join -> {
          addPredicate(join.residual());
          lengths = Arrays.copyOf(lengths, join.types().size());
        }
        // An element is a part of the argument that it replaces.
        case LogicalPlan.Explode _ -> lengths = Arrays.copyOf(lengths, plan.types().size());
        case LogicalPlan.Shared shared -> sharedLengths.put(shared.id(), lengths);
        case LogicalPlan.Sort _, LogicalPlan.UnionAll _ -> {}
        // The engine counts the memory of these two.
        case LogicalPlan.Aggregate aggregate ->
            lengths =
                Longs.concat(
                    aggregate.groupColumns().stream().mapToLong(index -> lengths[index]).toArray(),
                    aggregate.calls().stream().mapToLong(this::boundAggregateLength).toArray());
        case LogicalPlan.Window window ->
            lengths =
                Longs.concat(
                    lengths, window.calls().stream().mapToLong(this::boundWindowLength).toArray());
      }
    }

    /** GROUP_CONCAT has no bound, so it counts as at least a stored string. */
    private long boundAggregateLength(AggregateCall call) {
      return call.kind() == AggregateCall.Kind.GROUP_CONCAT
          ? Arrays.stream(lengths).reduce(STORED_STRING_BYTES, Math::max)
          : getMaxLength(call.arguments());
    }

    private long boundWindowLength(WindowCall call) {
      return switch (call) {
        case WindowCall.Aggregation aggregation -> boundAggregateLength(aggregation.call());
        case WindowCall.Analytic analytic -> getMaxLength(analytic.arguments());
      };
    }

    private long getMaxLength(List<Integer> columns) {
      return columns.stream().mapToLong(index -> lengths[index]).max().orElse(0);
    }

    /** The branches of a union run one after the other. */
    private void addInput(Subtree input, boolean isUnionBranch) {
      stepsPerRow = Math.max(stepsPerRow, input.stepsPerRow);
      nodeCount += input.nodeCount;
      memoryBytes =
          isUnionBranch
              ? Math.max(memoryBytes, input.memoryBytes)
              : memoryBytes + input.memoryBytes;
      if (isUnionBranch && lengths.length > 0) {
        Arrays.setAll(lengths, column -> Math.max(lengths[column], input.lengths[column]));
      } else {
        lengths = Longs.concat(lengths, input.lengths);
      }
    }

    private void addPredicate(@Nullable Expr predicate) {
      if (predicate != null) {
        var _ = addExpressions(List.of(predicate));
      }
    }

    /** Returns the string lengths of the results. */
    private long[] addExpressions(List<Expr> expressions) {
      ExpressionCost cost = new ExpressionCost(expressions, lengths);
      memoryBytes += cost.getMemoryBytes();
      stepsPerRow = Math.max(stepsPerRow, cost.getStepsPerRow());
      nodeCount += cost.getNodeCount();
      return cost.getOutputLengths();
    }

    private static long[] boundStoredLengths(LogicalPlan.Scan scan, Catalog catalog) {
      Int2IntMap lengthsById = new Int2IntOpenHashMap();
      for (ColumnDefinition column :
          catalog.getTable(scan.tableId()).definition().getColumnsList()) {
        if (column.getMaxLength() > 0 && column.getMaxLength() < STORED_STRING_BYTES) {
          lengthsById.put(column.getColumn().getColumnId(), column.getMaxLength());
        }
      }
      long[] lengths = new long[scan.columns().size()];
      Arrays.setAll(
          lengths,
          index ->
              lengthsById.getOrDefault(
                  scan.columns().get(index).getColumnId(), STORED_STRING_BYTES));
      return lengths;
    }

    /** Rows that are computed on demand, such as those of a listing, count as stored ones. */
    private static long[] measureLengths(Iterable<List<Expr.Constant>> rows, int columnCount) {
      long[] lengths = new long[columnCount];
      if (rows instanceof Collection) {
        for (List<Expr.Constant> row : rows) {
          Arrays.setAll(
              lengths,
              column -> Math.max(lengths[column], StringLengths.measureConstant(row.get(column))));
        }
      } else {
        Arrays.fill(lengths, STORED_STRING_BYTES);
      }
      return lengths;
    }
  }
}
