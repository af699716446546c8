package io.yardmaster.master.catalog;

import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.master.context.MasterContext;
import io.yardmaster.master.context.MasterSettings;
import io.yardmaster.master.member.CoordinatorMonitor;
import io.yardmaster.metadata.Catalog;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.TransactionTables;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.CommandRecord;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.RecycledObject;
import io.yardmaster.metadata.proto.Staging;
import io.yardmaster.metadata.proto.TransactionState;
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
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;

/**
 * Purges expired recycled objects and what unfinished statements have left, and adds and drops
 * dynamic partitions.
 */
public final class CatalogMaintenance {
  private static final Duration INTERVAL = Duration.ofSeconds(5);

  /** The commands that {@code table} needs, and why others could not be planned. */
  private record Plan(Table table, List<Command> commands, Optional<String> failure) {}

  private final MasterContext masterContext;
  private final CommandExecutor commands;
  private final CoordinatorMonitor coordinators;
  private final ZoneId zone;

  /** The retention restarts with each master, so that no skewed clock can shorten it. */
  private final Map<RecycledObject, Long> firstSeenNanos = new HashMap<>();

  /** Likewise for temporary partitions. Only the background thread uses it. */
  private final Map<Long, Long> firstSeenNanosByPartitionId = new ConcurrentHashMap<>();

  /** Only the background thread uses it. */
  private final MaintenanceSchedule schedule = new MaintenanceSchedule();

  public CatalogMaintenance(
      MasterContext masterContext, CommandExecutor commands, CoordinatorMonitor coordinators) {
    this.masterContext = masterContext;
    this.commands = commands;
    this.coordinators = coordinators;
    zone = masterContext.getSetting(CoordinatorSettings.TIME_ZONE);
  }

  public void start() {
    masterContext.schedule(INTERVAL, this::purgeExpiredObjects);
    schedulePartitionUpdate();
  }

  private void purgeExpiredObjects() {
    Collection<RecycledObject> objects = masterContext.getImage().catalog().recycleBin().values();
    firstSeenNanos.keySet().retainAll(new HashSet<>(objects));
    purgeNextObject(objects.stream().filter(this::hasExpired).toList().iterator());
  }

  private boolean hasExpired(RecycledObject object) {
    return masterContext.hasElapsed(
        masterContext.getSetting(MasterSettings.RECYCLE_BIN_RETENTION),
        firstSeenNanos.computeIfAbsent(object, _ -> masterContext.nanoTime()));
  }

  /** One record at a time, so that commits do not wait behind a whole bin that expires at once. */
  private void purgeNextObject(Iterator<RecycledObject> objects) {
    if (objects.hasNext()) {
      masterContext.propose(
          JournalRecord.newBuilder().setPurge(objects.next()), _ -> purgeNextObject(objects));
    } else {
      masterContext.schedule(INTERVAL, this::purgeExpiredObjects);
    }
  }

  private void schedulePartitionUpdate() {
    masterContext.schedule(INTERVAL, () -> updateTablesFrom(Long.MIN_VALUE));
  }

  /** One table at a time, so that the heap never holds the missing partitions of all tables. */
  private void updateTablesFrom(long firstTableId) {
    MetadataImage image = masterContext.getImage();
    // The master's clock alone could expire partitions early.
    Optional<Instant> now = coordinators.findMajorityTime();
    if (now.isEmpty()) {
      schedulePartitionUpdate();
      return;
    }
    masterContext.computeInBackground(
        () -> findNextPlan(image, firstTableId, now.get()),
        plan -> plan.ifPresentOrElse(this::executePlan, this::schedulePartitionUpdate));
  }

  private Optional<Plan> findNextPlan(MetadataImage image, long firstTableId, Instant now) {
    Catalog catalog = image.catalog();
    firstSeenNanosByPartitionId
        .keySet()
        .removeIf(
            id ->
                !image.partitions().containsKey(id)
                    || !image.getPartition(id).definition().hasStaging());
    schedule.advanceTo(image, now);
    for (Long tableId = schedule.findDueTableId(firstTableId);
        tableId != null;
        tableId = schedule.findDueTableId(tableId + 1)) {
      Table table = catalog.tables().get(tableId);
      if (table == null) {
        schedule.postponeTable(tableId, /* dueTime= */ null);
      } else if (catalog.findTable(tableId).isPresent()) {
        // A recycled table stays due, since its recovery need not change it.
        Plan plan = planTable(table, image, now);
        if (!plan.commands().isEmpty() || plan.failure().isPresent()) {
          return Optional.of(plan);
        }
        postponeIfSettled(table, now);
      }
    }
    return Optional.empty();
  }

  /** Requires that {@code table} needs no command now. */
  private void postponeIfSettled(Table table, Instant now) {
    if (!table.awaitsFirstLoad()
        && table.partitions().streamTemporaryEntries().findAny().isEmpty()) {
      schedule.postponeTable(
          table.id(),
          DynamicPartitioning.parse(table.definition(), zone)
              .map(rule -> rule.getPeriodEnd(now))
              .orElse(null));
    }
  }

  private Plan planTable(Table table, MetadataImage image, Instant now) {
    if (isAbandoned(table, image)) {
      Command.DropTable.Builder drop =
          Command.DropTable.newBuilder().setTableId(table.id()).setOnlyIfUnloaded(true);
      return new Plan(
          table, List.of(Command.newBuilder().setDropTable(drop).build()), Optional.empty());
    }
    List<Command> planned = new ArrayList<>();
    planExpiry(table, now, this::measureAge).ifPresent(planned::add);
    planned.addAll(SegmentPlanner.planCommands(table, image));
    try {
      DynamicPartitioning.parse(table.definition(), zone)
          .ifPresent(rule -> planned.addAll(rule.planCommands(table, image, now)));
      return new Plan(table, planned, Optional.empty());
    } catch (RuntimeException e) {
      // The properties are journaled, so every later master would fail in the same way.
      return new Plan(table, planned, Optional.of(YardmasterException.from(e).getMessage()));
    }
  }

  /**
   * Returns whether the table's CREATE TABLE AS SELECT has failed, or its coordinator died before
   * its commit.
   */
  private boolean isAbandoned(Table table, MetadataImage image) {
    return table.awaitsFirstLoad()
        && (!image.isIdBlockOpen(table.events().getLoaderTxnId())
            || masterContext
                    .getEnvironment()
                    .stateMachine()
                    .getTransactionStore(image)
                    .getTransaction(table.events().getLoaderTxnId())
                    .getState()
                == TransactionState.ABORTED)
        && image.unfinishedTransactions().values().stream()
            .noneMatch(
                transaction -> TransactionTables.includes(transaction.getStatus(), table.id()));
  }

  private Duration measureAge(long partitionId) {
    long nowNanos = masterContext.nanoTime();
    return Duration.ofNanos(
        nowNanos - firstSeenNanosByPartitionId.computeIfAbsent(partitionId, _ -> nowNanos));
  }

  /** Drops the partitions of an INSERT OVERWRITE whose coordinator has died. */
  static Optional<Command> planExpiry(
      Table table, Instant now, LongFunction<Duration> ageByPartitionId) {
    Command.DropTemporaryPartitions.Builder drop = Command.DropTemporaryPartitions.newBuilder();
    for (PartitionIndex.Entry entry : table.partitions().streamTemporaryEntries().toList()) {
      Staging staging = entry.definition().getStaging();
      boolean hasExpired =
          staging.getTimeoutMillis() != 0
              ? ageByPartitionId.apply(entry.id()).toMillis() > staging.getTimeoutMillis()
              : staging.getExpiryTimeMillis() != 0
                  && staging.getExpiryTimeMillis() < now.toEpochMilli();
      if (hasExpired) {
        drop.addPartitionIds(entry.id());
      }
    }
    return drop.getPartitionIdsCount() == 0
        ? Optional.empty()
        : Optional.of(Command.newBuilder().setDropTemporaryPartitions(drop).build());
  }

  private void executePlan(Plan plan) {
    plan.failure().ifPresent(message -> raiseAlert(plan.table(), message));
    executeNextCommand(plan.table(), plan.commands().iterator());
  }

  private void executeNextCommand(Table table, Iterator<Command> planned) {
    boolean isPlanCurrent =
        masterContext
            .getImage()
            .catalog()
            .findTable(table.id())
            .filter(current -> current.definition().equals(table.definition()))
            .isPresent();
    if (!planned.hasNext() || !isPlanCurrent) {
      updateTablesFrom(table.id() + 1);
      return;
    }
    commands.executeCommand(
        CommandRecord.newBuilder().setCommand(planned.next()).build(),
        outcome -> {
          if (!MasterContext.isAccepted(outcome)) {
            raiseAlert(table, outcome.getErrorMessage());
          }
          executeNextCommand(table, planned);
        });
  }

  /** The alert ends with any change to the table, and returns if the failure does. */
  private void raiseAlert(Table table, String message) {
    masterContext.raiseAlert(
        "dynamic partitions " + table.id(),
        image -> image.catalog().findTable(table.id()).equals(Optional.of(table)),
        "Cannot update the dynamic partitions of table '%s': %s".formatted(table.name(), message));
  }
}
