package io.yardmaster.engine.expression;

import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.expression.Expr.Call;
import io.yardmaster.engine.expression.Expr.ColumnReference;
import io.yardmaster.engine.expression.Expr.Constant;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.type.Values;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.Expression;
import io.yardmaster.protocol.ExpressionNode;
import java.util.List;

/** Converts between {@link Expr} and the protocol's flat form. */
public final class ExpressionCodec {
  private ExpressionCodec() {}

  public static Expression encode(Expr expression) {
    Expression.Builder output = Expression.newBuilder();
    appendNodes(expression, output);
    return output.build();
  }

  /**
   * Throws INVALID_ARGUMENT for an invalid structure, type or literal. {@link ExpressionCompiler}
   * checks columns and calls.
   */
  public static Expr decode(Expression expression) {
    FlatTreeReader<Expr> reader = new FlatTreeReader<>("expression", expression.getNodesCount());
    for (ExpressionNode node : expression.getNodesList()) {
      reader.addEntry(node.getArgumentsList(), arguments -> decodeNode(node, arguments));
    }
    return reader.getRoot();
  }

  private static void appendNodes(Expr expression, Expression.Builder output) {
    ExpressionNode.Builder node = ExpressionNode.newBuilder().setType(expression.type());
    switch (expression) {
      case ColumnReference column -> node.setColumn(column.index());
      case Constant constant ->
          node.setLiteral(Values.toLiteral(constant.value(), constant.type()));
      case Call call -> {
        node.setFunction(call.function());
        for (Expr argument : call.arguments()) {
          appendNodes(argument, output);
          node.addArguments(output.getNodesCount() - 1);
        }
      }
    }
    output.addNodes(node);
  }

  private static Expr decodeNode(ExpressionNode node, List<Expr> arguments) {
    DataType type = Types.validate(node.getType());
    if (!node.hasFunction() && !arguments.isEmpty()) {
      throw EngineException.invalidArgument(
          "An expression of kind=%s has arguments".formatted(node.getKindCase()));
    }
    return switch (node.getKindCase()) {
      case COLUMN -> new ColumnReference(node.getColumn(), type);
      case LITERAL -> new Constant(type, Values.fromLiteral(node.getLiteral(), type));
      case FUNCTION -> new Call(node.getFunction(), type, arguments);
      case KIND_NOT_SET -> throw EngineException.invalidArgument("An expression has no kind");
    };
  }
}
