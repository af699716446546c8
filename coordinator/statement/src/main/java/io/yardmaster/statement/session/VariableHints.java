package io.yardmaster.statement.session;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.sql.SqlLimits;
import io.yardmaster.sql.Syntax;
import io.yardmaster.sql.grammar.SqlLexer;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.misc.Interval;

/**
 * Finds SET_VAR hints, in the block comments that start with a plus sign and lie in no other
 * comment.
 */
public final class VariableHints {
  private static final int MAX_LENGTH = 4_096;
  private static final String HINT_START = "/*+";
  private static final String HINT_END = "*/";

  /** The variables whose values change the result of a query. */
  private static final List<SystemVariable> RESULT_VARIABLES =
      List.of(SystemVariables.TIME_ZONE, SystemVariables.SQL_SELECT_LIMIT);

  private VariableHints() {}

  /**
   * Returns the assignments of all hints in {@code sql}, separated by commas; "" if it has none.
   */
  static String findAssignments(String sql) {
    if (!sql.contains(HINT_START)) {
      return "";
    }
    SqlLexer lexer =
        new SqlLexer(CharStreams.fromString(sql)) {
          // Returns white space and comments as tokens.
          @Override
          public void skip() {}
        };
    StringJoiner assignments = new StringJoiner(", ");
    for (Token token = lexer.nextToken(); token.getType() != Token.EOF; token = lexer.nextToken()) {
      String text = token.getType() == SqlLexer.BLOCK_COMMENT ? token.getText() : "";
      if (text.startsWith(HINT_START)) {
        addAssignments(
            text.substring(HINT_START.length(), text.length() - HINT_END.length()), assignments);
      }
    }
    return assignments.toString();
  }

  /**
   * Refuses a hint in a view's {@code queryText} that would change its rows, since none applies.
   */
  public static void checkViewQuery(String queryText) {
    String assignments = findAssignments(queryText);
    for (SystemVariable variable : RESULT_VARIABLES) {
      if (Pattern.compile("(?i)\\b" + variable.name() + "\\b").matcher(assignments).find()) {
        throw Syntax.createUnsupportedError(
            "A SET_VAR hint for %s in a view".formatted(variable.name()));
      }
    }
  }

  private static void addAssignments(String hints, StringJoiner assignments) {
    SqlLexer lexer = new SqlLexer(CharStreams.fromString(hints));
    for (Token token = lexer.nextToken(); token.getType() != Token.EOF; token = lexer.nextToken()) {
      if (token.getText().equalsIgnoreCase("SET_VAR")) {
        assignments.add(readArguments(lexer));
        SqlLimits.checkLimit("the length of the SET_VAR hints", assignments.length(), MAX_LENGTH);
      }
    }
  }

  /** Returns the text between the next token, which must be a parenthesis, and its counterpart. */
  private static String readArguments(SqlLexer lexer) {
    Token opening = lexer.nextToken();
    Token token = opening;
    int depth = opening.getText().equals("(") ? 1 : 0;
    while (depth > 0 && token.getType() != Token.EOF) {
      token = lexer.nextToken();
      if (token.getText().equals("(")) {
        depth++;
      } else if (token.getText().equals(")") && --depth == 0) {
        return lexer
            .getInputStream()
            .getText(Interval.of(opening.getStopIndex() + 1, token.getStartIndex() - 1));
      }
    }
    throw new YardmasterException(
        ErrorCode.SYNTAX_ERROR, "Invalid hint, expected SET_VAR(name = value, ...)");
  }
}
