package io.yardmaster.engine.expression;

import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.DataType;
import java.util.List;
import java.util.function.Function;

/** Which result types a call may declare, given arguments that match the function's signature. */
public sealed interface ResultRule {
  /** Exactly the type that {@code inference} gives. */
  record Exact(Function<List<Expr>, DataType> inference) implements ResultRule {}

  /** Any DECIMAL; {@code inference} gives the usual one. */
  record AnyDecimal(Function<List<Expr>, DataType> inference) implements ResultRule {}

  /** Any type. None can be inferred. */
  record Declared() implements ResultRule {}

  static ResultRule of(DataType type) {
    return new Exact(_ -> type);
  }

  static ResultRule ofArgument(int index) {
    return new Exact(arguments -> arguments.get(index).type());
  }

  default DataType inferType(List<Expr> arguments) {
    return switch (this) {
      case Exact rule -> rule.inference().apply(arguments);
      case AnyDecimal rule -> rule.inference().apply(arguments);
      case Declared _ -> throw EngineException.invalidArgument("The result type must be declared");
    };
  }

  default boolean accepts(DataType declaredType, List<Expr> arguments) {
    return switch (this) {
      case Exact _ -> declaredType.equals(inferType(arguments));
      case AnyDecimal _ -> Types.isDecimal(declaredType);
      case Declared _ -> true;
    };
  }
}
