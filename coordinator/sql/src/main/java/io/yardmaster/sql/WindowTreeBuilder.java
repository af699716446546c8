package io.yardmaster.sql;

import io.yardmaster.sql.grammar.SqlParser;
import io.yardmaster.sql.tree.WindowDefinition;
import io.yardmaster.sql.tree.WindowDefinition.Frame;
import org.antlr.v4.runtime.ParserRuleContext;

/** Converts the parse tree of an OVER clause. */
final class WindowTreeBuilder {
  private WindowTreeBuilder() {}

  static WindowDefinition buildWindow(
      SqlParser.FunctionCallContext call, SyntaxTreeBuilder queries) {
    SqlParser.WindowContext window =
        call.window() == null ? findNamedWindow(call.identifier()) : call.window();
    queries.countWindowTokens(window);
    return queries.buildNested(
        1,
        () ->
            new WindowDefinition(
                queries.buildExpressions(window.expressionList()),
                queries.buildSortItems(window.orderBy()),
                window.frame() == null ? Frame.DEFAULT : buildFrame(window.frame())));
  }

  /** A reference inside a WINDOW clause is not resolved, so that no definition is recursive. */
  private static SqlParser.WindowContext findNamedWindow(SqlParser.IdentifierContext reference) {
    String name = Syntax.decodeIdentifier(reference);
    ParserRuleContext ancestor = reference;
    while (ancestor != null
        && !(ancestor instanceof SqlParser.SelectContext)
        && !(ancestor instanceof SqlParser.NamedWindowContext)) {
      ancestor =
          ancestor instanceof SqlParser.OrderByContext
                  && ancestor.getParent() instanceof SqlParser.QueryContext query
                  && query.queryTerm() instanceof SqlParser.SelectTermContext term
              ? term.select()
              : ancestor.getParent();
    }
    if (ancestor instanceof SqlParser.SelectContext select) {
      for (SqlParser.NamedWindowContext definition : select.namedWindow()) {
        if (Syntax.decodeIdentifier(definition.identifier()).equalsIgnoreCase(name)) {
          return definition.window();
        }
      }
    }
    throw Syntax.createSyntaxError(reference.start, "window '%s' is not defined".formatted(name));
  }

  private static Frame buildFrame(SqlParser.FrameContext context) {
    long lowerOffset = decodeOffset(context.lower);
    long upperOffset = context.upper == null ? 0 : decodeOffset(context.upper);
    if (lowerOffset > upperOffset
        || lowerOffset == Frame.UNBOUNDED_FOLLOWING
        || upperOffset == Frame.UNBOUNDED_PRECEDING) {
      throw Syntax.createSyntaxError(context.start, "the frame starts after it ends");
    }
    return new Frame(Syntax.decodeKeyword(context.unit).equals("rows"), lowerOffset, upperOffset);
  }

  private static long decodeOffset(SqlParser.FrameBoundContext bound) {
    if (bound.direction == null) {
      return 0;
    }
    boolean isPreceding = Syntax.decodeKeyword(bound.direction).equals("preceding");
    if (bound.INTEGER_LITERAL() == null) {
      return isPreceding ? Frame.UNBOUNDED_PRECEDING : Frame.UNBOUNDED_FOLLOWING;
    }
    int distance = Syntax.decodeInt(bound.start);
    return isPreceding ? -distance : distance;
  }
}
