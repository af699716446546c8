package io.yardmaster.statement.routineload;

import static io.yardmaster.sql.Syntax.createUnsupportedError;
import static io.yardmaster.sql.Syntax.decodeIdentifier;
import static io.yardmaster.sql.Syntax.decodeString;
import static io.yardmaster.sql.Syntax.getSourceText;
import static io.yardmaster.statement.support.Errors.checkValid;

import com.google.common.collect.Lists;
import io.yardmaster.sql.Syntax;
import io.yardmaster.sql.grammar.SqlParser.CreateRoutineLoadContext;
import io.yardmaster.sql.grammar.SqlParser.LoadClauseContext;
import io.yardmaster.sql.grammar.SqlParser.LoadColumnContext;
import io.yardmaster.sql.grammar.SqlParser.PropertyContext;
import io.yardmaster.sql.grammar.SqlParser.PropertyListContext;
import io.yardmaster.statement.support.Clauses;
import io.yardmaster.statement.support.SqlQuoting;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Decodes the clauses of CREATE ROUTINE LOAD into the Stream Load headers that they stand for. */
final class LoadClauses {
  private LoadClauses() {}

  static Map<String, String> decodeHeaders(CreateRoutineLoadContext create) {
    Map<String, String> headers = new TreeMap<>();
    if (create.mergeType != null) {
      headers.put("merge_type", Syntax.decodeKeyword(create.mergeType));
    }
    for (LoadClauseContext clause : create.loadClause()) {
      Map.Entry<String, String> header = decodeClause(clause);
      checkValid(
          headers.put(header.getKey(), header.getValue()) == null,
          "The clause %s is given twice",
          clause.start.getText());
    }
    checkValid(
        headers.containsKey("delete") == "merge".equals(headers.get("merge_type")),
        "WITH MERGE and DELETE ON need each other");
    return headers;
  }

  /** Unlike those of a table, these values keep their white space, as a password may have some. */
  static Map<String, String> decodeSource(@Nullable PropertyListContext list) {
    Map<String, String> properties = Clauses.decodePropertyList(list);
    for (PropertyContext property : list == null ? List.<PropertyContext>of() : list.property()) {
      String key = decodeString(property.key).strip().toLowerCase(Locale.ROOT);
      if (key.endsWith(".password") && property.constantValue().STRING_LITERAL() != null) {
        properties.put(key, decodeString(property.constantValue().start));
      }
    }
    return properties;
  }

  private static Map.Entry<String, String> decodeClause(LoadClauseContext clause) {
    if (clause.preceding != null) {
      throw createUnsupportedError("PRECEDING FILTER (WHERE can read the same fields)");
    }
    if (clause.temporary != null) {
      throw createUnsupportedError("TEMPORARY PARTITION in a routine load");
    }
    if (clause.separator != null) {
      return Map.entry("column_separator", decodeSeparator(clause.separator));
    }
    if (clause.where != null) {
      return Map.entry("where", getSourceText(clause.where));
    }
    if (clause.delete != null) {
      return Map.entry("delete", getSourceText(clause.delete));
    }
    if (clause.sequence != null) {
      return Map.entry("function_column.sequence_col", decodeIdentifier(clause.sequence));
    }
    if (clause.partitionSelection() != null) {
      return Map.entry(
          "partitions",
          String.join(",", Clauses.decodePartitionNames(clause.partitionSelection())));
    }
    return Map.entry(
        "columns",
        String.join(",", Lists.transform(clause.loadColumn(), LoadClauses::formatColumn)));
  }

  /** As in Doris, "\x01" is a byte, although a string would drop that backslash. */
  private static String decodeSeparator(Token literal) {
    String text = literal.getText().substring(1, literal.getText().length() - 1);
    checkValid(!text.isEmpty(), "COLUMNS TERMINATED BY needs a separator");
    return text.matches("\\\\[xX]\\p{XDigit}+") ? text : decodeString(literal);
  }

  private static String formatColumn(LoadColumnContext column) {
    String name = SqlQuoting.quoteIdentifier(decodeIdentifier(column.identifier()));
    return column.expression() == null ? name : name + "=" + getSourceText(column.expression());
  }
}
