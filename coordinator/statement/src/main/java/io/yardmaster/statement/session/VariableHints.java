package io.yardmaster.statement.session;

import io.yardmaster.sql.SqlLimits;
import io.yardmaster.sql.grammar.SqlLexer;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.misc.Interval;

/** Finds SET_VAR hints. To the lexer they are comments, so they lie in the gaps between tokens. */
final class VariableHints {
  private static final int MAX_LENGTH = 4_096;
  private static final String HINT_START = "/*+";
  private static final Pattern SET_VAR = Pattern.compile("(?i)\\bSET_VAR\\s*+\\(([^()]*+)\\)");

  private VariableHints() {}

  /**
   * Returns the assignments of all hints in {@code sql}, separated by commas; "" if it has none.
   */
  static String findAssignments(String sql) {
    if (!sql.contains(HINT_START)) {
      return "";
    }
    SqlLexer lexer = new SqlLexer(CharStreams.fromString(sql));
    StringJoiner assignments = new StringJoiner(", ");
    int gapStart = 0;
    Token token;
    do {
      token = lexer.nextToken();
      String gap =
          lexer.getInputStream().getText(new Interval(gapStart, token.getStartIndex() - 1));
      if (gap.contains(HINT_START)) {
        SET_VAR.matcher(gap).results().forEach(hint -> assignments.add(hint.group(1)));
      }
      gapStart = token.getStopIndex() + 1;
    } while (token.getType() != Token.EOF);
    SqlLimits.checkLimit("the length of the SET_VAR hints", assignments.length(), MAX_LENGTH);
    return assignments.toString();
  }
}
