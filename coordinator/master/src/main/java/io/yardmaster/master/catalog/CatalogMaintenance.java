package io.yardmaster.master.catalog;

import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.master.term.MasterSettings;
import io.yardmaster.master.term.Term;
import io.yardmaster.metadata.Catalog;
import io.yardmaster.metadata.Database;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.CommandRecord;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.RecycledObject;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Purges expired recycled objects and temporary partitions, and adds and drops dynamic partitions.
 */
public final class CatalogMaintenance {
  private static final Duration INTERVAL = Duration.ofSeconds(5);

  private record Change(Table table, Command command) {}

  private final Term term;
  private final CommandExecutor commands;
  private final Duration retention;
  private final ZoneId zone;

  /** The retention restarts with each master, so that no skewed clock can shorten it. */
  private final Map<RecycledObject, Long> firstSeenNanos = new HashMap<>();

  public CatalogMaintenance(Term term, CommandExecutor commands) {
    this.term = term;
    this.commands = commands;
    zone = term.getSetting(CoordinatorSettings.TIME_ZONE);
    retention = term.getSetting(MasterSettings.RECYCLE_BIN_RETENTION);
  }

  public void start() {
    term.schedule(INTERVAL, this::purgeExpiredObjects);
    term.scheduleRepeatedly(INTERVAL, this::updateDynamicPartitions);
  }

  private void purgeExpiredObjects() {
    Collection<RecycledObject> objects = term.getImage().catalog().recycleBin().values();
    firstSeenNanos.keySet().retainAll(new HashSet<>(objects));
    purgeNextObject(objects.stream().filter(this::hasExpired).toList().iterator());
  }

  private boolean hasExpired(RecycledObject object) {
    return term.hasElapsed(retention, firstSeenNanos.computeIfAbsent(object, _ -> term.nanoTime()));
  }

  /** One record at a time, so that commits do not wait behind a whole bin that expires at once. */
  private void purgeNextObject(Iterator<RecycledObject> objects) {
    if (objects.hasNext()) {
      term.propose(
          JournalRecord.newBuilder().setPurge(objects.next()), _ -> purgeNextObject(objects));
    } else {
      term.schedule(INTERVAL, this::purgeExpiredObjects);
    }
  }

  private void updateDynamicPartitions() {
    Catalog catalog = term.getImage().catalog();
    Instant now = Instant.ofEpochMilli(term.currentTimeMillis());
    term.computeInBackground(
        () -> planChanges(catalog, now), changes -> changes.forEach(this::executeChange));
  }

  private List<Change> planChanges(Catalog catalog, Instant now) {
    List<Change> changes = new ArrayList<>();
    for (Database database : catalog.listDatabases()) {
      for (Table table : catalog.listTables(database)) {
        DynamicPartitioning.parse(table.definition(), zone).stream()
            .flatMap(rule -> rule.planCommands(table, now).stream())
            .forEach(command -> changes.add(new Change(table, command)));
        planExpiry(table, now).ifPresent(command -> changes.add(new Change(table, command)));
      }
    }
    return changes;
  }

  /** Drops the partitions of an INSERT OVERWRITE whose coordinator has died. */
  static Optional<Command> planExpiry(Table table, Instant now) {
    Command.DropTemporaryPartitions.Builder drop = Command.DropTemporaryPartitions.newBuilder();
    for (PartitionIndex.Entry entry : table.partitions().streamTemporaryEntries().toList()) {
      long expiryMillis = entry.definition().getStaging().getExpiryTimeMillis();
      if (expiryMillis != 0 && expiryMillis < now.toEpochMilli()) {
        drop.addPartitionIds(entry.id());
      }
    }
    return drop.getPartitionIdsCount() == 0
        ? Optional.empty()
        : Optional.of(Command.newBuilder().setDropTemporaryPartitions(drop).build());
  }

  /** The alert ends with any change to the table, and returns if the command is refused again. */
  private void executeChange(Change change) {
    Table table = change.table();
    commands.executeCommand(
        CommandRecord.newBuilder().setCommand(change.command()).build(),
        outcome -> {
          if (!Term.isAccepted(outcome)) {
            term.raiseAlert(
                "dynamic partitions " + table.id(),
                image -> image.catalog().findTable(table.id()).equals(Optional.of(table)),
                "Cannot update the dynamic partitions of table '%s': %s"
                    .formatted(table.name(), outcome.getErrorMessage()));
          }
        });
  }
}
