package io.yardmaster.metadata;

import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.protocol.TypeKind;

/**
 * The schema of an index's segments, which is part of the stored format. An <i>entry</i> has the
 * hash of an indexed value, the id of a partition, and the key of a row that was written there with
 * that value. Entries are bucketed by the hash, and equal ones merge.
 */
public final class IndexFormat {
  public static final int HASH_COLUMN = 0;
  public static final int PARTITION_COLUMN = 1;
  public static final int FIRST_KEY_COLUMN = 2;

  /** Each bucket costs a load one rowset, and an entry is much smaller than a row. */
  private static final int BASE_BUCKETS_PER_BUCKET = 4;

  private IndexFormat() {}

  /** Returns the internal table of any index of {@code base}. It has the same id. */
  public static Table createTable(Table base) {
    TableDefinition.Builder definition =
        TableDefinition.newBuilder()
            .setKeyModel(KeyModel.AGGREGATE)
            .setReplicationFactor(base.definition().getReplicationFactor());
    DataType bigint = DataType.newBuilder().setKind(TypeKind.BIGINT).build();
    addColumn(definition, "value_hash", bigint, /* isNullable= */ false);
    addColumn(definition, "partition_id", bigint, /* isNullable= */ false);
    for (Column key : base.getKeyColumns()) {
      addColumn(definition, "key_" + key.getColumnId(), key.getType(), key.getNullable());
    }
    definition
        .setKeyColumnCount(definition.getColumnsCount())
        .getDistributionBuilder()
        .addColumnIds(HASH_COLUMN)
        .setBucketCount(
            Math.max(
                1,
                Math.ceilDiv(
                    base.definition().getDistribution().getBucketCount(),
                    BASE_BUCKETS_PER_BUCKET)));
    return new Table(
        base.id(),
        base.databaseId(),
        base.name() + " (index)",
        definition.build(),
        PartitionIndex.EMPTY);
  }

  private static void addColumn(
      TableDefinition.Builder table, String name, DataType type, boolean isNullable) {
    Column.Builder column =
        Column.newBuilder()
            .setColumnId(table.getColumnsCount())
            .setType(type)
            .setNullable(isNullable);
    table.addColumns(ColumnDefinition.newBuilder().setName(name).setColumn(column));
  }
}
