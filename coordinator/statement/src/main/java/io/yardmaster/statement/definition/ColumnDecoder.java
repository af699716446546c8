package io.yardmaster.statement.definition;

import static io.yardmaster.sql.Syntax.createUnsupportedError;
import static io.yardmaster.sql.Syntax.decodeIdentifier;
import static io.yardmaster.sql.Syntax.decodeKeyword;
import static io.yardmaster.sql.Syntax.getSourceText;
import static io.yardmaster.statement.support.Errors.checkValid;

import com.google.common.base.Enums;
import io.yardmaster.engine.type.Types;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.protocol.Aggregation;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.Literal;
import io.yardmaster.sql.grammar.SqlParser.ColumnAttributeContext;
import io.yardmaster.sql.grammar.SqlParser.ColumnDefinitionContext;
import io.yardmaster.sql.grammar.SqlParser.CommentAttributeContext;
import io.yardmaster.sql.grammar.SqlParser.DefaultAttributeContext;
import io.yardmaster.sql.grammar.SqlParser.NullabilityAttributeContext;
import io.yardmaster.statement.support.Clauses;
import java.util.Locale;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Decodes a column of CREATE TABLE or ALTER TABLE. The caller assigns its id. */
final class ColumnDecoder {
  private ColumnDecoder() {}

  static ColumnDefinition decodeColumn(ColumnDefinitionContext syntax, DefinitionOrigin origin) {
    Aggregation aggregation = decodeAggregation(syntax.aggregation);
    ColumnDefinition.Builder column = ColumnTypes.decodeType(syntax.columnType());
    if (aggregation == Aggregation.SUM) {
      column = ColumnTypes.widenForSum(column);
    }
    column
        .setName(decodeIdentifier(syntax.identifier()))
        .getColumnBuilder()
        .setAggregation(aggregation);
    DefaultAttributeContext defaultClause = null;
    for (ColumnAttributeContext attribute : syntax.columnAttribute()) {
      switch (attribute) {
        case NullabilityAttributeContext nullability ->
            column.getColumnBuilder().setNullable(nullability.not == null);
        case DefaultAttributeContext clause -> defaultClause = clause;
        case CommentAttributeContext comment ->
            column.setComment(Clauses.decodeComment(comment.commentClause()));
        default -> throw createUnsupportedError("Column attribute " + getSourceText(attribute));
      }
    }
    if (defaultClause != null) {
      applyDefault(defaultClause, column, origin); // Last, because NOT NULL may follow it.
    }
    return column.build();
  }

  /** Flink CDC omits the DEFAULT clause from its type changes, and a default cannot be removed. */
  static void inheritDefault(
      ColumnDefinitionContext syntax, ColumnDefinition current, ColumnDefinition.Builder modified) {
    if (syntax.columnAttribute().stream().anyMatch(DefaultAttributeContext.class::isInstance)) {
      return;
    }
    DataType from = current.getColumn().getType();
    DataType to = modified.getColumn().getType();
    Literal literal = current.getColumn().getDefaultValue();
    if (current.getDefaultCurrentTimestamp()) {
      modified.setDefaultCurrentTimestamp(from.equals(to));
    } else if (current.getColumn().hasDefaultValue()) {
      modified
          .getColumnBuilder()
          .setDefaultValue(
              from.equals(Types.FLOAT) && to.equals(Types.DOUBLE)
                  ? literal
                  : ColumnTypes.parseLiteral(
                      ColumnTypes.formatLiteral(literal, current),
                      modified,
                      DefinitionOrigin.STORED));
    }
  }

  private static Aggregation decodeAggregation(@Nullable Token keyword) {
    if (keyword == null) {
      return Aggregation.NO_AGGREGATION;
    }
    String name = keyword.getText().toUpperCase(Locale.ROOT);
    return Enums.getIfPresent(Aggregation.class, name)
        .toJavaUtil()
        .orElseThrow(() -> createUnsupportedError("Aggregation " + name));
  }

  private static void applyDefault(
      DefaultAttributeContext clause, ColumnDefinition.Builder column, DefinitionOrigin origin) {
    DataType type = column.getColumn().getType();
    if (clause.currentTime() != null) {
      boolean isDate = decodeKeyword(clause.currentTime().name).equals("current_date");
      checkValid(
          type.equals(isDate ? Types.DATE : Types.DATETIME),
          "%s does not fit column '%s' of type %s",
          getSourceText(clause),
          column.getName(),
          column.getDeclaredType());
      column.setDefaultCurrentTimestamp(true);
      return;
    }
    String text = Clauses.decodeConstant(clause.constantValue());
    Literal literal = ColumnTypes.parseLiteral(text, column, origin);
    if (text != null) {
      checkValid(
          column.getColumn().getAggregation() != Aggregation.SUM
              || literal.equals(ColumnTypes.parseLiteral("0", column, origin)),
          "The default of SUM column '%s' must be 0 or NULL, not %s",
          column.getName(),
          text);
      column.getColumnBuilder().setDefaultValue(literal);
    }
  }
}
