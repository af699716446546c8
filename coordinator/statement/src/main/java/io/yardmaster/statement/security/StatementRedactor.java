package io.yardmaster.statement.security;

import com.google.common.base.Ascii;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.sql.grammar.SqlLexer;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.Token;

/** Removes passwords from statement text that goes into a log, the process list or an error. */
public final class StatementRedactor {
  private static final int MAX_LENGTH = 4_096;
  private static final String MASK = "'***'";
  private static final Pattern PASSWORD_SYNTAX =
      Pattern.compile("(?i)\\b(?:IDENTIFIED|PASSWORD|(?:CREATE|ALTER)\\s+USER)\\b");
  private static final Pattern ERROR_EXCERPT = Pattern.compile("(?s) near '.*'(?= at line )");

  private StatementRedactor() {}

  /**
   * Returns the start of {@code sql} with the strings after IDENTIFIED or PASSWORD masked. It drops
   * comments, with which a user could otherwise push a statement out of the audit log.
   */
  public static String redactText(String sql) {
    SqlLexer lexer = new SqlLexer(CharStreams.fromString(sql));
    StringBuilder text = new StringBuilder();
    boolean masksStrings = false;
    String previous = "";
    int previousEnd = 0;
    for (Token token = lexer.nextToken();
        token.getType() != Token.EOF && text.length() <= MAX_LENGTH;
        token = lexer.nextToken()) {
      if (!text.isEmpty() && token.getStartIndex() > previousEnd) {
        text.append(' ');
      }
      if (masksStrings && token.getType() == SqlLexer.UNEXPECTED_CHARACTER) {
        return text.append(MASK).toString(); // An unterminated string.
      }
      boolean isAccountName = previous.equalsIgnoreCase("FOR") || previous.equals("@");
      previous = token.getText();
      previousEnd = token.getStopIndex() + 1;
      text.append(
          masksStrings && !isAccountName && token.getType() == SqlLexer.STRING_LITERAL
              ? MASK
              : previous);
      masksStrings |=
          previous.equalsIgnoreCase("IDENTIFIED") || previous.equalsIgnoreCase("PASSWORD");
    }
    return Ascii.truncate(text, MAX_LENGTH, "...");
  }

  /** Keeps only the position of a syntax error if {@code sql} may contain a password. */
  public static YardmasterException redactError(YardmasterException error, String sql) {
    return error.getCode() == ErrorCode.SYNTAX_ERROR && PASSWORD_SYNTAX.matcher(sql).find()
        ? new YardmasterException(
            error.getCode(), ERROR_EXCERPT.matcher(error.getMessage()).replaceFirst(""))
        : error;
  }
}
