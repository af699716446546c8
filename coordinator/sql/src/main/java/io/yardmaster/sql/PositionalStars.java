package io.yardmaster.sql;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import io.yardmaster.sql.grammar.SqlLexer;
import io.yardmaster.sql.grammar.SqlParser;
import io.yardmaster.sql.grammar.SqlParser.AllColumnsContext;
import io.yardmaster.sql.grammar.SqlParser.DerivedRelationContext;
import io.yardmaster.sql.grammar.SqlParser.ExpressionContext;
import io.yardmaster.sql.grammar.SqlParser.InSubqueryContext;
import io.yardmaster.sql.grammar.SqlParser.NamedQueryContext;
import io.yardmaster.sql.grammar.SqlParser.NestedTermContext;
import io.yardmaster.sql.grammar.SqlParser.QueryContext;
import io.yardmaster.sql.grammar.SqlParser.SelectContext;
import io.yardmaster.sql.grammar.SqlParser.SelectTermContext;
import io.yardmaster.sql.grammar.SqlParser.SetOperationContext;
import io.yardmaster.sql.grammar.SqlParser.StandaloneQueryContext;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.tree.Tree;
import org.antlr.v4.runtime.tree.Trees;
import org.jspecify.annotations.Nullable;

/** Finds out from the text of a view whether the order of the columns of a {@code *} matters. */
public final class PositionalStars {
  private PositionalStars() {}

  /**
   * Returns whether a column list, a set operation, an ordinal or IN takes a select list with a
   * {@code *} by position. {@code hasColumnList} says whether the view itself has such a list.
   */
  public static boolean containsAny(SqlTextParser parser, SqlText text, boolean hasColumnList) {
    return streamDescendants(
            parser.parse(text, SqlParser::standaloneQuery), AllColumnsContext.class)
        .anyMatch(star -> isPositional(star, hasColumnList));
  }

  private static boolean isPositional(AllColumnsContext star, boolean hasColumnList) {
    for (ParserRuleContext node = star.getParent(); ; node = node.getParent()) {
      switch (node) {
        case SelectContext select when containsOrdinal(select.groupBy()) -> {
          return true;
        }
        case QueryContext query when containsOrdinal(query.orderBy()) -> {
          return true;
        }
        case SelectContext _, QueryContext _, SelectTermContext _, NestedTermContext _ -> {}
        case NamedQueryContext query -> {
          return query.identifierList() != null;
        }
        case DerivedRelationContext relation -> {
          return relation.identifierList() != null;
        }
        case StandaloneQueryContext _ -> {
          return hasColumnList;
        }
        default -> {
          return node instanceof SetOperationContext || node instanceof InSubqueryContext;
        }
      }
    }
  }

  /** An integer that is a function's argument counts too. */
  private static boolean containsOrdinal(@Nullable ParserRuleContext clause) {
    return clause != null
        && streamDescendants(clause, ExpressionContext.class)
            .anyMatch(
                expression ->
                    expression.getStart().equals(expression.getStop())
                        && expression.getStart().getType() == SqlLexer.INTEGER_LITERAL);
  }

  private static <T> Stream<T> streamDescendants(Tree root, Class<T> type) {
    return Streams.stream(Traverser.<Tree>forTree(Trees::getChildren).breadthFirst(root))
        .filter(type::isInstance)
        .map(type::cast);
  }
}
