package io.yardmaster.metadata;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.PartitionDefinition;
import java.util.List;

/** The meaning of IF EXISTS and IF NOT EXISTS in the partition clauses of ALTER TABLE. */
public final class ConditionalCommands {
  private ConditionalCommands() {}

  /** Returns whether the condition covers the refusal of {@code command} with {@code errorCode}. */
  public static boolean isRefusalIgnored(Command command, ErrorCode errorCode, Catalog catalog) {
    if (!command.hasAddPartitions()) {
      return errorCode == ErrorCode.PARTITION_NOT_FOUND;
    }
    // IF NOT EXISTS covers a taken name, but not a range that overlaps another partition.
    PartitionDefinition partition = command.getAddPartitions().getPartitions(0);
    return errorCode != ErrorCode.CONFLICT
        && catalog
            .getTable(command.getAddPartitions().getTableId())
            .viewAreaOf(partition.hasStaging() ? List.of(partition.getName()) : List.of())
            .partitions()
            .findByName(partition.getName())
            .isPresent();
  }
}
