package io.yardmaster.storagenode.rowset;

import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.type.Values;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Valid column definitions with distinct ids. Immutable. */
public final class ColumnList {
  private final List<Column> columns;
  private final List<DataType> types = new ArrayList<>();
  private final Map<Integer, Integer> indexesById = new HashMap<>();

  /** Throws INVALID_ARGUMENT if a definition is invalid. */
  public ColumnList(List<Column> columns) {
    this.columns = List.copyOf(columns);
    for (Column column : columns) {
      if (column.getColumnId() < 0 || indexesById.put(column.getColumnId(), types.size()) != null) {
        throw EngineException.invalidArgument(
            "column_id=%d is negative or listed twice".formatted(column.getColumnId()));
      }
      types.add(Types.validate(column.getType()));
      getDefaultValue(column);
    }
  }

  /** Returns the default as one of the engine's objects, or throws INVALID_ARGUMENT. */
  public static @Nullable Object getDefaultValue(Column column) {
    return Values.fromLiteral(column.getDefaultValue(), column.getType());
  }

  public int size() {
    return columns.size();
  }

  public Column get(int index) {
    return columns.get(index);
  }

  public List<Column> asList() {
    return columns;
  }

  public List<DataType> getTypes() {
    return types;
  }

  /** Returns -1 if no column has {@code columnId}. */
  public int indexOf(int columnId) {
    return indexesById.getOrDefault(columnId, -1);
  }
}
