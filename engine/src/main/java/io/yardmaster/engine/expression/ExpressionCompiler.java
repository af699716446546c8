package io.yardmaster.engine.expression;

import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.expression.Expr.Call;
import io.yardmaster.engine.expression.Expr.ColumnReference;
import io.yardmaster.engine.expression.Expr.Constant;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorBuilder;
import io.yardmaster.engine.vector.VectorTooLargeException;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.TypeKind;
import java.util.ArrayList;
import java.util.List;

/**
 * Type-checks an {@link Expr} against the types of its input and turns it into an {@link
 * Evaluator}, or throws INVALID_ARGUMENT. It generates no code, so compiling takes microseconds.
 * Thread-safe.
 */
public final class ExpressionCompiler {
  private final FunctionRegistry functions;

  public ExpressionCompiler(FunctionRegistry functions) {
    this.functions = functions;
  }

  /** Returns an evaluator for batches of any size. */
  public Evaluator compile(Expr expression, List<DataType> inputTypes) {
    Evaluator bounded = compileBounded(expression, inputTypes);
    return batch -> evaluateInParts(bounded, expression.type(), batch);
  }

  /**
   * Returns an evaluator that throws {@link VectorTooLargeException} instead of computing more than
   * a few MiB of strings at once, for a caller that can continue with fewer rows.
   */
  public Evaluator compileBounded(Expr expression, List<DataType> inputTypes) {
    return switch (expression) {
      case ColumnReference(int index, DataType type) -> {
        if (index < 0 || index >= inputTypes.size() || !inputTypes.get(index).equals(type)) {
          throw EngineException.invalidArgument(
              "No column=%d of type=%s in the input %.500s"
                  .formatted(index, Types.format(type), Types.format(inputTypes)));
        }
        yield batch -> batch.getColumn(index);
      }
      case Constant constant -> {
        Vector value = Vector.of(constant.type(), constant.value());
        yield batch -> value.repeat(0, batch.getRowCount());
      }
      case Call call -> {
        List<Evaluator> arguments = new ArrayList<>(call.arguments().size());
        for (Expr argument : call.arguments()) {
          arguments.add(compileBounded(argument, inputTypes));
        }
        yield functions.resolveCall(call).implementation().bind(call, arguments);
      }
    };
  }

  /** Like {@link #compile}, but also checks that {@code predicate} is a BOOLEAN. */
  public Evaluator compilePredicate(Expr predicate, List<DataType> inputTypes) {
    if (predicate.type().getKind() != TypeKind.BOOLEAN) {
      throw EngineException.invalidArgument(
          "A predicate has type=%s, expected BOOLEAN".formatted(Types.format(predicate.type())));
    }
    return compile(predicate, inputTypes);
  }

  public RowFilter compileFilter(Expr predicate, List<DataType> inputTypes) {
    List<Conjunct> conjuncts = new ArrayList<>();
    compileConjuncts(predicate, inputTypes, conjuncts);
    return new RowFilter(conjuncts);
  }

  /** Returns the value of an expression without column references. */
  public Constant evaluateConstant(Expr expression) {
    return new Constant(
        expression.type(), compile(expression, List.of()).evaluate(Batch.of(1)).getObject(0));
  }

  private void compileConjuncts(Expr predicate, List<DataType> inputTypes, List<Conjunct> output) {
    if (predicate instanceof Call call && functions.resolveCall(call).name().equals("and")) {
      for (Expr argument : call.arguments()) {
        compileConjuncts(argument, inputTypes, output);
      }
    } else {
      output.add(new Conjunct(predicate, compilePredicate(predicate, inputTypes)));
    }
  }

  private static Vector evaluateInParts(Evaluator bounded, DataType type, Batch batch) {
    try {
      return bounded.evaluate(batch);
    } catch (VectorTooLargeException e) {
      int rowCount = batch.getRowCount();
      if (rowCount <= 1) {
        throw e;
      }
      VectorBuilder result = new VectorBuilder(type, rowCount);
      result.appendAll(evaluateInParts(bounded, type, batch.slice(0, rowCount / 2)));
      result.appendAll(evaluateInParts(bounded, type, batch.slice(rowCount / 2, rowCount)));
      return result.build();
    }
  }
}
