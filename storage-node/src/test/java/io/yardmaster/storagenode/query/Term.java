package io.yardmaster.storagenode.query;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.Expr.Call;
import io.yardmaster.engine.expression.Expr.ColumnReference;
import io.yardmaster.engine.expression.Expr.Constant;
import io.yardmaster.engine.function.BuiltInFunctions;
import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.DataType;
import java.util.List;
import java.util.stream.Stream;

/** An expression whose columns are named. A {@link PlanTree} resolves it against its input. */
interface Term {
  Expr resolve(PlanTree input);

  static Term column(String name) {
    return input -> new ColumnReference(input.indexOf(name), input.getType(name));
  }

  static Term literal(DataType type, Object value) {
    return _ -> new Constant(type, value);
  }

  static Term literal(long value) {
    return literal(Types.BIGINT, value);
  }

  static Term literal(String value) {
    return literal(Types.STRING, value);
  }

  static Term call(String function, Term... arguments) {
    return input ->
        BuiltInFunctions.REGISTRY.createCall(
            function, Stream.of(arguments).map(argument -> argument.resolve(input)).toList());
  }

  static Term raiseError(DataType type, String message) {
    return input -> new Call("raise_error", type, List.of(literal(message).resolve(input)));
  }

  default Term castTo(DataType type) {
    return input -> resolve(input).castTo(type);
  }
}
