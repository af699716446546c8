package io.yardmaster.resultcache.keyed;

import com.google.common.collect.Lists;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import java.util.List;

/** Columns of a table, of which the one at {@code keyIndex} is the key by which rows are found. */
public record KeyedColumns(List<Column> columns, int keyIndex) {
  public Column getKey() {
    return columns.get(keyIndex);
  }

  public List<DataType> getTypes() {
    return List.copyOf(Lists.transform(columns, Column::getType));
  }

  public boolean containsColumns(KeyedColumns other) {
    return columns.containsAll(other.columns);
  }
}
