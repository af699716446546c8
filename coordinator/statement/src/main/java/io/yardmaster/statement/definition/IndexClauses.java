package io.yardmaster.statement.definition;

import static io.yardmaster.sql.Syntax.decodeIdentifier;
import static io.yardmaster.sql.Syntax.decodeIdentifiers;
import static io.yardmaster.sql.Syntax.getSourceText;

import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.sql.SqlText;
import io.yardmaster.sql.SqlTextParser;
import io.yardmaster.sql.grammar.SqlParser;
import io.yardmaster.sql.grammar.SqlParser.IndexDefinitionContext;
import io.yardmaster.statement.support.SqlQuoting;
import io.yardmaster.statement.support.Tables;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Edits INDEX clauses, which a definition keeps as text. See {@link DeclaredIndex}. */
final class IndexClauses {
  private IndexClauses() {}

  static void addIndex(
      TableDefinition.Builder table, String name, SqlParser.IndexOptionsContext options) {
    decodeIdentifiers(options.identifierList())
        .forEach(column -> Tables.getColumnIndex(table, column));
    table.addIndexClauses(formatIndex(name, options, UnaryOperator.identity()));
  }

  /** Returns the clauses of the indexes that are not called {@code name}. */
  static List<String> listOtherClauses(
      TableDefinition.Builder table, String name, SqlTextParser parser) {
    return table.getIndexClausesList().stream()
        .filter(clause -> !decodeIdentifier(parseIndex(clause, parser).name).equalsIgnoreCase(name))
        .toList();
  }

  static IndexDefinitionContext parseIndex(String clause, SqlTextParser parser) {
    return parser
        .parse(SqlText.tokenizeStored(clause), SqlParser::standaloneIndex)
        .indexDefinition();
  }

  private static String formatIndex(
      String name, SqlParser.IndexOptionsContext index, UnaryOperator<List<String>> columnMapping) {
    StringJoiner text =
        new StringJoiner(" ")
            .add("INDEX")
            .add(SqlQuoting.quoteIdentifier(name))
            .add(
                SqlQuoting.quoteIdentifiers(
                    columnMapping.apply(decodeIdentifiers(index.identifierList()))));
    if (index.kind != null) {
      text.add("USING").add(index.kind.getText());
    }
    Stream.of(index.propertiesClause(), index.commentClause())
        .filter(Objects::nonNull)
        .forEach(clause -> text.add(getSourceText(clause)));
    return text.toString();
  }

  /** Follows a renamed or dropped column. An index that loses all its columns is removed. */
  static void mapColumns(
      TableDefinition.Builder table,
      SqlTextParser parser,
      UnaryOperator<List<String>> columnMapping) {
    List<String> clauses =
        table.getIndexClausesList().stream()
            .map(clause -> parseIndex(clause, parser))
            .filter(
                index ->
                    !columnMapping
                        .apply(decodeIdentifiers(index.indexOptions().identifierList()))
                        .isEmpty())
            .map(
                index ->
                    formatIndex(decodeIdentifier(index.name), index.indexOptions(), columnMapping))
            .toList();
    table.clearIndexClauses().addAllIndexClauses(clauses);
  }
}
