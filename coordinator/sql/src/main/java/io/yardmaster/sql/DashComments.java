package io.yardmaster.sql;

import com.google.common.base.CharMatcher;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import java.util.regex.Pattern;

/**
 * Comments that start with two dashes and no white space. Doris reads every such pair as a comment,
 * and MySQL and the lexer as two minus signs. In a client's text a comment gets the marker {@code
 * #} instead, so that stored text keeps the meaning that it had when it was stored.
 */
final class DashComments {
  /** As long as the dashes that it replaces. */
  static final String MARKER = "# ";

  private static final Pattern DASHES = Pattern.compile("--[^ \t\r\n]");
  private static final CharMatcher OPERAND_END = CharMatcher.anyOf("_$)`'\"?.");
  private static final CharMatcher LINE_END = CharMatcher.anyOf("\r\n");

  private DashComments() {}

  static boolean mayContainComment(String sql) {
    return sql.contains("--") && DASHES.matcher(sql).find();
  }

  /**
   * Returns whether such a comment starts at {@code offset}, which is between two tokens. Directly
   * after an operand, as in {@code 1--1}, the dashes are a subtraction.
   */
  static boolean startsComment(String sql, int offset) {
    if (!sql.startsWith("--", offset)
        || !DASHES.matcher(sql).region(offset, sql.length()).lookingAt()) {
      return false;
    }
    if (offset > 0 && isOperandEnd(sql.charAt(offset - 1))) {
      return false;
    }
    // A driver that substitutes -2 for the parameter of "a -?" produces this form too.
    if (Character.isDigit(sql.charAt(offset + MARKER.length())) && !startsLine(sql, offset)) {
      throw new YardmasterException(
          ErrorCode.SYNTAX_ERROR,
          "The '--' before a digit at offset=%d is ambiguous: write '-- ' for a comment, or '- -' for two signs"
              .formatted(offset));
    }
    return true;
  }

  /** Returns the offset after the last character of the comment that starts at {@code offset}. */
  static int findEnd(String sql, int offset) {
    int end = LINE_END.indexIn(sql, offset);
    return end < 0 ? sql.length() : end;
  }

  private static boolean isOperandEnd(char character) {
    return Character.isLetterOrDigit(character) || OPERAND_END.matches(character);
  }

  private static boolean startsLine(String sql, int offset) {
    int index = offset - 1;
    while (index >= 0 && (sql.charAt(index) == ' ' || sql.charAt(index) == '\t')) {
      index--;
    }
    return index < 0 || LINE_END.matches(sql.charAt(index));
  }
}
