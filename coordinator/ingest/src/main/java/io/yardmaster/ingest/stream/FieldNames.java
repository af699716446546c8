package io.yardmaster.ingest.stream;

import io.yardmaster.ingest.format.InputFormat;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.ColumnDefinition;
import java.util.ArrayList;
import java.util.List;

/**
 * The names of the fields in the rows of a Stream Load.
 *
 * @param explicit whether the header columns lists them; otherwise they are the table's columns
 */
record FieldNames(List<String> names, boolean explicit) {
  static FieldNames of(Table table, StreamLoadOptions options) {
    List<String> names = new ArrayList<>();
    for (ColumnItem item : options.mapping().columns()) {
      if (item.expression() == null) {
        names.add(item.name());
      }
    }
    boolean explicit = !names.isEmpty();
    for (ColumnDefinition column : table.definition().getColumnsList()) {
      if (!explicit && !column.getHidden()) {
        names.add(column.getName());
      }
    }
    // A list of fields by position is complete: a row with one more field is rejected.
    if (!explicit
        || (options.format() instanceof InputFormat.Json json && json.paths().isEmpty())) {
      for (String name : options.mapping().hiddenColumns()) {
        // Flink names the delete marker for every table, and sends it only to those that have one.
        if (table.findColumn(name).isPresent()
            && names.stream().noneMatch(name::equalsIgnoreCase)) {
          names.add(name);
        }
      }
    }
    return new FieldNames(names, explicit);
  }
}
