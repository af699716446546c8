package io.yardmaster.statement.security;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableSet;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.sql.grammar.SqlLexer;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.Token;

/**
 * Removes passwords and keys from statement text that goes into a log, a profile, the process list
 * or an error. It works on tokens, because unsupported and mistyped statements have secrets too.
 */
public final class StatementRedactor {
  private static final int MAX_LENGTH = 4_096;

  /** Masking a shorter secret in an error would garble the message. */
  private static final int MIN_QUOTED_SECRET_LENGTH = 4;

  private static final String MASK = "'***'";
  private static final ImmutableSet<String> ACCOUNT_PREFIXES =
      ImmutableSet.of("CREATE USER", "ALTER USER", "SET PASSWORD");
  private static final ImmutableSet<String> NAME_PREFIXES = ImmutableSet.of("FOR", "@", "ROLE");
  private static final ImmutableSet<String> ASSIGNMENTS = ImmutableSet.of("=", ":=", ":", ">");
  private static final ImmutableSet<String> VALUE_ENDS = ImmutableSet.of(",", ")", ";");
  private static final CharMatcher QUOTES = CharMatcher.anyOf("'\"`“”‘’");

  private static final String SECRET_WORD =
      "(?:passw(?:or)?d|passphrase|pwd|secret|token|credential|keytab|signature|jaas"
          + "|connection[._-]?string|(?:access|account|api|app|encrypt(?:ion)?|private|shared|ssl)[._-]?key)";

  /** A property, variable or column that holds a secret. */
  private static final Pattern SECRET_NAME = Pattern.compile("(?i)" + SECRET_WORD);

  /** A connection string, JSON document or URL with a secret in it. */
  private static final Pattern EMBEDDED_SECRET =
      Pattern.compile(
          "(?i)"
              + SECRET_WORD
              + "[\\w.-]{0,64}+[\\\\\"' ]{0,8}+[=:]|[?&]sig=|://[^\\s/:@]{0,256}+:[^\\s@]{1,256}+@");

  /** Every later string may be a key. */
  private static final Pattern ENCRYPTION_WORD =
      Pattern.compile("(?i)ENCRYPTKEY|(?:AES|SM4)_(?:EN|DE)CRYPT");

  private static final Pattern SENSITIVE_SYNTAX =
      Pattern.compile(
          String.join(
              "|",
              "(?i)\\b(?:IDENTIFIED|(?:CREATE|ALTER)\\s+USER)\\b",
              SECRET_WORD,
              EMBEDDED_SECRET.pattern(),
              ENCRYPTION_WORD.pattern()));
  private static final Pattern ERROR_EXCERPT = Pattern.compile("(?s) near '.*'(?= at line )");

  private final StringBuilder text = new StringBuilder();
  private final List<String> secrets = new ArrayList<>();
  private State state = State.PLAIN;
  private boolean isAccountStatement;
  private boolean masksAllStrings;
  private String previous = "";

  private enum State {
    PLAIN,
    /** After an identifier that names a secret. Only a string that is assigned to it is masked. */
    AFTER_IDENTIFIER,
    BEFORE_STRING,
    /** After the quoted name of a secret property, whose value may lack its quotes. */
    BEFORE_VALUE,
    /** Adjacent strings, and tokens without a space before them, continue a masked value. */
    IN_VALUE
  }

  private StatementRedactor(String sql, int maxLength) {
    SqlLexer lexer = new SqlLexer(CharStreams.fromString(sql));
    int previousEnd = 0;
    for (int index = 0; text.length() <= maxLength; index++) {
      Token token = lexer.nextToken();
      if (token.getType() == Token.EOF) {
        break;
      }
      appendToken(token, index > 0 && token.getStartIndex() > previousEnd);
      previousEnd = token.getStopIndex() + 1;
      trackClause(Ascii.toUpperCase(token.getText()), index);
    }
  }

  /**
   * Returns the start of {@code sql} with its secrets masked. It drops comments, with which a user
   * could otherwise push a statement out of the audit log.
   */
  public static String redactText(String sql) {
    return Ascii.truncate(new StatementRedactor(sql, MAX_LENGTH).text, MAX_LENGTH, "...");
  }

  /** Masks the secrets of {@code sql} in {@code error}. A syntax error keeps only its position. */
  public static YardmasterException redactError(YardmasterException error, String sql) {
    if (!SENSITIVE_SYNTAX.matcher(sql).find()) {
      return error;
    }
    String message = error.getMessage();
    if (error.getCode() == ErrorCode.SYNTAX_ERROR) {
      message = ERROR_EXCERPT.matcher(message).replaceFirst("");
    }
    for (String secret : new StatementRedactor(sql, Integer.MAX_VALUE).secrets) {
      if (secret.length() >= MIN_QUOTED_SECRET_LENGTH) {
        message = message.replace(secret, "***");
      }
    }
    return message.equals(error.getMessage())
        ? error
        : new YardmasterException(error.getCode(), message);
  }

  private void appendToken(Token token, boolean followsSpace) {
    String spelling = token.getText();
    boolean isString =
        token.getType() == SqlLexer.STRING_LITERAL
            || token.getType() == SqlLexer.UNTERMINATED_STRING
            || token.getType() == SqlLexer.UNTERMINATED_COMMENT
            || (token.getType() == SqlLexer.IDENTIFIER && QUOTES.matches(spelling.charAt(0)));
    boolean isValue = isString || !VALUE_ENDS.contains(spelling);
    if (state == State.IN_VALUE && isValue && (isString || !followsSpace)) {
      secrets.add(QUOTES.trimFrom(spelling));
      return;
    }
    text.append(followsSpace ? " " : "");
    boolean isSecret =
        isString
            ? state == State.BEFORE_STRING
                || state == State.BEFORE_VALUE
                || (masksAllStrings && !NAME_PREFIXES.contains(previous))
                || EMBEDDED_SECRET.matcher(spelling).find()
            : state == State.BEFORE_VALUE
                && isValue
                && ASSIGNMENTS.contains(previous)
                && !ASSIGNMENTS.contains(spelling);
    if (isSecret) {
      text.append(MASK);
      secrets.add(QUOTES.trimFrom(spelling));
      state = State.IN_VALUE;
    } else {
      text.append(spelling);
      state = findNextState(spelling, isString);
    }
  }

  private State findNextState(String spelling, boolean isString) {
    if (SECRET_NAME.matcher(spelling).find()) {
      return isString ? State.BEFORE_VALUE : State.AFTER_IDENTIFIER;
    }
    boolean isAssignment = ASSIGNMENTS.contains(spelling);
    return switch (state) {
      case AFTER_IDENTIFIER ->
          isAssignment || spelling.equals("(") ? State.BEFORE_STRING : State.PLAIN;
      case BEFORE_STRING, BEFORE_VALUE -> isAssignment ? state : State.PLAIN;
      case PLAIN, IN_VALUE -> State.PLAIN;
    };
  }

  private void trackClause(String word, int tokenIndex) {
    String lastTwo = previous + " " + word;
    previous = word;
    // Elsewhere, the keywords are names of columns, tables or aliases.
    isAccountStatement |= tokenIndex == 1 && ACCOUNT_PREFIXES.contains(lastTwo);
    masksAllStrings |=
        lastTwo.equals("IDENTIFIED BY")
            || (isAccountStatement && (word.equals("IDENTIFIED") || word.equals("PASSWORD")))
            || lastTwo.equals("CREATE ENCRYPTKEY")
            || (word.equals("(") && ENCRYPTION_WORD.matcher(lastTwo).lookingAt());
  }
}
