package io.yardmaster.engine.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.vector.Vector;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** A LIKE pattern that matches UTF-8 without decoding it. Immutable. */
final class LikePattern {
  // Tokens outside the range of a byte.
  private static final int ANY_SEQUENCE = 256;
  private static final int ANY_CODE_POINT = 257;
  private static final int END = 258;

  private final int[] tokens;

  LikePattern(String pattern, String escape) {
    if (Strings.countCodePoints(escape) > 1) {
      throw EngineException.evaluationError(
          "LIKE has escape='%.100s', expected at most one character".formatted(escape));
    }
    int escapeCodePoint = escape.isEmpty() ? -1 : escape.codePointAt(0);
    int[] codePoints = pattern.codePoints().toArray();
    IntArrayList parsed = new IntArrayList();
    for (int index = 0; index < codePoints.length; index++) {
      int codePoint = codePoints[index];
      if (codePoint != escapeCodePoint && (codePoint == '%' || codePoint == '_')) {
        parsed.add(codePoint == '%' ? ANY_SEQUENCE : ANY_CODE_POINT);
        continue;
      }
      if (codePoint == escapeCodePoint && index + 1 < codePoints.length) {
        codePoint = codePoints[++index];
      }
      for (byte utf8Byte : Character.toString(codePoint).getBytes(UTF_8)) {
        parsed.add(utf8Byte);
      }
    }
    parsed.add(END);
    tokens = parsed.toIntArray();
  }

  /** After a mismatch only the last {@code %} needs to take more, so nothing recurses. */
  boolean matches(Vector text, int row) {
    byte[] bytes = text.getStringBytes();
    int position = text.getStringOffset(row);
    int end = position + text.getStringLength(row);
    int tokenIndex = 0;
    int retryTokenIndex = -1;
    int retryPosition = 0;
    while (position < end) {
      int token = tokens[tokenIndex++];
      if (token == bytes[position]) {
        position++;
      } else if (token == ANY_CODE_POINT) {
        position = skipCodePoint(bytes, position, end);
      } else if (token == ANY_SEQUENCE) {
        if (tokens[tokenIndex] == END) {
          return true;
        }
        retryTokenIndex = tokenIndex;
        retryPosition = position;
      } else if (retryTokenIndex >= 0) {
        tokenIndex = retryTokenIndex;
        retryPosition = skipCodePoint(bytes, retryPosition, end);
        position = retryPosition;
      } else {
        return false;
      }
    }
    while (tokens[tokenIndex] == ANY_SEQUENCE) {
      tokenIndex++;
    }
    return tokens[tokenIndex] == END;
  }

  private static int skipCodePoint(byte[] bytes, int position, int end) {
    int next = position + 1;
    while (next < end && (bytes[next] & 0xC0) == 0x80) {
      next++;
    }
    return next;
  }
}
