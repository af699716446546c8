package io.yardmaster.adoption.legacy;

import io.yardmaster.protocol.Aggregation;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.protocol.Schema;
import io.yardmaster.protocol.TypeKind;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;

/** A table whose partition {@code i} holds the rows with {@code shift = i}, hashed by parcel. */
public record LegacyTable(long id, String name, KeyModel model, List<Partition> partitions) {
  // Unlike Yardmaster's, these ids do not follow the order of the columns.
  private static final int SHIFT_ID = 11;
  private static final int PARCEL_ID = 7;
  private static final int AMOUNT_ID = 40;
  private static final int DELETE_MARKER_ID = 3;
  static final int NEXT_COLUMN_ID = 41;

  public record Partition(
      long id, List<Tablet> tablets, AtomicLong committedVersion, AtomicLong visibleVersion) {}

  public record Tablet(long id, List<Replica> replicas) {}

  public record Replica(long id, LegacyNode node) {}

  /** Returns the columns of a {@link LegacyRow}. */
  List<Column> getColumns() {
    return List.of(
        createColumn(SHIFT_ID, TypeKind.INT).build(),
        createColumn(PARCEL_ID, TypeKind.BIGINT).build(),
        createColumn(AMOUNT_ID, TypeKind.BIGINT)
            .setAggregation(
                model == KeyModel.AGGREGATE ? Aggregation.SUM : Aggregation.NO_AGGREGATION)
            .build());
  }

  Schema getSchema() {
    Schema.Builder schema =
        Schema.newBuilder().setKeyModel(model).setKeyColumnCount(2).addAllColumns(getColumns());
    if (model == KeyModel.UNIQUE) {
      schema
          .setDeleteMarkerColumnId(DELETE_MARKER_ID)
          .addColumns(createColumn(DELETE_MARKER_ID, TypeKind.BOOLEAN).setNullable(true));
    }
    return schema.build();
  }

  String formatDdl() {
    return """
        CREATE TABLE %s (shift INT NOT NULL, parcel BIGINT NOT NULL, amount BIGINT %s NOT NULL)
        %s KEY(shift, parcel) PARTITION BY RANGE(shift) () DISTRIBUTED BY HASH(parcel) BUCKETS %d
        """
        .formatted(
            name,
            model == KeyModel.AGGREGATE ? "SUM" : "",
            model,
            partitions.getFirst().tablets().size());
  }

  Map<String, Integer> getColumnIds() {
    Map<String, Integer> ids =
        new TreeMap<>(Map.of("shift", SHIFT_ID, "parcel", PARCEL_ID, "amount", AMOUNT_ID));
    if (model == KeyModel.UNIQUE) {
      ids.put("__DORIS_DELETE_SIGN__", DELETE_MARKER_ID);
    }
    return ids;
  }

  private static Column.Builder createColumn(int id, TypeKind kind) {
    return Column.newBuilder().setColumnId(id).setType(DataType.newBuilder().setKind(kind));
  }
}
