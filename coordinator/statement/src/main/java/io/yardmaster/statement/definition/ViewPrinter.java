package io.yardmaster.statement.definition;

import static io.yardmaster.sql.Syntax.decodeIdentifier;
import static io.yardmaster.sql.Syntax.decodeName;
import static io.yardmaster.statement.support.SqlQuoting.quoteIdentifier;
import static io.yardmaster.statement.support.SqlQuoting.quoteIdentifiers;
import static io.yardmaster.statement.support.SqlQuoting.quoteString;

import com.google.common.base.Suppliers;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.proto.ViewDefinition;
import io.yardmaster.sql.DerivedName;
import io.yardmaster.sql.SqlText;
import io.yardmaster.sql.SqlTextParser;
import io.yardmaster.sql.grammar.SqlLexer;
import io.yardmaster.sql.grammar.SqlParser;
import io.yardmaster.sql.grammar.SqlParser.NamedQueryContext;
import io.yardmaster.sql.grammar.SqlParser.NamedRelationContext;
import io.yardmaster.sql.grammar.SqlParser.QueryContext;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.CharStream;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.misc.Interval;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.Trees;

/** Prints the statement that recreates a view, for a session that uses the view's database. */
public final class ViewPrinter {
  /** Only a query with one of these words needs to be parsed for token replacements. */
  private static final Pattern STORED_FORM_KEYWORD = Pattern.compile("(?i)group_concat|join");

  private ViewPrinter() {}

  /** {@code database} contains {@code view}, and {@code query} is the view's tokenized text. */
  public static String formatView(ViewDefinition view, String database, SqlText query) {
    Set<Integer> qualifierOffsets =
        view.getDefaultDatabase().equals(database) ? Set.of() : findUnqualifiedTables(query);
    return "CREATE VIEW "
        + quoteIdentifier(view.getName())
        + (view.getColumnNamesCount() == 0 ? "" : " " + quoteIdentifiers(view.getColumnNamesList()))
        + (view.getComment().isEmpty() ? "" : " COMMENT " + quoteString(view.getComment()))
        + " AS "
        + formatQuery(view, query, qualifierOffsets, findTokenReplacements(view, query));
  }

  private static Map<Integer, String> findTokenReplacements(ViewDefinition view, SqlText query) {
    if (!STORED_FORM_KEYWORD.matcher(view.getQueryText()).find()) {
      return Map.of();
    }
    return parseOrGetEmpty(() -> new SqlTextParser().findTokenReplacements(query));
  }

  private static <T> Map<Integer, T> parseOrGetEmpty(Supplier<Map<Integer, T>> parser) {
    try {
      return parser.get();
    } catch (YardmasterException _) {
      return Map.of(); // An adopted view may be invalid, and its text is needed to rewrite it.
    }
  }

  /**
   * Omits comments, because a dump puts the query inside an executable comment. A column whose name
   * derives from text that is printed differently gets that name as its alias.
   */
  private static String formatQuery(
      ViewDefinition view,
      SqlText query,
      Set<Integer> qualifierOffsets,
      Map<Integer, String> replacementsByOffset) {
    CharStream input = CharStreams.fromString(view.getQueryText());
    SqlLexer lexer = new SqlLexer(input);
    StringBuilder text = new StringBuilder();
    Supplier<Map<Integer, DerivedName>> derivedNames =
        Suppliers.memoize(() -> parseOrGetEmpty(() -> new SqlTextParser().findDerivedNames(query)));
    int previousEnd = 0;
    int lastChangeOffset = -1;
    for (Token token = lexer.nextToken(); token.getType() != Token.EOF; token = lexer.nextToken()) {
      String gap = input.getText(new Interval(previousEnd, token.getStartIndex() - 1));
      text.append(gap.isBlank() ? gap : " ");
      if (!gap.isBlank()) {
        lastChangeOffset = previousEnd;
      }
      // Stored text can have two adjacent minus signs, which start a comment in a client's text.
      if (token.getText().startsWith("-")
          && !text.isEmpty()
          && text.charAt(text.length() - 1) == '-') {
        text.append(' ');
        lastChangeOffset = previousEnd - 1;
      }
      if (qualifierOffsets.contains(token.getStartIndex())) {
        text.append(quoteIdentifier(view.getDefaultDatabase())).append('.');
        lastChangeOffset = token.getStartIndex();
      }
      text.append(replacementsByOffset.getOrDefault(token.getStartIndex(), token.getText()));
      if (replacementsByOffset.containsKey(token.getStartIndex())) {
        lastChangeOffset = token.getStartIndex();
      }
      DerivedName derivedName =
          lastChangeOffset < 0 ? null : derivedNames.get().get(token.getStopIndex());
      if (derivedName != null && lastChangeOffset >= derivedName.startOffset()) {
        text.append(" AS ").append(quoteIdentifier(derivedName.name()));
      }
      previousEnd = token.getStopIndex() + 1;
    }
    return text.toString();
  }

  /** Returns the offsets of the names that resolve in the view's default database. */
  private static Set<Integer> findUnqualifiedTables(SqlText query) {
    ParseTree tree = new SqlTextParser().parse(query, SqlParser::standaloneQuery);
    Set<Integer> offsets = new HashSet<>();
    for (ParseTree node : Trees.findAllRuleNodes(tree, SqlParser.RULE_relation)) {
      if (node instanceof NamedRelationContext relation) {
        List<String> name = decodeName(relation.qualifiedName());
        if (name.size() == 1 && !isCommonTable(name.getFirst(), relation)) {
          offsets.add(relation.start.getStartIndex());
        }
      }
    }
    return offsets;
  }

  /** A common table is visible from the end of its definition to the end of its query. */
  private static boolean isCommonTable(String name, NamedRelationContext reference) {
    for (ParserRuleContext node = reference; node != null; node = node.getParent()) {
      if (node instanceof QueryContext query) {
        for (NamedQueryContext definition : query.namedQuery()) {
          if (definition.stop.getTokenIndex() < reference.start.getTokenIndex()
              && decodeIdentifier(definition.identifier()).equalsIgnoreCase(name)) {
            return true;
          }
        }
      }
    }
    return false;
  }
}
