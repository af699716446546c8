package io.yardmaster.sql;

import com.google.common.base.Ascii;
import io.yardmaster.sql.grammar.SqlLexer;
import io.yardmaster.sql.grammar.SqlParser;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.Token;

/**
 * A statement without its values, for statistics. Comments are dropped, each literal, parameter and
 * label becomes {@code ?}, a list of them becomes one, and the text ends at the rows of VALUES.
 */
public final class StatementShape {
  private static final int VALUE = Token.INVALID_TYPE;
  private static final int COMMA = SqlText.findTokenType(",");
  private static final int MINUS = SqlText.findTokenType("-");
  private static final int SEMICOLON = SqlText.findTokenType(";");
  private static final int QUESTION_MARK = SqlText.findTokenType("?");
  private static final int VALUES = SqlText.findTokenType("VALUES");
  private static final int VALUE_KEYWORD = SqlText.findTokenType("VALUE");
  private static final int WITH = SqlText.findTokenType("WITH");
  private static final int LABEL = SqlText.findTokenType("LABEL");
  private static final int EQUALS = SqlText.findTokenType("=");
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** The types whose tokens differ in their text, and hold no value. */
  private static final boolean[] IS_NAME = new boolean[SqlParser.VOCABULARY.getMaxTokenType() + 1];

  static {
    Set<Integer> types =
        Set.of(
            SqlLexer.IDENTIFIER,
            SqlLexer.QUOTED_IDENTIFIER,
            SqlLexer.SYSTEM_VARIABLE,
            SqlParser.TEMPORAL_PREFIX,
            SqlParser.CHARACTER_SET_PREFIX);
    IntStream.range(0, IS_NAME.length).forEach(type -> IS_NAME[type] = types.contains(type));
  }

  private final List<Token> tokens;
  private int index = -1;
  private int type = Token.EOF;

  private StatementShape(SqlText text) {
    tokens = text.tokens();
  }

  /** Returns a hash of the shape, which ignores whitespace and the letter case of keywords. */
  public static long computeDigest(SqlText text) {
    long hash = 0;
    for (StatementShape shape = new StatementShape(text); shape.advanceToken(); ) {
      hash = mixHash(hash, shape.type);
      if (IS_NAME[shape.type]) {
        String name = shape.tokens.get(shape.index).getText();
        for (int offset = 0; offset < name.length(); offset++) {
          hash = mixHash(hash, name.charAt(offset));
        }
      }
    }
    return hash;
  }

  public static String formatText(SqlText text, int maxLength) {
    StringBuilder result = new StringBuilder();
    StatementShape shape = new StatementShape(text);
    while (result.length() <= maxLength && shape.advanceToken()) {
      Token token = shape.tokens.get(shape.index);
      boolean followsSpace =
          !result.isEmpty()
              && token.getStartIndex() > shape.tokens.get(shape.index - 1).getStopIndex() + 1;
      result.append(followsSpace ? " " : "").append(shape.type == VALUE ? "?" : token.getText());
    }
    return Ascii.truncate(result.append(shape.type == VALUES ? " ..." : ""), maxLength, "...");
  }

  private static long mixHash(long hash, int value) {
    return (Long.rotateLeft(hash, 31) + value + 1) * HASH_MULTIPLIER;
  }

  /** Moves to the next token of the shape, and returns false at its end. */
  private boolean advanceToken() {
    int previousType = type;
    if (previousType == VALUES) {
      return false;
    }
    boolean allowsSign =
        previousType == COMMA || previousType == SqlText.LEFT_PARENTHESIS || previousType == EQUALS;
    index++;
    if (previousType == VALUE) {
      if (getRawType(index - 1) == MINUS) {
        index++;
      }
      skipListedValues();
    }
    int rawType = getRawType(index);
    if (rawType == Token.EOF || rawType == SEMICOLON) {
      return false;
    }
    if (rawType == VALUE_KEYWORD && getRawType(index + 1) == SqlText.LEFT_PARENTHESIS) {
      rawType = VALUES;
    }
    boolean isSign = allowsSign && rawType == MINUS && isValue(index + 1);
    type = isSign || isValue(index) ? VALUE : rawType;
    return true;
  }

  private void skipListedValues() {
    while (getRawType(index) == COMMA) {
      int valueIndex = index + (getRawType(index + 1) == MINUS ? 2 : 1);
      if (!isValue(valueIndex)) {
        return;
      }
      index = valueIndex + 1;
    }
  }

  /** Every token that is not known to be a name, keyword or operator counts as a value. */
  private boolean isValue(int tokenIndex) {
    int rawType = getRawType(tokenIndex);
    if (rawType == Token.EOF) {
      return false;
    }
    if (tokenIndex >= 2
        && getRawType(tokenIndex - 1) == LABEL
        && getRawType(tokenIndex - 2) == WITH) {
      return true;
    }
    return rawType == QUESTION_MARK
        || (!IS_NAME[rawType] && SqlLexer.VOCABULARY.getLiteralName(rawType) == null);
  }

  private int getRawType(int tokenIndex) {
    return tokenIndex < tokens.size() ? tokens.get(tokenIndex).getType() : Token.EOF;
  }
}
