package io.yardmaster.planner.binder;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.expression.Expr;
import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.rel.RelNode;

/** An operator tree, and the names for its columns. It may have columns that no field refers to. */
record Relation(RelNode node, List<Field> fields) {
  List<Expr> getValues() {
    return fields.stream().map(Field::value).toList();
  }

  /**
   * Returns this relation under another name, and with {@code columnNames} unless that is empty.
   */
  Relation rename(List<String> qualifier, List<String> columnNames) {
    if (!columnNames.isEmpty()) {
      checkFieldCount("Table '%s'".formatted(String.join(".", qualifier)), columnNames.size());
    }
    List<Field> renamed = new ArrayList<>();
    for (Field field : fields) {
      String name = columnNames.isEmpty() ? field.name() : columnNames.get(renamed.size());
      renamed.add(new Field(qualifier, name, field.value(), field.origin(), field.visibility()));
    }
    return new Relation(node, renamed);
  }

  void checkFieldCount(String description, int expectedCount) {
    if (fields.size() != expectedCount) {
      throw new YardmasterException(
          ErrorCode.TYPE_MISMATCH,
          "%s has %d columns, expected %d".formatted(description, fields.size(), expectedCount));
    }
  }
}
