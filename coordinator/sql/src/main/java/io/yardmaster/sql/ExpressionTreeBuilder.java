package io.yardmaster.sql;

import static io.yardmaster.sql.Syntax.decodeIdentifier;
import static io.yardmaster.sql.Syntax.decodeKeyword;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.sql.grammar.SqlBaseVisitor;
import io.yardmaster.sql.grammar.SqlParser;
import io.yardmaster.sql.tree.SortItem;
import io.yardmaster.sql.tree.SqlExpression;
import io.yardmaster.sql.tree.SqlExpression.AnyComparison;
import io.yardmaster.sql.tree.SqlExpression.Call;
import io.yardmaster.sql.tree.SqlExpression.Cast;
import io.yardmaster.sql.tree.SqlExpression.Constant;
import io.yardmaster.sql.tree.SqlExpression.Variable;
import io.yardmaster.sql.tree.SqlExpression.VariableScope;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Converts the parse tree of an expression, and reduces special syntax to calls. */
final class ExpressionTreeBuilder extends SqlBaseVisitor<SqlExpression> {
  private final SqlText text;
  private final SyntaxTreeBuilder queries;

  ExpressionTreeBuilder(SqlText text, SyntaxTreeBuilder queries) {
    this.text = text;
    this.queries = queries;
  }

  @Override
  public SqlExpression visitExpression(SqlParser.ExpressionContext context) {
    return buildList("or", context.exclusiveDisjunction());
  }

  @Override
  public SqlExpression visitExclusiveDisjunction(SqlParser.ExclusiveDisjunctionContext context) {
    List<SqlParser.ConjunctionContext> operands = context.conjunction();
    return queries.buildNested(operands.size() - 1, () -> buildList("xor", operands));
  }

  @Override
  public SqlExpression visitConjunction(SqlParser.ConjunctionContext context) {
    return buildList("and", context.negation());
  }

  private SqlExpression buildList(String operator, List<? extends ParserRuleContext> operands) {
    return operands.size() == 1 ? visit(operands.getFirst()) : buildCall(operator, operands);
  }

  private SqlExpression buildCall(String name, List<? extends ParserRuleContext> arguments) {
    return queries.buildNested(1, () -> new Call(name, visitAll(arguments)));
  }

  private List<SqlExpression> visitAll(List<? extends ParserRuleContext> contexts) {
    List<SqlExpression> results = new ArrayList<>();
    for (ParserRuleContext context : contexts) {
      results.add(visit(context));
    }
    return results;
  }

  @Override
  public SqlExpression visitNegation(SqlParser.NegationContext context) {
    return context.predicate() == null
        ? buildCall("not", List.of(context.negation()))
        : visit(context.predicate());
  }

  @Override
  public SqlExpression visitPredicate(SqlParser.PredicateContext context) {
    List<SqlParser.PredicateSuffixContext> suffixes = context.predicateSuffix();
    return queries.buildNested(
        suffixes.size(),
        () -> {
          SqlExpression result = visit(context.operand());
          for (SqlParser.PredicateSuffixContext suffix : suffixes) {
            result = applySuffix(result, suffix);
          }
          return result;
        });
  }

  private SqlExpression applySuffix(SqlExpression left, SqlParser.PredicateSuffixContext context) {
    return switch (context) {
      case SqlParser.ComparisonContext suffix ->
          new Call(decodeComparison(suffix.comparisonOperator()), left, visit(suffix.operand()));
      case SqlParser.QuantifiedComparisonContext suffix -> buildQuantifiedComparison(left, suffix);
      case SqlParser.TruthTestContext suffix -> {
        String truthValue = decodeKeyword(suffix.truthValue).replace("unknown", "null");
        yield negateIf(suffix.not, new Call("is " + truthValue, left));
      }
      case SqlParser.BetweenContext suffix ->
          negateIf(suffix.not, new Call("between", left, visit(suffix.lower), visit(suffix.upper)));
      case SqlParser.InSubqueryContext suffix ->
          negateIf(suffix.not, new AnyComparison(left, "=", queries.buildQuery(suffix.query())));
      case SqlParser.InListContext suffix ->
          negateIf(suffix.not, buildInfixCall("in", left, suffix.expressionList().expression()));
      case SqlParser.LikeContext suffix ->
          negateIf(suffix.not, buildInfixCall("like", left, suffix.operand()));
      case SqlParser.RegexpContext suffix ->
          negateIf(suffix.not, new Call("regexp", left, visit(suffix.operand())));
      default -> throw new AssertionError(context.getClass());
    };
  }

  private SqlExpression buildInfixCall(
      String name, SqlExpression left, List<? extends ParserRuleContext> others) {
    List<SqlExpression> arguments = visitAll(others);
    arguments.addFirst(left);
    return new Call(name, arguments);
  }

  private SqlExpression buildQuantifiedComparison(
      SqlExpression left, SqlParser.QuantifiedComparisonContext context) {
    String operator = decodeComparison(context.comparisonOperator());
    if (!decodeKeyword(context.quantifier).equals("all")) {
      return new AnyComparison(left, operator, queries.buildQuery(context.query()));
    }
    String opposite =
        switch (operator) {
          case "=" -> "<>";
          case "<>" -> "=";
          case "<" -> ">=";
          case "<=" -> ">";
          case ">" -> "<=";
          case ">=" -> "<";
          default -> throw Syntax.createUnsupportedError(operator + " ALL");
        };
    return new Call("not", new AnyComparison(left, opposite, queries.buildQuery(context.query())));
  }

  private static String decodeComparison(SqlParser.ComparisonOperatorContext context) {
    return context.getText().replace("!=", "<>");
  }

  private static SqlExpression negateIf(@Nullable Token not, SqlExpression operand) {
    return not == null ? operand : new Call("not", operand);
  }

  @Override
  public SqlExpression visitPrimaryOperand(SqlParser.PrimaryOperandContext context) {
    if (context.collation != null) {
      String collation = decodeLowerCase(context.collation);
      if (!collation.endsWith("_bin") && !collation.equals("binary")) {
        throw Syntax.createUnsupportedError("Strings compare by byte, so COLLATE " + collation);
      }
    }
    return visit(context.primary());
  }

  @Override
  public SqlExpression visitUnaryOperation(SqlParser.UnaryOperationContext context) {
    SqlExpression operand = queries.buildNested(1, () -> visit(context.operand()));
    return switch (decodeKeyword(context.operator)) {
      case "+" -> operand;
      case "-" -> new Call("negative", operand);
      case "!" -> new Call("not", operand);
      case "~" -> new Call("~", operand);
      default -> new Cast(operand, "binary", List.of());
    };
  }

  @Override
  public SqlExpression visitBinaryOperation(SqlParser.BinaryOperationContext context) {
    return buildCall(decodeKeyword(context.operator), List.of(context.left, context.right));
  }

  @Override
  public SqlExpression visitNumberOrParameter(SqlParser.NumberOrParameterContext context) {
    return decodeArgument(context.start);
  }

  @Override
  public SqlExpression visitStringConstant(SqlParser.StringConstantContext context) {
    if (context.STRING_PREFIX(0) == null) {
      return decodeArgument(context.stop);
    }
    String prefix =
        context.STRING_PREFIX().stream()
            .map(part -> Syntax.decodeString(part.getSymbol()))
            .collect(joining());
    return new Constant(prefix + Syntax.decodeString(context.stop));
  }

  @Override
  public SqlExpression visitHexConstant(SqlParser.HexConstantContext context) {
    String digits = context.stop.getText().substring("0x".length()).replace("'", "");
    return new SqlExpression.HexLiteral(digits.length() % 2 == 0 ? digits : "0" + digits);
  }

  @Override
  public SqlExpression visitKeywordConstant(SqlParser.KeywordConstantContext context) {
    String keyword = decodeKeyword(context.start);
    return new Constant(keyword.equals("null") ? null : keyword.equals("true"));
  }

  @Override
  public SqlExpression visitTemporalConstant(SqlParser.TemporalConstantContext context) {
    return new Call(decodeKeyword(context.type) + " literal", decodeArgument(context.stop));
  }

  private SqlExpression decodeArgument(Token token) {
    return requireNonNull(text.decodeArgument(token));
  }

  @Override
  public SqlExpression visitSystemVariable(SqlParser.SystemVariableContext context) {
    String name = decodeKeyword(context.start).substring("@@".length());
    int nameStart = name.indexOf('.') + 1;
    VariableScope scope =
        switch (name.substring(0, nameStart)) {
          case "global." -> VariableScope.GLOBAL;
          case "", "session.", "local." -> VariableScope.SESSION;
          default -> throw Syntax.createSyntaxError(context.start, "expected GLOBAL or SESSION");
        };
    return new Variable(scope, name.substring(nameStart));
  }

  @Override
  public SqlExpression visitUserVariable(SqlParser.UserVariableContext context) {
    return new Variable(VariableScope.USER, decodeLowerCase(context.identifier()));
  }

  @Override
  public SqlExpression visitScalarSubquery(SqlParser.ScalarSubqueryContext context) {
    return new SqlExpression.ScalarSubquery(queries.buildQuery(context.query()));
  }

  @Override
  public SqlExpression visitExistsSubquery(SqlParser.ExistsSubqueryContext context) {
    return new SqlExpression.Exists(queries.buildQuery(context.query()));
  }

  @Override
  public SqlExpression visitParenthesized(SqlParser.ParenthesizedContext context) {
    List<SqlExpression> fields = visitAll(context.expressionList().expression());
    return fields.size() == 1 ? fields.getFirst() : new SqlExpression.Row(fields);
  }

  /** The arguments are the subject, if there is one, the WHEN and THEN pairs, and the ELSE. */
  @Override
  public SqlExpression visitCaseExpression(SqlParser.CaseExpressionContext context) {
    List<SqlExpression> arguments = new ArrayList<>();
    for (SqlParser.WhenClauseContext clause : context.whenClause()) {
      arguments.addAll(visitAll(clause.expression()));
    }
    arguments.add(context.otherwise == null ? new Constant(null) : visit(context.otherwise));
    if (context.subject == null) {
      return new Call("searched case", arguments);
    }
    arguments.addFirst(visit(context.subject));
    return new Call("simple case", arguments);
  }

  @Override
  public SqlExpression visitIntervalValue(SqlParser.IntervalValueContext context) {
    return new SqlExpression.Interval(
        queries.buildNested(1, () -> visit(context.operand())), decodeLowerCase(context.unit));
  }

  private static SqlExpression buildCast(SqlExpression operand, SqlParser.CastTypeContext type) {
    return new Cast(
        operand,
        decodeKeyword(type.start),
        type.INTEGER_LITERAL().stream().map(node -> Syntax.decodeInt(node.getSymbol())).toList());
  }

  @Override
  public SqlExpression visitConvert(SqlParser.ConvertContext context) {
    if (context.castType() != null) {
      return buildCast(visit(context.expression()), context.castType());
    }
    String charset = decodeLowerCase(context.identifier());
    if (!charset.startsWith("utf8")) {
      throw Syntax.createUnsupportedError("Character set " + charset);
    }
    return new Cast(visit(context.expression()), "char", List.of());
  }

  @Override
  public SqlExpression visitExtract(SqlParser.ExtractContext context) {
    return new Call(
        "extract", new Constant(decodeLowerCase(context.unit)), visit(context.expression()));
  }

  @Override
  public SqlExpression visitPosition(SqlParser.PositionContext context) {
    return buildCall("locate", context.operand());
  }

  @Override
  public SqlExpression visitTrim(SqlParser.TrimContext context) {
    String name =
        switch (decodeKeyword(context.side)) {
          case "leading" -> "ltrim";
          case "trailing" -> "rtrim";
          default -> "trim";
        };
    return buildCall(name, context.expression().reversed());
  }

  @Override
  public SqlExpression visitFunctionCall(SqlParser.FunctionCallContext context) {
    SqlParser.IdentifierContext identifier = context.functionName().identifier();
    String name = identifier == null ? decodeKeyword(context.start) : decodeLowerCase(identifier);
    SqlParser.FunctionArgumentsContext arguments = context.functionArguments();
    Call call = buildFunctionCall(name, arguments);
    SqlParser.NullTreatmentContext nulls =
        arguments == null || arguments.nullTreatment() == null
            ? context.nullTreatment()
            : arguments.nullTreatment();
    if (nulls != null && nulls.ignore != null) {
      if (!name.matches("(first|last)_value") || call.arguments().size() != 1) {
        throw Syntax.createUnsupportedError("IGNORE NULLS in " + name);
      }
      call =
          new Call(
              name,
              List.of(call.arguments().getFirst(), new SqlExpression.Constant(true)),
              call.distinct(),
              call.orderBy());
    }
    boolean hasWindow = context.window() != null || context.identifier() != null;
    if (arguments != null && arguments.castType() != null) {
      SqlExpression operand = call.arguments().getFirst();
      if (hasWindow || !call.equals(new Call("cast", operand))) {
        throw Syntax.createSyntaxError(context.start, "expected CAST(expression AS type)");
      }
      return buildCast(operand, arguments.castType());
    }
    return hasWindow
        ? new SqlExpression.WindowCall(call, WindowTreeBuilder.buildWindow(context, queries))
        : call;
  }

  @Override
  public SqlExpression visitArrayLiteral(SqlParser.ArrayLiteralContext context) {
    return new Call("array", queries.buildExpressions(context.expressionList()));
  }

  private Call buildFunctionCall(
      String name, SqlParser.@Nullable FunctionArgumentsContext context) {
    if (context == null || context.expressionList() == null) {
      if (context != null && !name.equals("count")) {
        throw Syntax.createSyntaxError(context.start, "only COUNT takes * as its argument");
      }
      return new Call(name);
    }
    if (context.from != null && !List.of("substring", "substr", "mid", "trim").contains(name)) {
      throw Syntax.createSyntaxError(context.from.start, name + " takes no FROM argument");
    }
    List<SqlExpression> arguments = visitAll(context.expressionList().expression());
    List<SortItem> orderBy =
        resolvePositions(name, queries.buildSortItems(context.orderBy()), arguments);
    if (context.separator != null && arguments.size() > 1) {
      arguments = new ArrayList<>(List.of(new Call("concat", arguments)));
    }
    arguments.addAll(visitAll(context.expression()));
    return new Call(
        name,
        name.equals("trim") && context.from != null ? arguments.reversed() : arguments,
        SyntaxTreeBuilder.isDistinct(context.setQuantifier()),
        orderBy);
  }

  /** As in MySQL, an integer in the ORDER BY of a call is the position of one of its arguments. */
  private List<SortItem> resolvePositions(
      String function, List<SortItem> keys, List<SqlExpression> arguments) {
    List<SortItem> resolved = new ArrayList<>();
    for (SortItem key : keys) {
      if (!(key.expression() instanceof Constant(Long position, int tokenIndex))) {
        resolved.add(key);
      } else if (position >= 1 && position <= arguments.size()) {
        resolved.add(
            new SortItem(
                arguments.get(position.intValue() - 1), key.descending(), key.nullsFirst()));
      } else if (queries.isStored()) {
        // Earlier versions read it as a constant.
        queries.addReplacement(tokenIndex, "NULL");
        resolved.add(key);
      } else {
        throw new YardmasterException(
            ErrorCode.COLUMN_NOT_FOUND,
            "Unknown column '%d' in the ORDER BY of %.100s, expected a position from 1 to %d"
                .formatted(position, function, arguments.size()));
      }
    }
    return resolved;
  }

  @Override
  public SqlExpression visitNiladicCall(SqlParser.NiladicCallContext context) {
    return new Call(decodeKeyword(context.start));
  }

  @Override
  public SqlExpression visitColumnReference(SqlParser.ColumnReferenceContext context) {
    SqlExpression column = new SqlExpression.ColumnName(Syntax.decodeName(context.qualifiedName()));
    if (context.arrow == null) {
      return column;
    }
    SqlExpression value = new Call("json_extract", column, decodeArgument(context.stop));
    return context.arrow.getText().equals("->>") ? new Call("json_unquote", value) : value;
  }

  private static String decodeLowerCase(SqlParser.IdentifierContext identifier) {
    return decodeIdentifier(identifier).toLowerCase(Locale.ROOT);
  }
}
