package io.yardmaster.sql;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.sql.grammar.SqlLexer;
import io.yardmaster.sql.grammar.SqlParser.IdentifierContext;
import io.yardmaster.sql.grammar.SqlParser.IdentifierListContext;
import io.yardmaster.sql.grammar.SqlParser.QualifiedNameContext;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.misc.Interval;
import org.jspecify.annotations.Nullable;

/** Decodes the leaves of a parse tree, and reports errors at a position in the text. */
public final class Syntax {
  /** Older releases of Doris print this before the name of a database. */
  private static final String CLUSTER_PREFIX = "default_cluster:";

  private static final int ERROR_CONTEXT_LENGTH = 80;

  /** Longer numbers are read as DOUBLE, which also avoids BigDecimal's quadratic parsing. */
  private static final int MAX_EXACT_NUMBER_LENGTH = 1_000;

  private static final int MAX_DIGITS_WITHOUT_OVERFLOW = 18;

  private Syntax() {}

  /** Returns the identifier without quotes, in its original letter case. */
  public static String decodeIdentifier(IdentifierContext identifier) {
    return decodeIdentifier(identifier.start);
  }

  static String decodeIdentifier(Token token) {
    String text = token.getText();
    return token.getType() == SqlLexer.QUOTED_IDENTIFIER
        ? text.substring(1, text.length() - 1).replace("``", "`")
        : text;
  }

  /** Returns the parts of a dotted name. */
  public static List<String> decodeName(QualifiedNameContext name) {
    return name.identifier().stream()
        .map(Syntax::decodeIdentifier)
        .map(
            part ->
                part.startsWith(CLUSTER_PREFIX) ? part.substring(CLUSTER_PREFIX.length()) : part)
        .toList();
  }

  /** Returns the identifiers of an optional list. */
  public static List<String> decodeIdentifiers(@Nullable IdentifierListContext list) {
    return list == null
        ? List.of()
        : list.identifier().stream().map(Syntax::decodeIdentifier).toList();
  }

  /** Returns the value of a STRING_LITERAL, following MySQL's escape rules. */
  public static String decodeString(Token token) {
    String text = token.getText();
    char quote = text.charAt(text.length() - 1);
    int start = text.indexOf(quote) + 1;
    if (text.indexOf(quote, start) == text.length() - 1 && text.indexOf('\\') < 0) {
      return text.substring(start, text.length() - 1);
    }
    StringBuilder value = new StringBuilder(text.length());
    for (int index = start; index < text.length() - 1; index++) {
      char character = text.charAt(index);
      if (character == '\\') {
        value.append(decodeEscape(text.charAt(++index)));
      } else {
        value.append(character);
        if (character == quote) {
          index++;
        }
      }
    }
    return value.toString();
  }

  private static String decodeEscape(char escaped) {
    return switch (escaped) {
      case '0' -> "\0";
      case 'b' -> "\b";
      case 'n' -> "\n";
      case 'r' -> "\r";
      case 't' -> "\t";
      case 'Z' -> "\032";
      case '%', '_' -> "\\" + escaped; // LIKE needs the backslash.
      default -> String.valueOf(escaped);
    };
  }

  /**
   * Returns the Long, BigDecimal, Double or String of a literal token, or null for other tokens.
   */
  static @Nullable Object decodeLiteral(Token token) {
    return switch (token.getType()) {
      case SqlLexer.STRING_LITERAL -> decodeString(token);

      case SqlLexer.INTEGER_LITERAL, SqlLexer.DECIMAL_LITERAL -> decodeExactNumber(token);
      case SqlLexer.DOUBLE_LITERAL -> decodeDouble(token);
      default -> null;
    };
  }

  private static Number decodeExactNumber(Token token) {
    String text = token.getText();
    if (text.length() > MAX_EXACT_NUMBER_LENGTH) {
      return decodeDouble(token);
    }
    boolean isInteger = token.getType() == SqlLexer.INTEGER_LITERAL;
    if (isInteger && text.length() <= MAX_DIGITS_WITHOUT_OVERFLOW) {
      return Long.valueOf(text);
    }
    BigDecimal value = new BigDecimal(text);
    return isInteger && value.unscaledValue().bitLength() < Long.SIZE ? value.longValue() : value;
  }

  private static Double decodeDouble(Token token) {
    double value = Double.parseDouble(token.getText());
    if (Double.isInfinite(value)) {
      throw createSyntaxError(token, "the number is out of range for DOUBLE");
    }
    return value;
  }

  /** Returns the value of an INTEGER_LITERAL that must fit an int. */
  public static int decodeInt(Token token) {
    try {
      return Integer.parseInt(token.getText());
    } catch (NumberFormatException e) {
      throw createSyntaxError(token, "the number exceeds " + Integer.MAX_VALUE);
    }
  }

  /** Returns the text of a keyword or operator in lower case. */
  public static String decodeKeyword(Token token) {
    return token.getText().toLowerCase(Locale.ROOT);
  }

  /** Returns the text that {@code context} was parsed from, with its whitespace and comments. */
  public static String getSourceText(ParserRuleContext context) {
    return context
        .start
        .getInputStream()
        .getText(Interval.of(context.start.getStartIndex(), context.stop.getStopIndex()));
  }

  /** Creates an error that gives the line and column of {@code token} and the text after it. */
  public static YardmasterException createSyntaxError(Token token, String reason) {
    int start = token.getStartIndex();
    String context =
        token.getType() == Token.EOF
            ? ""
            : token.getInputStream().getText(Interval.of(start, start + ERROR_CONTEXT_LENGTH - 1));
    return new YardmasterException(
        ErrorCode.SYNTAX_ERROR,
        "Syntax error near '%s' at line %d, column %d: %s"
            .formatted(context, token.getLine(), token.getCharPositionInLine() + 1, reason));
  }

  /** Creates the error for valid MySQL syntax that Yardmaster does not implement. */
  public static YardmasterException createUnsupportedError(String feature) {
    return new YardmasterException(ErrorCode.NOT_SUPPORTED, feature + " is not supported");
  }
}
