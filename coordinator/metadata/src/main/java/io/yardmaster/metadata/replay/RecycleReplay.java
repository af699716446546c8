package io.yardmaster.metadata.replay;

import static io.yardmaster.metadata.replay.MetadataDelta.require;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.Catalog;
import io.yardmaster.metadata.Database;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Partitioning;
import io.yardmaster.metadata.proto.Placement;
import io.yardmaster.metadata.proto.RecycledObject;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Drops objects into the recycle bin, recovers them, and purges them (S10). */
record RecycleReplay(MetadataDelta delta) {
  void dropDatabase(Command.DropDatabase command) {
    Database database = delta.catalog.getDatabase(command.getName());
    delta.catalog = delta.catalog.unlinkDatabase(database);
    discardObject(RecycledObject.Kind.DATABASE, database.id(), command.getForce());
  }

  void dropTable(Command.DropTable command) {
    long tableId = command.getTableId();
    if (command.getOnlyIfUnloaded()) {
      delta.toImage().requireFeature(Feature.TABLE_LOADERS, "Dropping an unloaded table");
      Table table = delta.catalog.getTable(tableId);
      require(
          table.awaitsFirstLoad()
              && listPartitionIds(table).stream()
                  .map(delta::getPartition)
                  .allMatch(delta.toImage().createUnusedPartitionFilter()),
          ErrorCode.CONFLICT,
          "Table '%s' has a load",
          table.name());
    }
    new CatalogReplay(delta).clearLoader(tableId);
    delta.catalog = delta.catalog.unlinkTable(delta.catalog.getTable(tableId));
    discardObject(
        RecycledObject.Kind.TABLE, tableId, command.getForce() || command.getOnlyIfUnloaded());
  }

  void dropPartitions(Command.DropPartitions command) {
    Table table = delta.catalog.getTable(command.getTableId());
    require(
        table.definition().getPartitioning().getKind() != Partitioning.Kind.NONE,
        ErrorCode.INVALID_ARGUMENT,
        "Table '%s' is not partitioned",
        table.name());
    for (String name : command.getNamesList()) {
      dropPartition(new PartitionReplay(delta).getPartition(table.id(), name), command.getForce());
    }
  }

  void truncate(Command.Truncate command, List<Placement> placements) {
    Table table = delta.catalog.getTable(command.getTableId());
    List<PartitionIndex.Entry> entries = table.selectPartitions(command.getPartitionNamesList());
    require(
        entries.stream()
            .map(entry -> entry.definition().getBucketCount())
            .toList()
            .equals(
                placements.stream()
                    .map(
                        placement -> placement.getNodeIdsCount() / placement.getReplicationFactor())
                    .toList()),
        ErrorCode.CONFLICT,
        "The partitions of table '%s' changed concurrently",
        table.name());
    if (!command.getForce()) {
      Set<Long> partitionIds =
          entries.stream().map(PartitionIndex.Entry::id).collect(Collectors.toSet());
      requireNoPrecommit("truncate", partition -> partitionIds.contains(partition.id()));
    }
    Predicate<Partition> isUnused = delta.toImage().createUnusedPartitionFilter();
    for (int index = 0; index < entries.size(); index++) {
      Partition partition = delta.getPartition(entries.get(index).id());
      if (delta.toImage().supports(Feature.TRUNCATE_KEEPS_UNUSED) && isUnused.test(partition)) {
        continue;
      }
      dropPartition(partition, command.getForce());
      new PartitionReplay(delta)
          .createPartition(table.id(), partition.definition(), placements.get(index));
    }
  }

  void recover(Command.Recover command) {
    Catalog catalog = delta.catalog;
    long id =
        catalog.recycleBin().values().stream()
            .filter(object -> isSelected(object, command))
            .max(Comparator.comparingLong(RecycledObject::getDropIndex))
            .orElseThrow(
                () ->
                    new YardmasterException(
                        ErrorCode.OBJECT_NOT_FOUND,
                        "The recycle bin has no %s named '%s'"
                            .formatted(command.getKind(), command.getName())))
            .getId();
    delta.catalog = catalog.removeFromRecycleBin(id);
    String name = command.getNewName().isEmpty() ? command.getName() : command.getNewName();
    switch (command.getKind()) {
      case DATABASE -> new CatalogReplay(delta).linkDatabase(getDatabase(id), name);
      case TABLE -> delta.catalog = delta.catalog.linkTable(getTable(id).withName(name));
      case PARTITION, UNRECOGNIZED -> {
        Partition partition = delta.getPartition(id);
        if (partition.definition().hasStaging()
            && delta.toImage().supports(Feature.RECYCLED_TEMPORARY_PARTITIONS)) {
          // It displaces no regular partition, and returns no rows to queries.
          new PartitionReplay(delta).linkPartition(partition, name);
        } else {
          recoverPartition(partition, name);
          new LabelReplay(delta)
              .recordRecovery(
                  command.getParentId(),
                  requireNonNull(catalog.recycleBin().get(id)).getDropIndex());
        }
      }
    }
  }

  /** Returns whether the last objects that {@code command} selects were dropped in one entry. */
  boolean isAmbiguous(Command.Recover command) {
    List<Long> dropIndexes =
        delta.catalog.recycleBin().values().stream()
            .filter(object -> isSelected(object, command))
            .map(RecycledObject::getDropIndex)
            .sorted(Comparator.reverseOrder())
            .toList();
    return dropIndexes.size() > 1 && dropIndexes.get(0).equals(dropIndexes.get(1));
  }

  /** Does nothing if the object was recovered after the master saw it expire. */
  void purgeExpired(RecycledObject object) {
    if (object.equals(delta.catalog.recycleBin().get(object.getId()))) {
      purgeObject(object.getKind(), object.getId());
    }
  }

  void purgeRecycleBin(Command.PurgeRecycleBin command) {
    delta.toImage().requireFeature(Feature.PURGE_RECYCLE_BIN, "DROP CATALOG RECYCLE BIN");
    // Partitions precede tables, and tables databases, because a purge includes the children.
    List<RecycledObject> objects =
        delta.catalog.recycleBin().values().stream()
            .filter(object -> isInScope(object.getKind(), object.getId(), command))
            .sorted(Comparator.comparing(RecycledObject::getKind).reversed())
            .toList();
    require(
        !objects.isEmpty(),
        ErrorCode.OBJECT_NOT_FOUND,
        "The recycle bin has no object of the %s with id=%d",
        command.getKind(),
        command.getId());
    objects.forEach(object -> purgeObject(object.getKind(), object.getId()));
  }

  void dropUnusedPartitions(Command.DropUnusedPartitions command) {
    delta.toImage().requireFeature(Feature.DROP_UNUSED_PARTITIONS, "Dropping unused partitions");
    Predicate<Partition> isUnused = delta.toImage().createUnusedPartitionFilter();
    for (long partitionId : command.getPartitionIdsList()) {
      Partition partition = delta.partitions.get(partitionId);
      if (partition != null
          && isUnused.test(partition)
          && !delta.catalog.recycleBin().containsKey(partitionId)
          && delta.catalog.findTable(partition.tableId()).isPresent()) {
        dropPartition(partition, /* force= */ true);
      }
    }
  }

  /** Recycles an object that has lost its name, or with {@code force} purges it. */
  void discardObject(RecycledObject.Kind kind, long id, boolean force) {
    if (force) {
      purgeObject(kind, id);
      return;
    }
    if (delta.toImage().supports(Feature.DROP_REFUSES_PRECOMMIT)) {
      requireNoPrecommit("drop rows of", partition -> getEnclosingId(kind, partition) == id);
    }
    RecycledObject object =
        RecycledObject.newBuilder()
            .setKind(kind)
            .setId(id)
            .setDropTimeMillis(delta.timeMillis)
            .setDropIndex(delta.journalIndex)
            .build();
    delta.catalog = delta.catalog.addToRecycleBin(object);
  }

  /** The commit of a pre-committed load would acknowledge rows that no query sees. */
  void requireNoPrecommit(String operation, Predicate<Partition> isRemoved) {
    for (UnfinishedTransaction transaction : delta.transactions.values()) {
      TransactionStatus status = transaction.getStatus();
      if (status.getState() == TransactionState.PRECOMMITTED
          && status.getPartitionsList().stream()
              .map(write -> delta.partitions.get(write.getPartitionId()))
              .filter(Objects::nonNull)
              .anyMatch(isRemoved)) {
        throw new YardmasterException(
            ErrorCode.INVALID_TRANSACTION_STATE,
            "Cannot %s table '%s': txnId=%d with label=%s is pre-committed. Retry after its commit or abort. TRUNCATE and DROP with FORCE discard its rows too"
                .formatted(
                    operation,
                    getTable(status.getTableId()).name(),
                    status.getTxnId(),
                    status.getFirstLabel()));
      }
    }
  }

  /** Returns the id of {@code partition}, of its table or of its database. */
  private long getEnclosingId(RecycledObject.Kind kind, Partition partition) {
    return switch (kind) {
      case DATABASE -> getTable(partition.tableId()).databaseId();
      case TABLE -> partition.tableId();
      case PARTITION, UNRECOGNIZED -> partition.id();
    };
  }

  void dropPartition(Partition partition, boolean force) {
    new PartitionReplay(delta).unlinkPartition(partition);
    discardObject(RecycledObject.Kind.PARTITION, partition.id(), force);
  }

  private void recoverPartition(Partition partition, String name) {
    delta
        .catalog
        .getTable(partition.tableId())
        .partitions()
        .findByName(name)
        .map(entry -> delta.getPartition(entry.id()))
        .filter(delta.toImage().createUnusedPartitionFilter())
        .ifPresent(replacement -> dropPartition(replacement, /* force= */ false));
    new PartitionReplay(delta).exposePartition(partition, name);
  }

  /** Returns whether {@code command} names the object, its table or its database. */
  private boolean isInScope(RecycledObject.Kind kind, long id, Command.PurgeRecycleBin command) {
    if (kind == command.getKind()) {
      return id == command.getId();
    }
    return switch (kind) {
      case PARTITION ->
          isInScope(RecycledObject.Kind.TABLE, delta.getPartition(id).tableId(), command);
      case TABLE -> isInScope(RecycledObject.Kind.DATABASE, getTable(id).databaseId(), command);
      case DATABASE, UNRECOGNIZED -> false;
    };
  }

  private boolean isSelected(RecycledObject object, Command.Recover command) {
    long id = object.getId();
    if (object.getKind() != command.getKind() || (command.getId() != 0 && command.getId() != id)) {
      return false;
    }
    String name = command.getName();
    return switch (object.getKind()) {
      case DATABASE -> getDatabase(id).name().equals(name);
      case TABLE ->
          getTable(id).databaseId() == command.getParentId() && getTable(id).name().equals(name);
      case PARTITION, UNRECOGNIZED -> {
        Partition partition = delta.getPartition(id);
        yield partition.tableId() == command.getParentId()
            && partition.definition().getName().equals(name);
      }
    };
  }

  private void purgeObject(RecycledObject.Kind kind, long id) {
    switch (kind) {
      case DATABASE ->
          delta.catalog.tables().values().stream()
              .filter(table -> table.databaseId() == id)
              .forEach(table -> purgeObject(RecycledObject.Kind.TABLE, table.id()));
      case TABLE -> {
        new CompanionReplay(delta).purgeCompanions(id, _ -> true);
        new RewriteReplay(delta).endRewrite(id);
        listPartitionIds(getTable(id))
            .forEach(partitionId -> purgeObject(RecycledObject.Kind.PARTITION, partitionId));
      }
      case PARTITION, UNRECOGNIZED -> {
        new LabelReplay(delta).recordPurge(delta.getPartition(id));
        new CompanionReplay(delta).recordPurge(delta.getPartition(id));
        new CommitLogReplay(delta).purgeLogs(id);
        new RewriteReplay(delta).recordPurge(delta.getPartition(id));
        delta.purgePartition(id);
      }
    }
    delta.catalog = delta.catalog.withoutObject(id);
    if (kind != RecycledObject.Kind.PARTITION) {
      new JobReplay(delta).removeOwnedJobs(id);
    }
  }

  /** Lists the table's partitions, including the temporary and recycled ones. */
  List<Long> listPartitionIds(Table table) {
    Stream<Long> recycledIds =
        delta.catalog.recycleBin().keySet().stream()
            .filter(
                id ->
                    delta.partitions.containsKey(id)
                        && delta.getPartition(id).tableId() == table.id());
    return Streams.concat(
            table.partitions().getEntries().stream().map(PartitionIndex.Entry::id),
            table.partitions().streamTemporaryEntries().map(PartitionIndex.Entry::id),
            recycledIds)
        .toList();
  }

  private Database getDatabase(long id) {
    return requireNonNull(delta.catalog.databases().get(id));
  }

  private Table getTable(long id) {
    return requireNonNull(delta.catalog.tables().get(id));
  }
}
