package io.yardmaster.planner.binder;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.Expr.ColumnReference;
import io.yardmaster.planner.context.NamedColumn;
import io.yardmaster.planner.expression.Coercions;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.planner.plan.ResultColumn;
import io.yardmaster.protocol.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A name that a query can refer to.
 *
 * @param qualifier the database and table, the table's alias, or nothing
 * @param value an expression over the columns of the relation that has this field
 */
record Field(
    List<String> qualifier,
    String name,
    Expr value,
    ResultColumn.@Nullable Origin origin,
    Visibility visibility) {

  enum Visibility {
    VISIBLE,
    /** A column that must be named, like the delete marker. */
    NOT_IN_STAR,
    /** One side of a USING column. Without a qualifier, the name means the merged column. */
    QUALIFIED_ONLY
  }

  Field(String name, Expr value) {
    this(List.of(), name, value, null, Visibility.VISIBLE);
  }

  static List<Field> createFields(List<String> qualifier, List<NamedColumn> columns) {
    List<Field> fields = new ArrayList<>();
    for (NamedColumn column : columns) {
      Expr value = new ColumnReference(fields.size(), column.type());
      fields.add(new Field(qualifier, column.name(), value, null, Visibility.VISIBLE));
    }
    return fields;
  }

  /** A column of untyped NULLs stays untyped, so that it can still take the type of another. */
  static Expr referenceColumn(int index, DataType type) {
    return type.equals(Coercions.UNKNOWN)
        ? Expressions.UNTYPED_NULL
        : new ColumnReference(index, type);
  }

  boolean matchesQualifier(List<String> prefix, BiPredicate<String, String> areEqual) {
    if (prefix.isEmpty()) {
      return visibility != Visibility.QUALIFIED_ONLY;
    }
    if (prefix.size() == 3 && prefix.getFirst().equalsIgnoreCase(TableBinder.CATALOG_NAME)) {
      return matchesQualifier(prefix.subList(1, 3), areEqual);
    }
    int offset = qualifier.size() - prefix.size();
    return offset >= 0
        && IntStream.range(0, prefix.size())
            .allMatch(index -> areEqual.test(prefix.get(index), qualifier.get(offset + index)));
  }

  Field mapValue(UnaryOperator<Expr> mapping) {
    return new Field(qualifier, name, mapping.apply(value), origin, visibility);
  }

  /** Returns the one of {@code fields} that {@code name} denotes, or null if none does. */
  static @Nullable Field findField(List<Field> fields, List<String> name) {
    return findField(fields, name, String::equalsIgnoreCase);
  }

  /** {@code areEqual} compares the parts of qualifiers. */
  static @Nullable Field findField(
      List<Field> fields, List<String> name, BiPredicate<String, String> areEqual) {
    List<String> prefix = name.subList(0, name.size() - 1);
    Field match = null;
    for (Field field : fields) {
      if (field.name.equalsIgnoreCase(name.getLast()) && field.matchesQualifier(prefix, areEqual)) {
        if (match != null) {
          throw createAmbiguityError(String.join(".", name));
        }
        match = field;
      }
    }
    return match;
  }

  static YardmasterException createAmbiguityError(String name) {
    return new YardmasterException(
        ErrorCode.AMBIGUOUS_COLUMN, "Column '%s' is ambiguous".formatted(name));
  }
}
