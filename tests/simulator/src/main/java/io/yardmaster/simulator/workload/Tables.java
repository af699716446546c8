package io.yardmaster.simulator.workload;

import io.yardmaster.engine.type.Types;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Distribution;
import io.yardmaster.metadata.proto.PartitionDefinition;
import io.yardmaster.metadata.proto.PartitionKey;
import io.yardmaster.metadata.proto.Partitioning;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.protocol.Literal;
import io.yardmaster.simulator.cluster.Scenario;
import java.util.List;

/** The simulated tables: a partition key, a row key that selects the bucket, and a unique value. */
final class Tables {
  static final String DATABASE = "simulation";
  static final int PARTITION_KEY_COUNT = 3;
  static final int VALUE_COLUMN = 2;
  static final List<DataType> TYPES = List.of(Types.BIGINT, Types.BIGINT, Types.BIGINT);

  private Tables() {}

  static Command.CreateTable.Builder defineTable(String name, KeyModel keyModel, int bucketCount) {
    TableDefinition.Builder definition =
        TableDefinition.newBuilder()
            .setKeyModel(keyModel)
            .addColumns(defineColumn(0, "partition_key"))
            .addColumns(defineColumn(1, "row_key"))
            .addColumns(defineColumn(VALUE_COLUMN, "value"))
            .setKeyColumnCount(2)
            .setNextColumnId(3)
            .setPartitioning(
                Partitioning.newBuilder().setKind(Partitioning.Kind.RANGE).addColumnIds(0))
            .setDistribution(Distribution.newBuilder().addColumnIds(1).setBucketCount(bucketCount))
            .setReplicationFactor(Scenario.REPLICATION_FACTOR);
    return Command.CreateTable.newBuilder()
        .setDatabase(DATABASE)
        .setName(name)
        .setDefinition(definition)
        .addPartitions(definePartition(0))
        .addPartitions(definePartition(1));
  }

  /** Returns the partition that holds only {@code key}. */
  static PartitionDefinition definePartition(long key) {
    return PartitionDefinition.newBuilder()
        .setName("p" + key)
        .setLowerBound(createKey(key))
        .setUpperBound(createKey(key + 1))
        .build();
  }

  static long getKey(PartitionIndex.Entry partition) {
    return partition.definition().getLowerBound().getValues(0).getIntegerValue();
  }

  static PartitionKey createKey(long key) {
    return PartitionKey.newBuilder().addValues(Literal.newBuilder().setIntegerValue(key)).build();
  }

  private static ColumnDefinition.Builder defineColumn(int columnId, String name) {
    return ColumnDefinition.newBuilder()
        .setName(name)
        .setDeclaredType("bigint")
        .setColumn(Column.newBuilder().setColumnId(columnId).setType(Types.BIGINT));
  }
}
