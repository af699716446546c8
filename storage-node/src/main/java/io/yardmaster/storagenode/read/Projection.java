package io.yardmaster.storagenode.read;

import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import io.yardmaster.storagenode.rowset.ColumnList;
import io.yardmaster.storagenode.rowset.Layout;
import io.yardmaster.storagenode.rowset.ReplicaSchema;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * The columns that a read decodes: the key columns if it merges, then those that it returns, then
 * those that only folds and delete predicates need. Not thread-safe.
 */
final class Projection {
  private final List<Column> columns = new ArrayList<>();
  private final Map<Integer, Integer> indexesById = new HashMap<>();
  private final int[] outputIndexes;
  private final IdentityHashMap<Layout, int[]> storedIndexes = new IdentityHashMap<>(2);
  private final Map<Integer, Vector> defaults = new HashMap<>();
  private final ReplicaSchema schema;

  private final int deleteMarkerIndex;
  private final int sequenceIndex;

  Projection(ReplicaSchema schema, ColumnList outputColumns, boolean merges) {
    this.schema = schema;

    if (merges) {
      schema.getKeyColumns().forEach(this::addColumn);
    }
    outputIndexes = new int[outputColumns.size()];
    for (int index = 0; index < outputIndexes.length; index++) {
      schema.checkColumn(outputColumns.get(index));
      outputIndexes[index] = addColumn(outputColumns.get(index));
    }
    Column marker = schema.deleteMarkerColumn();
    Column sequence = schema.sequenceColumn();
    deleteMarkerIndex = marker == null ? -1 : addColumn(marker);
    sequenceIndex = sequence == null || !merges ? -1 : addColumn(sequence);
  }

  /** Returns the index of {@code column}. No reader may be open if the column is new. */
  int addColumn(Column column) {
    Integer index = indexesById.putIfAbsent(column.getColumnId(), columns.size());
    if (index != null) {
      ReplicaSchema.checkUnchanged(columns.get(index), column);
      return index;
    }
    columns.add(column);
    storedIndexes.clear();
    return columns.size() - 1;
  }

  /** Returns each column's index in {@code layout}, or -1 where the layout lacks it. */
  int[] getStoredIndexes(Layout layout) {
    int[] indexes = storedIndexes.get(layout);
    return indexes != null ? indexes : findStoredIndexes(layout);
  }

  /** Returns a single-row vector with the default of the column at {@code index}. */
  Vector getDefault(int index) {
    Vector value = defaults.get(index);
    if (value == null) {
      Column column = columns.get(index);
      value = Vector.of(column.getType(), ColumnList.getDefaultValue(column));
      defaults.put(index, value);
    }
    return value;
  }

  List<DataType> getTypes() {
    return columns.stream().map(Column::getType).toList();
  }

  ReplicaSchema getSchema() {
    return schema;
  }

  Column getColumn(int index) {
    return columns.get(index);
  }

  Batch selectOutput(Batch batch) {
    Vector[] output = new Vector[outputIndexes.length];
    for (int index = 0; index < output.length; index++) {
      output[index] = batch.getColumn(outputIndexes[index]);
    }
    return Batch.of(batch.getRowCount(), output);
  }

  /** Returns -1 if the schema has no delete marker. */
  int getDeleteMarkerIndex() {
    return deleteMarkerIndex;
  }

  /** Returns -1 if the schema has no sequence column, or the read does not merge. */
  int getSequenceIndex() {
    return sequenceIndex;
  }

  private int[] findStoredIndexes(Layout layout) {
    int[] indexes = new int[columns.size()];
    for (int index = 0; index < indexes.length; index++) {
      indexes[index] = layout.columns().indexOf(columns.get(index).getColumnId());
      if (indexes[index] >= 0) {
        ReplicaSchema.checkUnchanged(layout.columns().get(indexes[index]), columns.get(index));
      }
    }
    storedIndexes.put(layout, indexes);
    return indexes;
  }
}
