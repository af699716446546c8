package io.yardmaster.master.catalog;

import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.master.context.MasterContext;
import io.yardmaster.master.member.CoordinatorMonitor;
import io.yardmaster.metadata.JournaledPrecommits;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.TransactionTables;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.PartitionWrite;
import java.time.Instant;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Refuses to add or begin to load a partition that dynamic partitioning would drop within seconds.
 */
public record ExpiredPartitionCheck(MasterContext masterContext, CoordinatorMonitor coordinators) {
  /** Returns a reason if {@code commit} has the first rows of an expired partition. */
  public Optional<String> findRefusal(Commit commit) {
    if (JournaledPrecommits.isSecondPhase(commit)) {
      return Optional.empty();
    }
    MetadataImage image = masterContext.getImage();
    Set<Long> firstLoadedIds = new HashSet<>();
    for (PartitionWrite write : commit.getPartitionsList()) {
      Partition partition = image.partitions().get(write.getPartitionId());
      if (partition != null
          && write.getRowCount() > 0
          && partition.committedVersion() == Partition.INITIAL_VERSION) {
        firstLoadedIds.add(partition.id());
      }
    }
    return firstLoadedIds.isEmpty()
        ? Optional.empty()
        : TransactionTables.listIds(commit).stream()
            .flatMap(tableId -> image.catalog().findTable(tableId).stream())
            .flatMap(
                table ->
                    describeExpiredPartition(table, entry -> firstLoadedIds.contains(entry.id()))
                        .stream())
            .findFirst();
  }

  /**
   * Throws if {@code command}, which results in {@code after}, gives a table an expired partition.
   */
  void checkCommand(Command command, MetadataImage before, MetadataImage after) {
    long tableId =
        switch (command.getKindCase()) {
          case ADD_PARTITIONS -> command.getAddPartitions().getTableId();
          case REPLACE_PARTITIONS -> command.getReplacePartitions().getTableId();
          case RECOVER -> command.getRecover().getParentId();
          default -> 0;
        };
    Optional<String> reason =
        after
            .catalog()
            .findTable(tableId)
            .flatMap(
                table ->
                    describeExpiredPartition(
                        table,
                        entry ->
                            !before.isRegularPartition(entry.id())
                                || before.catalog().recycleBin().containsKey(entry.id())));
    if (reason.isPresent()) {
      throw new YardmasterException(
          ErrorCode.INVALID_ARGUMENT, "Nothing was changed: " + reason.get());
    }
  }

  /** Returns the time of a majority of the voters, or without one that of the master. */
  Instant getTime() {
    return coordinators
        .findMajorityTime()
        .orElseGet(() -> Instant.ofEpochMilli(masterContext.currentTimeMillis()));
  }

  private Optional<String> describeExpiredPartition(
      Table table, Predicate<PartitionIndex.Entry> isSelected) {
    Optional<DynamicPartitioning> rule;
    try {
      rule =
          DynamicPartitioning.parse(
              table.definition(), masterContext.getSetting(CoordinatorSettings.TIME_ZONE));
    } catch (YardmasterException _) {
      return Optional.empty(); // Invalid stored properties drop nothing.
    }
    return rule.stream()
        .flatMap(parsed -> parsed.listExpiredPartitions(table, getTime()).stream())
        .filter(isSelected)
        .findFirst()
        .map(
            entry ->
                "partition '%s' of table '%s' is older than dynamic_partition.start, and would be dropped at once. First lower that property, or add the period to dynamic_partition.reserved_history_periods"
                    .formatted(entry.name(), table.name()));
  }
}
