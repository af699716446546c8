package io.yardmaster.query.plan;

import io.yardmaster.admission.RequestControl;
import io.yardmaster.engine.expression.Evaluator;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.planner.expression.RegexpSize;
import java.util.List;

/**
 * What the engine needs to evaluate the expressions of one operator. It limits one function's
 * result and one call's arguments, but not nested calls, and charges none of them to a query.
 */
final class ExpressionCost {
  private static final int SLOT_BYTES = Long.BYTES;

  /** Beyond this many bytes of strings in one result, the engine continues with fewer rows. */
  private static final int MAX_VECTOR_BYTES = 4 * Types.MAX_STRING_BYTES;

  private static final int LIKE_BYTES_PER_CHARACTER = 1 + Integer.BYTES;
  private static final int REGEXP_BYTES_PER_STATE = 128;

  /** Two bounds on the same memory: one for each row, and one from the engine's own limits. */
  private record Memory(long bytesPerRow, long maxBytes) {
    static final Memory NONE = new Memory(0, 0);
    static final Memory SLOTS = ofVector(0);

    static Memory ofVector(long stringLength) {
      return new Memory(
          SLOT_BYTES + stringLength,
          SLOT_BYTES * Batch.TARGET_ROW_COUNT
              + Math.min(MAX_VECTOR_BYTES, stringLength * Batch.TARGET_ROW_COUNT));
    }

    Memory plus(Memory other) {
      return new Memory(bytesPerRow + other.bytesPerRow, maxBytes + other.maxBytes);
    }

    /** Adds memory that belongs to other rows of the batch. */
    Memory plusDisjoint(Memory other) {
      return new Memory(Math.max(bytesPerRow, other.bytesPerRow), maxBytes + other.maxBytes);
    }

    Memory max(Memory other) {
      return new Memory(
          Math.max(bytesPerRow, other.bytesPerRow), Math.max(maxBytes, other.maxBytes));
    }

    Memory limitTo(long byteCount) {
      return new Memory(bytesPerRow, Math.min(maxBytes, byteCount));
    }

    long toBytes() {
      return Math.min(maxBytes, bytesPerRow * Batch.TARGET_ROW_COUNT);
    }
  }

  /** {@code peak} is the most memory at any time of the evaluation, including {@code result}. */
  private record Evaluation(long stringLength, Memory result, Memory peak) {}

  private final long[] inputLengths;
  private final long[] outputLengths;
  private final long batchBytes;
  private long patternBytes;
  private long stepsPerRow;
  private int nodeCount;

  /** {@code inputLengths} bounds the bytes of a value in each string column of the input. */
  ExpressionCost(List<Expr> expressions, long[] inputLengths) {
    this.inputLengths = inputLengths;
    outputLengths = new long[expressions.size()];
    batchBytes = estimateArguments(/* function= */ "", expressions, outputLengths).toBytes();
  }

  long[] getOutputLengths() {
    return outputLengths;
  }

  int getNodeCount() {
    return nodeCount;
  }

  long getMemoryBytes() {
    return batchBytes + patternBytes;
  }

  long getPatternBytes() {
    return patternBytes;
  }

  /** Returns the bytes that string functions may copy or compare for one row. */
  long getStepsPerRow() {
    return stepsPerRow;
  }

  private Evaluation estimateExpression(Expr expression) {
    return switch (expression) {
      case Expr.ColumnReference(int index, var type) ->
          new Evaluation(
              Types.isString(type) ? inputLengths[index] : 0, Memory.SLOTS, Memory.SLOTS);
      case Expr.Constant constant ->
          new Evaluation(StringLengths.measureConstant(constant), Memory.SLOTS, Memory.SLOTS);
      case Expr.Call call -> {
        long[] lengths = new long[call.arguments().size()];
        Memory arguments = estimateArguments(call.function(), call.arguments(), lengths);
        long length = StringLengths.boundResult(call, lengths);
        stepsPerRow += length;
        addSearchCost(call, lengths);
        Memory result = Memory.ofVector(length);
        yield new Evaluation(length, result, arguments.max(result));
      }
    };
  }

  /** Returns the peak memory, and stores each argument's string length in {@code lengths}. */
  private Memory estimateArguments(String function, List<Expr> arguments, long[] lengths) {
    Memory retained = Memory.NONE;
    Memory peak = Memory.NONE;
    boolean isList = function.equals("in");
    for (int index = 0; index < lengths.length; index++) {
      RequestControl.checkCurrentInLoop(nodeCount++);
      // Only the first of a list's consecutive constants can raise the peak.
      if (isList
          && index > 1
          && arguments.get(index - 1) instanceof Expr.Constant
          && arguments.get(index) instanceof Expr.Constant constant) {
        lengths[index] = StringLengths.measureConstant(constant);
        continue;
      }
      Evaluation argument = estimateExpression(arguments.get(index));
      lengths[index] = argument.stringLength();
      switch (function) {
        case "case", "if", "coalesce", "ifnull" -> {
          // Each branch is copied into one vector, and the next one gets the remaining rows.
          peak = peak.max(retained.plusDisjoint(argument.peak()).plus(Memory.SLOTS));
          retained = retained.max(Memory.ofVector(argument.stringLength()));
        }
        case "and", "or", "in" -> {
          peak = peak.max(retained.plus(argument.peak()));
          retained = retained.max(argument.result());
        }
        default -> {
          peak = peak.max(retained.plus(argument.peak()));
          retained = retained.plus(argument.result()).limitTo(Evaluator.MAX_RESULT_BYTES);
        }
      }
    }
    return peak;
  }

  /** A search may compare its whole pattern at each position, and a call keeps its last pattern. */
  private void addSearchCost(Expr.Call call, long[] lengths) {
    switch (call.function()) {
      case "locate", "replace", "split_part", "substring_index", "json_contains" ->
          stepsPerRow += lengths[0] * lengths[1];
      case "like" -> {
        stepsPerRow += lengths[0] * lengths[1];
        patternBytes += LIKE_BYTES_PER_CHARACTER * lengths[1];
      }
      case "regexp_like", "regexp_extract", "regexp_replace" -> {
        long stateCount =
            call.arguments().get(1) instanceof Expr.Constant(var _, String regexp)
                ? RegexpSize.boundStateCount(regexp)
                : RegexpSize.MAX_STATE_COUNT;
        stepsPerRow += lengths[0] * stateCount;
        patternBytes += REGEXP_BYTES_PER_STATE * stateCount;
      }
      default -> {}
    }
  }
}
