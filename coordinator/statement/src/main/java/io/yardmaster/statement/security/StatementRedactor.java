package io.yardmaster.statement.security;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableSet;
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
  private static final ImmutableSet<String> ACCOUNT_PREFIXES =
      ImmutableSet.of("CREATE USER", "ALTER USER", "SET PASSWORD");
  private static final ImmutableSet<String> PASSWORD_PREFIXES =
      ImmutableSet.of("PASSWORD =", "PASSWORD (");
  private static final ImmutableSet<String> NAME_PREFIXES = ImmutableSet.of("FOR", "@", "ROLE");
  private static final Pattern PASSWORD_SYNTAX =
      Pattern.compile("(?i)\\b(?:IDENTIFIED|PASSWORD|(?:CREATE|ALTER)\\s+USER)\\b");
  private static final Pattern ERROR_EXCERPT = Pattern.compile("(?s) near '.*'(?= at line )");

  private StatementRedactor() {}

  /**
   * Returns the start of {@code sql} with its passwords masked. It drops comments, with which a
   * user could otherwise push a statement out of the audit log.
   */
  public static String redactText(String sql) {
    SqlLexer lexer = new SqlLexer(CharStreams.fromString(sql));
    StringBuilder text = new StringBuilder();
    boolean isAccountStatement = false;
    boolean isInPasswordClause = false;
    String previous = "";
    String lastTwo = "";
    int previousEnd = 0;
    for (int index = 0; text.length() <= MAX_LENGTH; index++) {
      Token token = lexer.nextToken();
      if (token.getType() == Token.EOF) {
        break;
      }
      if (!text.isEmpty() && token.getStartIndex() > previousEnd) {
        text.append(' ');
      }
      boolean isSecret = isInPasswordClause || PASSWORD_PREFIXES.contains(lastTwo);
      if (isSecret && token.getType() == SqlLexer.UNTERMINATED_STRING) {
        return text.append(MASK).toString();
      }
      text.append(
          isSecret
                  && token.getType() == SqlLexer.STRING_LITERAL
                  && !NAME_PREFIXES.contains(previous)
              ? MASK
              : token.getText());
      String current = Ascii.toUpperCase(token.getText());
      lastTwo = previous + " " + current;
      previous = current;
      previousEnd = token.getStopIndex() + 1;
      // Elsewhere, the keywords are names of columns, tables or aliases.
      isAccountStatement |= index == 1 && ACCOUNT_PREFIXES.contains(lastTwo);
      isInPasswordClause |=
          lastTwo.equals("IDENTIFIED BY")
              || (isAccountStatement
                  && (current.equals("IDENTIFIED") || current.equals("PASSWORD")));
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
