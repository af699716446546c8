package io.yardmaster.sql;

import io.yardmaster.sql.grammar.SqlLexer;
import io.yardmaster.sql.grammar.SqlParser;
import io.yardmaster.sql.tree.SqlExpression;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.WritableToken;
import org.antlr.v4.runtime.misc.Interval;
import org.jspecify.annotations.Nullable;

/**
 * Tokenized SQL text. Tokenizing is much cheaper than parsing, and is all that a lookup in the plan
 * cache needs. Immutable.
 */
public final class SqlText {
  static final int LEFT_PARENTHESIS = findTokenType("(");
  static final int RIGHT_PARENTHESIS = findTokenType(")");
  private static final int SEMICOLON = findTokenType(";");
  private static final int QUESTION_MARK = findTokenType("?");
  private static final int SELECT = findTokenType("SELECT");
  private static final int WITH = findTokenType("WITH");
  private static final int ASTERISK = findTokenType("*");

  /** After a multiplication sign comes an operand, and after that of COUNT a parenthesis. */
  private static final Set<Integer> SUCCESSORS_OF_ALL_COLUMNS =
      Set.of(findTokenType("FROM"), findTokenType(","), findTokenType("EXCEPT"));

  /**
   * The types that these tokens take before a string. Otherwise the string could also be their
   * alias, which the parser cannot rule out before the end of the statement.
   */
  private static final Map<Integer, Integer> STRING_PREFIX_TYPES =
      Map.of(
          SqlLexer.STRING_LITERAL,
          SqlParser.STRING_PREFIX,
          findTokenType("DATE"),
          SqlParser.TEMPORAL_PREFIX,
          findTokenType("TIMESTAMP"),
          SqlParser.TEMPORAL_PREFIX,
          findTokenType("_UTF8"),
          SqlParser.CHARACTER_SET_PREFIX,
          findTokenType("_UTF8MB4"),
          SqlParser.CHARACTER_SET_PREFIX,
          findTokenType("_BINARY"),
          SqlParser.CHARACTER_SET_PREFIX);

  private final String sql;
  private final List<Token> tokens;
  private final int[] parameterTokenIndexes;

  /**
   * A statement with its literals and parameters taken out.
   *
   * @param segments the exact text before, between and after the arguments, without the comments
   *     that precede or follow the statement
   * @param arguments one for each token that was taken out
   * @param spellings the exact text of each of those tokens
   */
  public record Normalized(
      List<String> segments, List<SqlExpression.Argument> arguments, List<String> spellings) {}

  private SqlText(String sql, List<Token> tokens, int[] parameterTokenIndexes) {
    this.sql = sql;
    this.tokens = tokens;
    this.parameterTokenIndexes = parameterTokenIndexes;
  }

  /**
   * Tokenizes a client's text, with the contents of its executable comments. Fails if one is not
   * terminated or {@code sql} exceeds {@link SqlLimits}; invalid characters fail the parser.
   */
  public static SqlText tokenize(String sql) {
    SqlLimits.checkLimit("the text length", sql.length(), SqlLimits.MAX_TEXT_LENGTH);
    return tokenizeStored(ExecutableComments.removeDelimiters(sql));
  }

  /** Tokenizes text from the catalog. Its comments were all skipped when it was stored. */
  public static SqlText tokenizeStored(String sql) {
    SqlLexer lexer = new SqlLexer(CharStreams.fromString(sql));
    List<Token> tokens = new ArrayList<>();
    IntStream.Builder parameterTokenIndexes = IntStream.builder();
    WritableToken token;
    do {
      SqlLimits.checkLimit("the token count", tokens.size(), SqlLimits.MAX_TOKEN_COUNT);
      token = (WritableToken) lexer.nextToken();
      token.setTokenIndex(tokens.size());
      if (token.getType() == QUESTION_MARK) {
        parameterTokenIndexes.add(tokens.size());
      } else if (token.getType() == SqlLexer.STRING_LITERAL && !tokens.isEmpty()) {
        WritableToken previous = (WritableToken) tokens.getLast();
        previous.setType(STRING_PREFIX_TYPES.getOrDefault(previous.getType(), previous.getType()));
      }
      tokens.add(token);
    } while (token.getType() != Token.EOF);
    return new SqlText(sql, tokens, parameterTokenIndexes.build().toArray());
  }

  /** Returns the type that ANTLR assigned to an inline keyword or punctuation mark. */
  static int findTokenType(String text) {
    return IntStream.rangeClosed(1, SqlLexer.VOCABULARY.getMaxTokenType())
        .filter(type -> ("'" + text + "'").equals(SqlLexer.VOCABULARY.getLiteralName(type)))
        .findFirst()
        .orElseThrow();
  }

  public String sql() {
    return sql;
  }

  /** Returns the tokens, of which the last is EOF. */
  List<Token> tokens() {
    return tokens;
  }

  public int getTokenCount() {
    return tokens.size();
  }

  /** Returns whether any of its queries has {@code *} or {@code table.*} as an item. */
  public boolean selectsAllColumns() {
    return IntStream.range(1, tokens.size())
        .anyMatch(
            index ->
                tokens.get(index - 1).getType() == ASTERISK
                    && SUCCESSORS_OF_ALL_COLUMNS.contains(tokens.get(index).getType()));
  }

  /** Returns whether an identifier or keyword equals {@code name}, in any letter case. */
  public boolean containsName(String name) {
    return tokens.stream().anyMatch(token -> Syntax.decodeIdentifier(token).equalsIgnoreCase(name));
  }

  public int parameterCount() {
    return parameterTokenIndexes.length;
  }

  /** Returns whether the text has nothing but whitespace, comments and semicolons. */
  public boolean isEmpty() {
    return tokens.stream().allMatch(SqlText::isTerminator);
  }

  /** Returns whether the first token is one that only a query starts with. */
  public boolean isQuery() {
    int type = tokens.getFirst().getType();
    return type == SELECT || type == WITH || type == LEFT_PARENTHESIS;
  }

  /** Returns whether a string literal has a prefix such as {@code _utf8}. */
  public boolean hasCharacterSetPrefix() {
    return tokens.stream().anyMatch(token -> token.getType() == SqlParser.CHARACTER_SET_PREFIX);
  }

  /** Splits the text at semicolons, and omits empty statements. */
  public List<SqlText> splitStatements() {
    List<SqlText> statements = new ArrayList<>();
    int first = 0;
    for (int index = 0; index < tokens.size(); index++) {
      if (!isTerminator(tokens.get(index))) {
        continue;
      }
      if (index > first) {
        boolean isWholeText = first == 0 && index >= tokens.size() - 2;
        statements.add(isWholeText ? this : tokenize(getText(getStart(first), getEnd(index - 1))));
      }
      first = index + 1;
    }
    return statements;
  }

  /** Separates the literals and parameters from the rest of the text. */
  public Normalized normalize() {
    List<String> segments = new ArrayList<>();
    List<SqlExpression.Argument> arguments = new ArrayList<>();
    List<String> spellings = new ArrayList<>();
    int segmentStart = getStart(0);
    int end = segmentStart;
    for (int index = 0; index < tokens.size() - 1; index++) {
      end = getEnd(index);
      SqlExpression.Argument argument = decodeArgument(tokens.get(index));
      if (argument != null) {
        // The marker stays in the text: ORDER BY ? sorts by a value, but ORDER BY 1 by a column.
        boolean isParameter = argument instanceof SqlExpression.Parameter;
        segments.add(getText(segmentStart, isParameter ? end : getStart(index)));
        arguments.add(argument);
        spellings.add(getText(getStart(index), end));
        segmentStart = end;
      }
    }
    segments.add(getText(segmentStart, end));
    return new Normalized(segments, arguments, spellings);
  }

  /** Returns the Constant or Parameter that {@code token} denotes, or null for other tokens. */
  SqlExpression.@Nullable Argument decodeArgument(Token token) {
    int tokenIndex = token.getTokenIndex();
    if (token.getType() == QUESTION_MARK) {
      return new SqlExpression.Parameter(
          Arrays.binarySearch(parameterTokenIndexes, tokenIndex), tokenIndex);
    }
    Object value = Syntax.decodeLiteral(token);
    return value == null ? null : new SqlExpression.Constant(value, tokenIndex);
  }

  private static boolean isTerminator(Token token) {
    return token.getType() == SEMICOLON || token.getType() == Token.EOF;
  }

  private int getStart(int tokenIndex) {
    return tokens.get(tokenIndex).getStartIndex();
  }

  private int getEnd(int tokenIndex) {
    return tokens.get(tokenIndex).getStopIndex() + 1;
  }

  /** The offsets count code points, so they are not offsets into {@link #sql}. */
  private String getText(int start, int end) {
    return tokens.getFirst().getInputStream().getText(new Interval(start, end - 1));
  }

  @Override
  public String toString() {
    return sql;
  }
}
