package io.yardmaster.sql;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.Token;

/** Recognizes the clauses of Doris that the grammar lacks, so that the error can name them. */
final class UnsupportedClauses {
  /** The parser fails at most this many tokens after the start of such a clause. */
  private static final int MAX_DISTANCE = 2;

  private static final Pattern CLAUSE =
      Pattern.compile(
          """
      (?x) (?<![^\\ ])
      ( (ADD|DROP|RENAME)\\ (ROLLUP|CONSTRAINT|BROKER) | MODIFY\\ (PARTITION|DISTRIBUTION|ENGINE|BACKEND|FRONTEND)
      | (DATA|REPLICA|TRANSACTION)\\ QUOTA | SET\\ PROPERTIES | ENABLE\\ FEATURE | CLUSTER\\ BY | PRIMARY\\ KEY
      | ROLLUP(?=\\ \\() | INTO\\ OUTFILE | FOR\\ UPDATE | ON\\ DUPLICATE\\ KEY | TABLESAMPLE | CANCEL\\ ALTER
      | MATCH_(ANY|ALL|PHRASE|PHRASE_PREFIX|REGEXP) | PASSWORD_(EXPIRE|HISTORY|LOCK_TIME) | FAILED_LOGIN_ATTEMPTS
      ) (?![^\\ ])
      """);

  private UnsupportedClauses() {}

  /** Throws {@code NOT_SUPPORTED} if such a clause is near the token at which parsing failed. */
  static void checkFailure(List<? extends Token> tokens, Token offendingToken) {
    int index = tokens.indexOf(offendingToken);
    if (index < 0) {
      return;
    }
    String word = Ascii.toUpperCase(offendingToken.getText());
    if (tokens.getFirst().getText().equalsIgnoreCase("WITH")
        && word.matches("INSERT|UPDATE|DELETE")) {
      throw Syntax.createUnsupportedError("WITH before " + word);
    }
    Matcher clause =
        CLAUSE.matcher(
            tokens
                .subList(
                    Math.max(0, index - MAX_DISTANCE),
                    Math.min(tokens.size(), index + MAX_DISTANCE + 1))
                .stream()
                .map(
                    token ->
                        token.getText().contains(" ") ? "?" : Ascii.toUpperCase(token.getText()))
                .collect(joining(" ")));
    if (clause.find()) {
      throw Syntax.createUnsupportedError(clause.group());
    }
  }
}
