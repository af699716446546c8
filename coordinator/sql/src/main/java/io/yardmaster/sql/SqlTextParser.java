package io.yardmaster.sql;

import static io.yardmaster.sql.SqlText.LEFT_PARENTHESIS;
import static io.yardmaster.sql.SqlText.RIGHT_PARENTHESIS;

import io.yardmaster.admission.RequestControl;
import io.yardmaster.sql.grammar.SqlParser;
import io.yardmaster.sql.tree.Query;
import io.yardmaster.sql.tree.SqlExpression;
import java.util.Map;
import java.util.function.Function;
import org.antlr.v4.runtime.BailErrorStrategy;
import org.antlr.v4.runtime.CommonTokenStream;
import org.antlr.v4.runtime.InputMismatchException;
import org.antlr.v4.runtime.ListTokenSource;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.RecognitionException;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.atn.PredictionMode;
import org.antlr.v4.runtime.misc.IntervalSet;
import org.antlr.v4.runtime.misc.ParseCancellationException;

/**
 * Runs the generated parser within {@link SqlLimits}. Thread-safe. Share one instance, because it
 * holds the prediction cache that makes parsing fast.
 */
public final class SqlTextParser {

  private static final int CASE = SqlText.findTokenType("CASE");
  private static final int END = SqlText.findTokenType("END");

  /** A level of nesting takes at most this many rule invocations. */
  private static final int RULES_PER_NESTING_LEVEL = 16;

  private final PredictionCache predictionCache = new PredictionCache();

  public Query parseQuery(SqlText text) {
    return new SyntaxTreeBuilder(text).buildQuery(parse(text, SqlParser::standaloneQuery).query());
  }

  /** Parses the query of a view, which an earlier version may have accepted. */
  public Query parseStoredQuery(SqlText text) {
    return new SyntaxTreeBuilder(text, /* isStored= */ true)
        .buildQuery(parse(text, SqlParser::standaloneQuery).query());
  }

  /**
   * Returns an equivalent for each token of a stored query that a client's text may not contain, by
   * the token's offset in code points.
   */
  public Map<Integer, String> findTokenReplacements(SqlText text) {
    return visitStoredQuery(text).getReplacementsByOffset();
  }

  /**
   * Returns the derived names of a stored query, by the offset of their expression's last code
   * point.
   */
  public Map<Integer, DerivedName> findDerivedNames(SqlText text) {
    return visitStoredQuery(text).getDerivedNamesByStopOffset();
  }

  private SyntaxTreeBuilder visitStoredQuery(SqlText text) {
    SyntaxTreeBuilder builder = new SyntaxTreeBuilder(text, /* isStored= */ true);
    var _ = builder.buildQuery(parse(text, SqlParser::standaloneQuery).query());
    return builder;
  }

  public SqlExpression parseExpression(SqlText text) {
    return new SyntaxTreeBuilder(text)
        .buildExpression(parse(text, SqlParser::standaloneExpression).expression());
  }

  /** Parses {@code text} with {@code rule}, which must end in EOF. */
  public <T extends ParserRuleContext> T parse(SqlText text, Function<SqlParser, T> rule) {
    checkNestingDepth(text);
    return DeepRecursion.runPass(() -> runParser(text, rule));
  }

  private <T extends ParserRuleContext> T runParser(SqlText text, Function<SqlParser, T> rule) {
    try {
      return rule.apply(createParser(text, PredictionMode.SLL));
    } catch (ParseCancellationException _) {
      // SLL is fast but rejects some valid input. Only full LL prediction proves an error.
      try {
        return rule.apply(createParser(text, PredictionMode.LL));
      } catch (ParseCancellationException e) {
        if (e.getCause() instanceof RecognitionException cause) {
          UnsupportedClauses.checkFailure(text.tokens(), cause.getOffendingToken());
          throw Syntax.createSyntaxError(cause.getOffendingToken(), describeError(cause));
        }
        throw e;
      }
    }
  }

  /** Runs before the parser, whose look-ahead is quadratic in the nesting depth. */
  private static void checkNestingDepth(SqlText text) {
    int depth = 0;
    for (Token token : text.tokens()) {
      if (token.getType() == LEFT_PARENTHESIS || token.getType() == CASE) {
        SqlLimits.checkLimit("the nesting depth", ++depth, SqlLimits.MAX_NESTING_DEPTH);
      } else if ((token.getType() == RIGHT_PARENTHESIS || token.getType() == END) && depth > 0) {
        depth--;
      }
    }
  }

  private SqlParser createParser(SqlText text, PredictionMode mode) {
    SqlParser parser = new DepthLimitedParser(text);
    parser.setInterpreter(predictionCache.createSimulator(parser, text.tokens().size()));
    parser.getInterpreter().setPredictionMode(mode);
    parser.removeErrorListeners();
    parser.setErrorHandler(new BailErrorStrategy());
    return parser;
  }

  private static String describeError(RecognitionException error) {
    IntervalSet expected = error.getExpectedTokens();
    if (error instanceof InputMismatchException
        && expected.size() == 1
        && !expected.contains(Token.EOF)) {
      return "expected " + expected.toString(SqlParser.VOCABULARY);
    }
    return switch (error.getOffendingToken().getType()) {
      case Token.EOF -> "unexpected end of the statement";
      case SqlParser.UNTERMINATED_STRING -> "unterminated string";
      case SqlParser.UNTERMINATED_COMMENT -> "unterminated comment";
      case SqlParser.UNEXPECTED_CHARACTER -> "unterminated backtick or invalid character";
      default ->
          isReservedWord(error.getOffendingToken())
              ? "unexpected token; a reserved word needs backticks to be used as a name"
              : "unexpected token";
    };
  }

  private static boolean isReservedWord(Token token) {
    return token.getText().matches("[A-Za-z_]+")
        && !SqlParser._ATN
            .nextTokens(SqlParser._ATN.ruleToStartState[SqlParser.RULE_unreservedWord])
            .contains(token.getType());
  }

  /** Bounds the recursion that needs no parentheses, such as that of NOT, INTERVAL and signs. */
  private static final class DepthLimitedParser extends SqlParser {
    /** A check reads the clock, which takes as long as parsing a literal. */
    private static final int TOKENS_PER_CHECK = 16;

    private int depth;

    DepthLimitedParser(SqlText text) {
      super(new CommonTokenStream(new ListTokenSource(text.tokens())));
    }

    @Override
    public void enterRule(ParserRuleContext context, int state, int ruleIndex) {
      incrementDepth();
      super.enterRule(context, state, ruleIndex);
    }

    @Override
    public void enterRecursionRule(
        ParserRuleContext context, int state, int ruleIndex, int precedence) {
      incrementDepth();
      super.enterRecursionRule(context, state, ruleIndex, precedence);
    }

    @Override
    public Token consume() {
      if (getCurrentToken().getTokenIndex() % TOKENS_PER_CHECK == 0) {
        RequestControl.checkCurrent();
      }
      return super.consume();
    }

    @Override
    public void exitRule() {
      depth--;
      super.exitRule();
    }

    @Override
    public void unrollRecursionContexts(ParserRuleContext parent) {
      depth--;
      super.unrollRecursionContexts(parent);
    }

    private void incrementDepth() {
      int nestingDepth = ++depth / RULES_PER_NESTING_LEVEL - 1;
      SqlLimits.checkLimit("the nesting depth", nestingDepth, SqlLimits.MAX_NESTING_DEPTH);
    }
  }
}
