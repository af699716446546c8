package io.yardmaster.statement.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableSet;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.sql.Syntax;
import io.yardmaster.sql.grammar.SqlLexer;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/**
 * Removes passwords and keys from statement text that goes into a log, a profile, the process list
 * or an error. It works on tokens, because unsupported and mistyped statements have secrets too.
 */
public final class StatementRedactor {
  private static final int MAX_LENGTH = 4_096;

  /** Masking a shorter secret in an error would garble the message. */
  private static final int MIN_QUOTED_SECRET_LENGTH = 4;

  /** An error may truncate a value, so a secret is recognized by its start. */
  private static final int SECRET_PREFIX_LENGTH = 16;

  private static final String MASK = "'***'";
  private static final ImmutableSet<String> ACCOUNT_PREFIXES =
      ImmutableSet.of("CREATE USER", "ALTER USER", "SET PASSWORD");
  private static final ImmutableSet<String> NAME_PREFIXES = ImmutableSet.of("FOR", "@", "ROLE");
  private static final ImmutableSet<String> ASSIGNMENTS = ImmutableSet.of("=", ":=", ":", ">");
  private static final ImmutableSet<String> VALUE_ENDS = ImmutableSet.of(",", ")", ";");

  /** In these statements, a word that is assigned to a secret's name is its value, not a column. */
  private static final ImmutableSet<String> CONFIGURATION_VERBS =
      ImmutableSet.of("SET", "ADMIN", "CREATE", "ALTER", "LOAD", "EXPORT", "BACKUP", "RESTORE");

  private static final CharMatcher QUOTES = CharMatcher.anyOf("'\"`“”‘’");

  private static final String SECRET_WORD =
      "(?:passw(?:or)?d|passphrase|pwd|secret|token|credential|keytab|signature|jaas|auth\\.user\\.info"
          + "|connection[._-]?string|(?:access|account|api|app|encrypt(?:ion)?|private|shared|ssl)[._-]?key)";

  /** A property, variable or column that holds a secret. */
  private static final Pattern SECRET_NAME = Pattern.compile("(?i)" + SECRET_WORD);

  /** A connection string, JSON document, URL or PEM text with a secret in it. */
  private static final Pattern EMBEDDED_SECRET =
      Pattern.compile(
          "(?i)"
              + SECRET_WORD
              + "[\\w.-]{0,64}+[\\\\\"' ]{0,8}+[=:]|[?&]sig=|://[^\\s/:@]{0,256}+:[^\\s@]{1,256}+@"
              + "|\\bIDENTIFIED\\s{1,8}+(?:BY|WITH)\\b|PRIVATE KEY-----");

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

  /** An operator's description does not escape the quotes within its strings. */
  private static final Pattern OPERATOR_STRINGS = Pattern.compile("(?s)'.*'");

  private static final Pattern NUMBER = Pattern.compile("\\d{" + MIN_QUOTED_SECRET_LENGTH + ",}+");

  private final StringBuilder text = new StringBuilder();
  private final Set<String> secrets = new LinkedHashSet<>();
  private final Iterator<@Nullable Object> parameters;
  private State state = State.PLAIN;
  private boolean isConfiguration;
  private boolean isAccountStatement;
  private boolean masksAllStrings;
  private boolean hasSecretParameter;

  /** The open parentheses of an expression that is assigned to a secret's name. */
  private int secretExpressionDepth;

  private String previous = "";

  private enum State {
    PLAIN,
    /** After an identifier that names a secret. Only a string that is assigned to it is masked. */
    AFTER_IDENTIFIER,
    /** After the assignment to such an identifier. */
    BEFORE_EXPRESSION,
    /** After the first word of that expression, such as a function's name or a character set. */
    AFTER_WORD,
    BEFORE_STRING,
    /** After the quoted name of a secret property, whose value may lack its quotes. */
    BEFORE_VALUE,
    /** Adjacent strings, and tokens without a space before them, continue a masked value. */
    IN_VALUE
  }

  private StatementRedactor(String sql, List<@Nullable Object> parameters, int maxLength) {
    this.parameters = parameters.iterator();
    SqlLexer lexer = new SqlLexer(CharStreams.fromString(sql));
    int previousEnd = 0;
    Token next = lexer.nextToken();
    for (int index = 0; text.length() <= maxLength && next.getType() != Token.EOF; index++) {
      Token token = next;
      next = lexer.nextToken();
      appendToken(token, index > 0 && token.getStartIndex() > previousEnd, next);
      previousEnd = token.getStopIndex() + 1;
      trackClause(Ascii.toUpperCase(token.getText()), index);
    }
  }

  /**
   * Returns the start of {@code sql} with its secrets masked. It drops comments, with which a user
   * could otherwise push a statement out of the audit log.
   */
  public static String redactText(String sql) {
    return Ascii.truncate(
        new StatementRedactor(sql, List.of(), MAX_LENGTH).text, MAX_LENGTH, "...");
  }

  /**
   * Masks the secrets of {@code sql} and its {@code parameters} in {@code error}. A syntax error
   * keeps only its position.
   */
  public static YardmasterException redactError(
      YardmasterException error, String sql, List<@Nullable Object> parameters) {
    if (!SENSITIVE_SYNTAX.matcher(sql).find()) {
      return error;
    }
    String message = error.getMessage();
    if (error.getCode() == ErrorCode.SYNTAX_ERROR) {
      message = ERROR_EXCERPT.matcher(message).replaceFirst("");
    }
    message = new StatementRedactor(sql, parameters, Integer.MAX_VALUE).maskSecrets(message);
    return message.equals(error.getMessage())
        ? error
        : new YardmasterException(error.getCode(), message);
  }

  /**
   * Masks every string in the {@code operators} of a plan if {@code sql} has a secret, because the
   * planner folds literals and parameters into other strings.
   */
  public static List<String> redactOperators(List<String> operators, String sql) {
    if (!SENSITIVE_SYNTAX.matcher(sql).find()) {
      return operators;
    }
    StatementRedactor redactor = new StatementRedactor(sql, List.of(), Integer.MAX_VALUE);
    return redactor.secrets.isEmpty() && !redactor.hasSecretParameter
        ? operators
        : operators.stream()
            .map(line -> redactor.maskNumbers(OPERATOR_STRINGS.matcher(line).replaceFirst(MASK)))
            .toList();
  }

  /** A secret that is compared with a numeric column loses its quotes. */
  private String maskNumbers(String operator) {
    return NUMBER
        .matcher(operator)
        .replaceAll(number -> secrets.contains(number.group()) ? "***" : number.group());
  }

  private String maskSecrets(String message) {
    for (String secret : secrets) {
      if (secret.length() >= MIN_QUOTED_SECRET_LENGTH) {
        message = maskOccurrences(message, secret);
      }
    }
    return message;
  }

  private static String maskOccurrences(String message, String secret) {
    String prefix = secret.substring(0, Math.min(secret.length(), SECRET_PREFIX_LENGTH));
    StringBuilder masked = new StringBuilder();
    int end = 0;
    for (int start = message.indexOf(prefix); start >= 0; start = message.indexOf(prefix, end)) {
      masked.append(message, end, start).append("***");
      end = start + prefix.length();
      while (end < Math.min(message.length(), start + secret.length())
          && message.charAt(end) == secret.charAt(end - start)) {
        end++;
      }
    }
    return end == 0 ? message : masked.append(message, end, message.length()).toString();
  }

  private void addSecret(Token token) {
    if (token.getType() == SqlLexer.STRING_LITERAL) {
      secrets.add(Syntax.decodeString(token));
    }
    secrets.add(QUOTES.trimFrom(token.getText()));
  }

  private void readParameter(boolean isSecret) {
    Object value = parameters.hasNext() ? parameters.next() : null;
    hasSecretParameter |= isSecret;
    if (isSecret && value != null) {
      secrets.add(value instanceof byte[] bytes ? new String(bytes, UTF_8) : value.toString());
    }
  }

  private boolean isUnquotedSecret(String spelling, Token next) {
    if (!ASSIGNMENTS.contains(previous) || ASSIGNMENTS.contains(spelling)) {
      return false;
    }
    return state == State.BEFORE_VALUE
        || (isConfiguration
            && state == State.BEFORE_EXPRESSION
            && !spelling.equals("(")
            && !next.getText().equals("(")
            && next.getType() != SqlLexer.STRING_LITERAL);
  }

  private void appendToken(Token token, boolean followsSpace, Token next) {
    String spelling = token.getText();
    boolean isString =
        token.getType() == SqlLexer.STRING_LITERAL
            || token.getType() == SqlLexer.UNTERMINATED_STRING
            || token.getType() == SqlLexer.UNTERMINATED_COMMENT
            || (token.getType() == SqlLexer.IDENTIFIER && QUOTES.matches(spelling.charAt(0)));
    boolean isSecretPosition =
        secretExpressionDepth > 0 || (state != State.PLAIN && state != State.AFTER_IDENTIFIER);
    if (spelling.equals("?")) {
      readParameter(isSecretPosition || masksAllStrings);
    }
    trackParentheses(spelling);
    boolean isValue = isString || !VALUE_ENDS.contains(spelling);
    if (state == State.IN_VALUE && isValue && (isString || !followsSpace)) {
      addSecret(token);
      return;
    }
    text.append(followsSpace ? " " : "");
    boolean isSecret =
        isString
            ? isSecretPosition
                || (masksAllStrings && !NAME_PREFIXES.contains(previous))
                || EMBEDDED_SECRET.matcher(spelling).find()
            : isValue && isUnquotedSecret(spelling, next);
    if (isSecret) {
      text.append(MASK);
      addSecret(token);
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
          isAssignment
              ? State.BEFORE_EXPRESSION
              : spelling.equals("(") ? State.BEFORE_STRING : State.PLAIN;
      case BEFORE_EXPRESSION ->
          isAssignment
              ? state
              : Character.isJavaIdentifierStart(spelling.charAt(0))
                  ? State.AFTER_WORD
                  : State.PLAIN;
      case BEFORE_STRING, BEFORE_VALUE -> isAssignment ? state : State.PLAIN;
      case PLAIN, AFTER_WORD, IN_VALUE -> State.PLAIN;
    };
  }

  private void trackParentheses(String spelling) {
    if (spelling.equals("(")
        && (secretExpressionDepth > 0
            || state == State.BEFORE_EXPRESSION
            || state == State.AFTER_WORD)) {
      secretExpressionDepth++;
    } else if (spelling.equals(")") && secretExpressionDepth > 0) {
      secretExpressionDepth--;
    }
  }

  private void trackClause(String word, int tokenIndex) {
    String lastTwo = previous + " " + word;
    previous = word;
    isConfiguration |= tokenIndex == 0 && CONFIGURATION_VERBS.contains(word);
    // Elsewhere, the keywords are names of columns, tables or aliases.
    isAccountStatement |= tokenIndex == 1 && ACCOUNT_PREFIXES.contains(lastTwo);
    masksAllStrings |=
        lastTwo.equals("IDENTIFIED BY")
            || (isAccountStatement && (word.equals("IDENTIFIED") || word.equals("PASSWORD")))
            || lastTwo.equals("CREATE ENCRYPTKEY")
            || (word.equals("(") && ENCRYPTION_WORD.matcher(lastTwo).lookingAt());
  }
}
