package io.yardmaster.engine.expression;

import io.yardmaster.engine.type.Values;
import io.yardmaster.protocol.DataType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An immutable, fully typed expression tree with structural equality. {@link ExpressionCodec}
 * converts it to and from the protocol's flat {@code Expression}.
 */
public sealed interface Expr {
  DataType type();

  /** The column of the input batch at {@code index}. */
  record ColumnReference(int index, DataType type) implements Expr {}

  /** A literal. {@code value} is null or one of the objects that {@link Values} describes. */
  record Constant(DataType type, @Nullable Object value) implements Expr {
    public Constant {
      value = value == null ? null : Values.normalize(value, type);
    }
  }

  /**
   * A function call. {@link FunctionRegistry#createCall} infers {@code type}; construct a call
   * directly to declare it, as for a cast.
   */
  record Call(String function, DataType type, List<Expr> arguments) implements Expr {
    public Call {
      arguments = List.copyOf(arguments);
    }
  }

  /** Returns this expression converted to {@code targetType}. */
  default Expr castTo(DataType targetType) {
    return type().equals(targetType) ? this : new Call("cast", targetType, List.of(this));
  }

  /** Returns this expression with every column reference replaced. */
  default Expr replaceColumns(Function<ColumnReference, Expr> replacement) {
    return switch (this) {
      case ColumnReference column -> replacement.apply(column);
      case Constant constant -> constant;
      case Call call -> {
        List<Expr> arguments = new ArrayList<>(call.arguments().size());
        for (Expr argument : call.arguments()) {
          arguments.add(argument.replaceColumns(replacement));
        }
        yield new Call(call.function(), call.type(), arguments);
      }
    };
  }

  /** Calls {@code visitor} for this expression and then for everything in its arguments. */
  default void forEachNode(Consumer<Expr> visitor) {
    visitor.accept(this);
    if (this instanceof Call call) {
      for (Expr argument : call.arguments()) {
        argument.forEachNode(visitor);
      }
    }
  }

  /** Returns the operands of nested top-level ANDs from left to right, or just this expression. */
  default List<Expr> getConjuncts() {
    if (!(this instanceof Call call && call.function().equals("and"))) {
      return List.of(this);
    }
    List<Expr> conjuncts = new ArrayList<>();
    for (Expr argument : call.arguments()) {
      conjuncts.addAll(argument.getConjuncts());
    }
    return Collections.unmodifiableList(conjuncts);
  }

  static List<DataType> getTypes(List<? extends Expr> expressions) {
    DataType[] types = new DataType[expressions.size()];
    Arrays.setAll(types, index -> expressions.get(index).type());
    return List.of(types);
  }
}
