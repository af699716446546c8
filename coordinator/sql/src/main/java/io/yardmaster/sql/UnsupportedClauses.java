package io.yardmaster.sql;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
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
      | ROLLUP(?=\\ \\() | INTO\\ OUTFILE | FOR\\ UPDATE | ON\\ DUPLICATE\\ KEY | TABLESAMPLE | SHOW\\ LAST\\ INSERT
      | EXPLAIN\\ [A-Z]+\\ PLAN | (TABLET|UNNEST)(?=\\ \\() | (ARRAY|MAP|STRUCT)(?=\\ <)
      | MATCH_(ANY|ALL|PHRASE|PHRASE_PREFIX|REGEXP) | PASSWORD_(EXPIRE|HISTORY|LOCK_TIME) | FAILED_LOGIN_ATTEMPTS
      ) (?![^\\ ])
      """);

  /**
   * The forms whose words are valid elsewhere, by name. Each pattern matches the start of a text of
   * the statement's first token, the token before the failure, and the tokens from the failure on.
   */
  private static final ImmutableMap<String, Pattern> FORMS =
      ImmutableMap.of(
          "CANCEL ALTER", Pattern.compile("CANCEL TABLE "),
          "DESCRIBE ... ALL", Pattern.compile("DESC(RIBE)? \\S+ ALL\\b"),
          "EXPLAIN of a write", Pattern.compile("EXPLAIN (\\S+ )?(INSERT|UPDATE|DELETE) "),
          "LIMIT or ORDER BY in a write",
              Pattern.compile("(UPDATE|DELETE) \\S+ (LIMIT [0-9?]|ORDER BY)"),
          "SELECT * REPLACE", Pattern.compile("\\S+ \\* REPLACE "),
          "A subscript", Pattern.compile("\\S+ \\S+ \\[ \\S+ ]"),
          "A lambda expression", Pattern.compile("\\S+ -> [A-Z(]"));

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
    int end = Math.min(tokens.size(), index + MAX_DISTANCE + 1);
    Matcher clause =
        CLAUSE.matcher(joinTokens(tokens.subList(Math.max(0, index - MAX_DISTANCE), end)));
    if (clause.find()) {
      throw Syntax.createUnsupportedError(clause.group());
    }
    String context =
        joinTokens(tokens.subList(0, 1))
            + " "
            + joinTokens(tokens.subList(Math.max(0, index - 1), end));
    FORMS.forEach(
        (name, pattern) -> {
          if (pattern.matcher(context).lookingAt()) {
            throw Syntax.createUnsupportedError(name);
          }
        });
  }

  private static String joinTokens(List<? extends Token> tokens) {
    return tokens.stream()
        .map(token -> token.getText().contains(" ") ? "?" : Ascii.toUpperCase(token.getText()))
        .collect(joining(" "));
  }
}
