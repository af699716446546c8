package io.yardmaster.statement.definition;

import com.google.common.base.Ascii;
import io.yardmaster.cluster.IndexEntries;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.sql.SqlTextParser;
import io.yardmaster.sql.Syntax;
import io.yardmaster.sql.grammar.SqlParser;
import io.yardmaster.statement.support.Clauses;
import io.yardmaster.statement.support.Tables;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * One INDEX clause of a table.
 *
 * @param kind in upper case
 */
public record DeclaredIndex(
    String name, List<ColumnDefinition> columns, String kind, boolean hasParser, String comment) {
  /** Each of them finds equal values, which is all that a stored index does. */
  private static final Set<String> SUPPORTED_KINDS = Set.of("INVERTED", "BITMAP", "BTREE", "HASH");

  public static List<DeclaredIndex> listIndexes(TableDefinition table, SqlTextParser parser) {
    return table.getIndexClausesList().stream()
        .map(clause -> decodeIndex(IndexClauses.parseIndex(clause, parser), table))
        .toList();
  }

  /** Returns the id of its first column. */
  public int getColumnId() {
    return columns.getFirst().getColumn().getColumnId();
  }

  /** Returns why the clause can have no stored index, if there is a reason. */
  public Optional<String> findUnsupportedReason(TableDefinition table) {
    if (!SUPPORTED_KINDS.contains(kind)) {
      return Optional.of("USING %s is not supported".formatted(kind));
    }
    if (hasParser) {
      return Optional.of("full-text indexes are not supported");
    }
    return columns.size() > 1
        ? Optional.of("indexes of several columns are not supported")
        : IndexEntries.findUnsupportedReason(table, columns.getFirst().getColumn());
  }

  private static DeclaredIndex decodeIndex(
      SqlParser.IndexDefinitionContext syntax, TableDefinition table) {
    SqlParser.IndexOptionsContext options = syntax.indexOptions();
    return new DeclaredIndex(
        Syntax.decodeIdentifier(syntax.name),
        Syntax.decodeIdentifiers(options.identifierList()).stream()
            .map(name -> Tables.getColumn(table, name))
            .toList(),
        options.kind == null
            ? "INVERTED"
            : Ascii.toUpperCase(Syntax.decodeIdentifier(options.kind)),
        options.propertiesClause() != null
            && options.propertiesClause().propertyList().property().stream()
                .anyMatch(DeclaredIndex::isParser),
        options.commentClause() == null ? "" : Clauses.decodeComment(options.commentClause()));
  }

  /**
   * Earlier releases stored any properties, so they are not decoded as those of a new statement.
   */
  private static boolean isParser(SqlParser.PropertyContext property) {
    return property.key.getText().matches("(?i).(parser|analyzer).")
        && !property.constantValue().getText().matches("(?i).none.");
  }
}
