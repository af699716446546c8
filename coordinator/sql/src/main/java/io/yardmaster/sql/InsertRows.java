package io.yardmaster.sql;

import static io.yardmaster.sql.SqlText.LEFT_PARENTHESIS;
import static io.yardmaster.sql.SqlText.RIGHT_PARENTHESIS;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Iterables;
import io.yardmaster.sql.grammar.SqlParser.InsertRowContext;
import io.yardmaster.sql.grammar.SqlParser.InsertValueContext;
import io.yardmaster.sql.grammar.SqlParser.StandaloneStatementContext;
import io.yardmaster.sql.tree.SqlExpression;
import java.util.ArrayList;
import java.util.List;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.tree.ErrorNode;
import org.antlr.v4.runtime.tree.ParseTreeListener;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the parse tree of a long INSERT small. A parse tree takes several times the memory of a
 * syntax tree, so each row is converted as soon as it is parsed, and its subtree is dropped.
 */
public final class InsertRows implements ParseTreeListener {
  private static final int INSERT = SqlText.findTokenType("INSERT");
  private static final int VALUES = SqlText.findTokenType("VALUES");

  private final SyntaxTreeBuilder trees;

  private InsertRows(SqlText text) {
    trees = new SyntaxTreeBuilder(text);
  }

  /**
   * Parses any statement but a query. Rows have no children, only {@code values}; DEFAULT is null.
   */
  public static StandaloneStatementContext parseStatement(SqlTextParser parser, SqlText text) {
    return parser.parse(
        text,
        generatedParser -> {
          generatedParser.addParseListener(new InsertRows(text));
          return generatedParser.standaloneStatement();
        });
  }

  /** Returns the most tokens of {@code text} that are in its parse tree at one time. */
  public static int countTreeTokens(SqlText text) {
    List<Token> tokens = text.tokens();
    int valuesIndex =
        tokens.getFirst().getType() == INSERT
            ? Iterables.indexOf(tokens, token -> token.getType() == VALUES)
            : -1;
    if (valuesIndex < 0) {
      return tokens.size();
    }
    int depth = 0;
    int rowLength = 0;
    int maxRowLength = 0;
    for (Token token : tokens.subList(valuesIndex, tokens.size())) {
      rowLength = depth == 0 ? 1 : rowLength + 1;
      maxRowLength = Math.max(maxRowLength, rowLength);
      if (token.getType() == LEFT_PARENTHESIS) {
        depth++;
      } else if (token.getType() == RIGHT_PARENTHESIS) {
        depth--;
      }
    }
    return valuesIndex + maxRowLength;
  }

  @Override
  public void visitTerminal(TerminalNode node) {
    if (node.getParent() instanceof InsertRowContext row
        && node.getSymbol().getType() == RIGHT_PARENTHESIS) {
      List<InsertValueContext> values = row.insertValue();
      row.values = new ArrayList<>(values.size());
      values.forEach(value -> row.values.add(convertValue(value)));
      row.children = null;
    }
  }

  @Override
  public void visitErrorNode(ErrorNode node) {}

  @Override
  public void enterEveryRule(ParserRuleContext context) {}

  @Override
  public void exitEveryRule(ParserRuleContext context) {}

  private @Nullable SqlExpression convertValue(InsertValueContext value) {
    if (value.number != null) {
      // The load parses it for its column.
      return new SqlExpression.Constant(
          formatNumber(value.number.getText(), !value.start.equals(value.number)));
    }
    if (value.STRING_LITERAL() != null) {
      return new SqlExpression.Constant(Syntax.decodeString(value.start));
    }
    return value.expression() == null ? null : trees.buildExpression(value.expression());
  }

  /**
   * Returns the text of the number's value, which a text column stores: 007 is 7, and .5 is 0.5.
   */
  private static String formatNumber(String literal, boolean negative) {
    if (literal.charAt(0) > '0' && !literal.endsWith(".")) {
      return negative ? "-" + literal : literal;
    }
    String digits =
        CharMatcher.is('.').trimTrailingFrom(CharMatcher.is('0').trimLeadingFrom(literal));
    String magnitude = digits.isEmpty() || digits.startsWith(".") ? "0" + digits : digits;
    return negative && CharMatcher.inRange('1', '9').matchesAnyOf(digits)
        ? "-" + magnitude
        : magnitude;
  }
}
