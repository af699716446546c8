package io.yardmaster.sql;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.sql.grammar.SqlLexer;
import java.util.Arrays;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.CharStream;
import org.antlr.v4.runtime.CharStreams;
import org.jspecify.annotations.Nullable;

/**
 * MySQL's executable comments, which start with an exclamation mark and an optional minimum server
 * version. Their delimiters are replaced with spaces before tokenizing, so positions stay the same,
 * and any part of the text, such as the query of a view, is valid alone.
 */
final class ExecutableComments {
  /** The version that the server announces, 5.7.99. */
  private static final int SERVER_VERSION = 50799;

  private static final String START = "/*!";
  private static final String END = "*/";
  private static final Pattern START_WITH_VERSION = Pattern.compile("/\\*!(\\d{5,6})?");

  private ExecutableComments() {}

  /**
   * Returns {@code sql} without the delimiters of the comments that apply to this server. The same
   * pass marks {@link DashComments}, because either kind can contain the other.
   */
  static String removeDelimiters(String sql) {
    if (!sql.contains(START) && !DashComments.mayContainComment(sql)) {
      return sql;
    }
    char[] result = sql.toCharArray();
    Matcher start = START_WITH_VERSION.matcher(sql);
    MatchResult openComment = null;
    CharStream input = CharStreams.fromString(sql);
    SqlLexer lexer =
        new SqlLexer(input) {
          // Returns white space and comments as tokens.
          @Override
          public void skip() {}
        };
    for (int offset = 0; offset < sql.length(); ) {
      int codePointIndex = input.index();
      if (openComment != null && sql.startsWith(END, offset)) {
        Arrays.fill(result, openComment.start(), openComment.end(), ' ');
        Arrays.fill(result, offset, offset + END.length(), ' ');
        openComment = null;
        input.seek(codePointIndex + END.length());
      } else if (start.region(offset, sql.length()).lookingAt()
          && appliesToServer(start.group(1))) {
        checkClosed(openComment);
        openComment = start.toMatchResult();
        input.seek(codePointIndex + start.group().length());
      } else if (DashComments.startsComment(sql, offset)) {
        DashComments.MARKER.getChars(0, DashComments.MARKER.length(), result, offset);
        input.seek(codePointIndex + sql.codePointCount(offset, DashComments.findEnd(sql, offset)));
      } else {
        var _ = lexer.nextToken();
      }
      offset = sql.offsetByCodePoints(offset, input.index() - codePointIndex);
    }
    checkClosed(openComment);
    return new String(result);
  }

  private static boolean appliesToServer(@Nullable String version) {
    return version == null || Integer.parseInt(version) <= SERVER_VERSION;
  }

  private static void checkClosed(@Nullable MatchResult openComment) {
    if (openComment != null) {
      throw new YardmasterException(
          ErrorCode.SYNTAX_ERROR,
          "The comment %s at offset=%d is not terminated"
              .formatted(openComment.group(), openComment.start()));
    }
  }
}
