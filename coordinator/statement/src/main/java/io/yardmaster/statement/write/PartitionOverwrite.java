package io.yardmaster.statement.write;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.Catalog;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Staging;
import io.yardmaster.statement.session.StatementContext;
import io.yardmaster.statement.support.TableName;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;

/**
 * The temporary partitions of one INSERT OVERWRITE. Its load routes rows as usual, and writes them
 * to a temporary copy of each partition. One command then installs all copies.
 */
final class PartitionOverwrite implements AutoCloseable {
  /**
   * Covers the commands after the load, and below feature level 3 a master whose clock is ahead.
   */
  private static final Duration EXPIRY_MARGIN = Duration.ofMinutes(1);

  private record Copy(PartitionIndex.Entry original, long partitionId) {}

  private final StatementContext context;
  private final long tableId;
  private final Staging staging;
  private final Long2ObjectMap<Copy> copiesByOriginalId = new Long2ObjectLinkedOpenHashMap<>();

  PartitionOverwrite(StatementContext context, Table table) {
    this.context = context;
    this.tableId = table.id();
    Duration timeout = context.getRemainingTime().plus(EXPIRY_MARGIN);
    this.staging =
        Staging.newBuilder()
            .setArea("overwrite-" + UUID.randomUUID())
            .setExpiryTimeMillis(Instant.now().plus(timeout).toEpochMilli())
            .setTimeoutMillis(timeout.toMillis())
            .build();
  }

  /** Returns the id of the temporary copy of {@code original}, which it creates at first use. */
  long getCopyId(PartitionIndex.Entry original) {
    if (!copiesByOriginalId.containsKey(original.id())) {
      createCopies(List.of(original));
    }
    return copiesByOriginalId.get(original.id()).partitionId();
  }

  /** Has {@code originals} replaced even if they get no rows. */
  void createCopies(List<PartitionIndex.Entry> originals) {
    Command.AddPartitions.Builder addition = Command.AddPartitions.newBuilder().setTableId(tableId);
    for (PartitionIndex.Entry original : originals) {
      addition.addPartitions(
          original.definition().toBuilder()
              .setName(staging.getArea() + "-" + original.id())
              .setStaging(staging));
    }
    List<Long> ids =
        context
            .executeCommand(Command.newBuilder().setAddPartitions(addition))
            .getPartitionIdsList();
    for (int index = 0; index < originals.size(); index++) {
      copiesByOriginalId.put(
          originals.get(index).id(), new Copy(originals.get(index), ids.get(index)));
    }
  }

  /** Runs the load into the copies, which are not installed if its outcome is unknown. */
  static <T> T runLoad(Supplier<T> load) {
    try {
      return load.get();
    } catch (YardmasterException e) {
      if (e.getCode() != ErrorCode.OUTCOME_UNKNOWN) {
        throw e;
      }
      throw new YardmasterException(
          ErrorCode.UNAVAILABLE,
          "Nothing was replaced: the master did not confirm the load of the new rows. Start again",
          e);
    }
  }

  /**
   * Throws {@code CONFLICT} if an original, or with {@code replacesAllRows} any partition, has a
   * load that the statement's snapshot lacks.
   */
  void installCopies(boolean replacesAllRows) {
    Command.ReplacePartitions.Builder command =
        Command.ReplacePartitions.newBuilder().setTableId(tableId);
    for (Copy copy : copiesByOriginalId.values()) {
      Partition original = context.getImage().partitions().get(copy.original().id());
      command
          .addRemovalsBuilder()
          .setPartitionId(copy.original().id())
          .setExpectedVersion(
              original == null ? Partition.INITIAL_VERSION : original.visibleVersion());
      command
          .addAdditionsBuilder()
          .setPartitionId(copy.partitionId())
          .setNewName(copy.original().name());
    }
    Catalog catalog = context.getImage().catalog();
    Table table = catalog.getTable(tableId);
    TableName name = new TableName(catalog.getDatabaseOf(table).name(), table.name());
    context.executeCommand(
        Command.newBuilder()
            .addResolvedTables(name.toResolvedTable(tableId))
            .setReplacePartitions(command)
            .setReplacesAllRows(replacesAllRows));
    copiesByOriginalId.clear();
  }

  /**
   * Drops the copies that were not installed. If that fails, the master drops them at their expiry.
   */
  @Override
  public void close() {
    if (!copiesByOriginalId.isEmpty()) {
      Command.DropTemporaryPartitions.Builder drop = Command.DropTemporaryPartitions.newBuilder();
      copiesByOriginalId.values().forEach(copy -> drop.addPartitionIds(copy.partitionId()));
      context.executeCommand(Command.newBuilder().setDropTemporaryPartitions(drop));
    }
  }
}
