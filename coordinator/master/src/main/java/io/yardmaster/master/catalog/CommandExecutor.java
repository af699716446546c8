package io.yardmaster.master.catalog;

import static io.yardmaster.metadata.TabletLayout.MAX_BUCKET_COUNT;

import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.master.context.MasterContext;
import io.yardmaster.master.context.MasterSettings;
import io.yardmaster.master.member.CoordinatorMonitor;
import io.yardmaster.master.member.NodeMonitor;
import io.yardmaster.master.placement.ReplicaPlacer;
import io.yardmaster.master.transaction.CatalogConflicts;
import io.yardmaster.master.transaction.TransactionManager;
import io.yardmaster.metadata.Catalog;
import io.yardmaster.metadata.ConditionalCommands;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.Rewrites;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.CommandRecord;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.proto.PartitionDefinition;
import io.yardmaster.metadata.proto.Placement;
import io.yardmaster.metadata.proto.Rewrite;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.metadata.replay.AppliedEntry;
import io.yardmaster.metadata.replay.JournalReplay;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Adds to a command what only the master knows, such as placements, and journals it if it is within
 * the {@link CatalogLimits}.
 */
public final class CommandExecutor {
  private static final Duration HEARTBEAT_POLL_INTERVAL = Duration.ofMillis(20);

  private final MasterContext masterContext;
  private final NodeMonitor nodes;
  private final CoordinatorMonitor coordinators;
  private final ReplicaPlacer placer;
  private final ReplicaCreator replicaCreator;
  private final PrecommitRedoLogCleaner redoLogCleaner;
  private final TransactionManager transactions;
  private final CatalogLimits limits;
  private final ExpiredPartitionCheck expiredPartitions;

  public CommandExecutor(
      MasterContext masterContext,
      NodeMonitor nodes,
      CoordinatorMonitor coordinators,
      ReplicaPlacer placer,
      ReplicaCreator replicaCreator,
      PrecommitRedoLogCleaner redoLogCleaner,
      TransactionManager transactions) {
    this.masterContext = masterContext;
    this.nodes = nodes;
    this.coordinators = coordinators;
    this.placer = placer;
    this.replicaCreator = replicaCreator;
    this.redoLogCleaner = redoLogCleaner;
    this.transactions = transactions;
    limits = new CatalogLimits(masterContext, nodes, placer);
    expiredPartitions = new ExpiredPartitionCheck(masterContext, coordinators);
  }

  /** Finishes the partitions that an earlier master left half created. */
  public void start() {
    redoLogCleaner.start();
    MetadataImage image = masterContext.getImage();
    masterContext.computeInBackground(
        () ->
            image.partitions().values().stream()
                .filter(partition -> !partition.created())
                .map(Partition::id)
                .toList(),
        replicaCreator::createReplicas);
  }

  public void executeCommand(CommandRecord request, Consumer<Outcome> callback) {
    Command command = request.getCommand();
    if (awaitsHeartbeats(command)) {
      masterContext.schedule(HEARTBEAT_POLL_INTERVAL, () -> executeCommand(request, callback));
      return;
    }
    transactions.orderCommand(
        command,
        onReplayed ->
            proposeCommand(
                request,
                outcome -> {
                  onReplayed.run();
                  callback.accept(outcome);
                }));
  }

  /**
   * Just after a failover, placement would use only the nodes that were first to answer, and
   * dynamic partitions only the master's clock.
   */
  private boolean awaitsHeartbeats(Command command) {
    return ((command.hasCreateTable()
                || command.hasAddPartitions()
                || command.hasTruncate()
                || command.hasAddSegment()
                || command.hasAddRewriteTargets()
                || command.getAlterTable().getDefinition().getIndexedColumnIdsCount() > 0)
            && nodes.hasUndecidedNodes())
        || (DynamicPartitioning.hasProperties(command.getCreateTable().getDefinition())
            && coordinators.isMajorityTimePending())
        || command.getStepsList().stream().anyMatch(this::awaitsHeartbeats);
  }

  private void proposeCommand(CommandRecord request, Consumer<Outcome> callback) {
    PreparedCommands prepared = new PreparedCommands();
    List<CommandRecord> records;
    try {
      records = prepared.prepareRequest(request);
    } catch (YardmasterException e) {
      // Journaled, because an earlier attempt of the request may be in flight, or this master
      // stale.
      records =
          List.of(
              createOutcomeRecord(
                  request,
                  Outcome.newBuilder()
                      .setErrorCode(e.getCode().name())
                      .setErrorMessage(e.getMessage())
                      .build()));
    }
    masterContext.proposeTogether(
        records.stream().map(CommandExecutor::toJournalRecord).toList(),
        outcomes -> {
          Outcome outcome = mergeOutcomes(outcomes);
          nodes.updateNodes();
          replicaCreator.createReplicas(outcome.getPartitionIdsList());
          outcome.getPartitionIdsList().forEach(redoLogCleaner::trackPartition);
          prepared.reservations.forEach(limits::releaseReservation);
          callback.accept(outcome);
        });
  }

  /** The records of one request, each checked against the result of the earlier ones. */
  private final class PreparedCommands {
    private final List<CatalogLimits.Reservation> reservations = new ArrayList<>();
    private MetadataImage image = masterContext.getImage();
    private int byteCount;

    List<CommandRecord> prepareRequest(CommandRecord request) {
      if (request.getCommand().getStepsCount() == 0) {
        return List.of(
            prepareCommand(request.getCommand()).toBuilder()
                .setRequestId(request.getRequestId())
                .build());
      }
      List<CommandRecord> records = new ArrayList<>();
      if (request.getCommand().getJobUpdatesCount() > 0) {
        throw new YardmasterException(
            ErrorCode.INVALID_ARGUMENT,
            "A command with steps must have its job_updates in one of the steps");
      }
      // No other command is in flight beside steps, so an earlier attempt is in the history.
      if (masterContext
          .getTransactionStore()
          .findCommandOutcome(request.getRequestId())
          .isEmpty()) {
        for (Command step : request.getCommand().getStepsList()) {
          try {
            records.add(prepareCommand(step));
          } catch (YardmasterException e) {
            if (!step.getConditional()
                || !ConditionalCommands.isRefusalIgnored(step, e.getCode(), image.catalog())) {
              throw e;
            }
          }
        }
      }
      records.add(createOutcomeRecord(request, Outcome.getDefaultInstance()));
      return records;
    }

    private CommandRecord prepareCommand(Command requested) {
      CatalogConflicts.checkResolvedTables(requested, image.catalog());
      Command.Builder journaled = requested.toBuilder();
      if (requested.getReplacesAllRows() && image.supports(Feature.COPY_SOURCES)) {
        journaled.getReplacePartitionsBuilder().setStartsNewCopy(true);
      }
      Command command =
          resolveGeneratedPartitions(
              CatalogConflicts.resolvePurge(
                  journaled
                      .clearResolvedTables()
                      .clearConditional()
                      .clearReplacesAllRows()
                      .clearDiscardsLoads()
                      .build(),
                  image));
      CommandRecord record =
          CommandRecord.newBuilder()
              .setCommand(command)
              .addAllPlacements(placePartitions(command))
              .addAllSegmentPlacements(placeSegments(command, image))
              .build();
      byteCount += record.getSerializedSize();
      CatalogLimits.checkRecordSize(byteCount);
      AppliedEntry preview = masterContext.previewRecord(toJournalRecord(record), image);
      Outcome expectedOutcome = preview.outcomes().getFirst();
      if (!MasterContext.isAccepted(expectedOutcome)) {
        // After the records in flight, replay might accept the command, whose size is unchecked.
        throw new YardmasterException(
            ErrorCode.valueOf(expectedOutcome.getErrorCode()), expectedOutcome.getErrorMessage());
      }
      if (command.hasRecover()
          && JournalReplay.isAmbiguous(masterContext.getTransactionStore(), command.getRecover())) {
        throw new YardmasterException(
            ErrorCode.INVALID_ARGUMENT,
            "Several objects named '%s' were dropped together. Add the id from SHOW CATALOG RECYCLE BIN after the name"
                .formatted(command.getRecover().getName()));
      }
      CatalogConflicts.checkKeptPartitions(requested, image);
      // A redo log or commit log is part of a load, which a full catalog does not refuse.
      if (!command.hasCreatePrecommitRedoLog()
          && !command.hasCreateCommitLog()
          && !command.hasRelocateLoggedRows()) {
        CatalogConflicts.checkPrecommits(image, preview.image());
        CatalogConflicts.checkRecovery(command.getRecover(), image, preview.image());
        TableSwapCheck.checkLaterWrites(requested, image);
        expiredPartitions.checkCommand(command, image, preview.image());
        DecommissionCheck.checkRemainingNodes(command, preview.image(), nodes);
        reservations.add(limits.reserveCapacity(command, image, preview.image()));
      }
      image = preview.image();
      return record;
    }
  }

  /** Returns a record that has no effect but the {@code outcome} of {@code request}. */
  private static CommandRecord createOutcomeRecord(CommandRecord request, Outcome outcome) {
    return CommandRecord.newBuilder()
        .setRequestId(request.getRequestId())
        .setRefusal(outcome)
        .build();
  }

  private static JournalRecord toJournalRecord(CommandRecord record) {
    return JournalRecord.newBuilder().setCommand(record).build();
  }

  /** Replay rejects a step only after a record of the master's own, such as the drop of a node. */
  private static Outcome mergeOutcomes(List<Outcome> outcomes) {
    Outcome.Builder result = outcomes.getLast().toBuilder();
    for (Outcome step : outcomes.subList(0, outcomes.size() - 1)) {
      result.addAllPartitionIds(step.getPartitionIdsList());
      if (!MasterContext.isAccepted(step)) {
        result
            .setErrorCode(ErrorCode.OUTCOME_UNKNOWN.name())
            .setErrorMessage("The statement was applied only in part: " + step.getErrorMessage());
      }
    }
    return result.build();
  }

  /** Adds a new table's dynamic partitions, and fits generated partitions between the others. */
  private Command resolveGeneratedPartitions(Command command) {
    Command.Builder result = command.toBuilder();
    if (command.hasAlterTable()) {
      var _ = parseDynamicPartitioning(command.getAlterTable().getDefinition());
    } else if (command.hasCreateTable()) {
      result
          .getCreateTableBuilder()
          .addAllOptionalPartitions(listDynamicPartitions(command.getCreateTable()));
    } else if (command.getAddPartitions().getSkipExisting()) {
      Command.AddPartitions addition = command.getAddPartitions();
      PartitionIndex existing =
          masterContext.getImage().catalog().getTable(addition.getTableId()).partitions();
      result
          .getAddPartitionsBuilder()
          .clearPartitions()
          .addAllPartitions(existing.findMissing(addition.getPartitionsList()));
    }
    return result.build();
  }

  private List<PartitionDefinition> listDynamicPartitions(Command.CreateTable create) {
    Instant now = expiredPartitions.getTime();
    return parseDynamicPartitioning(create.getDefinition())
        .map(rule -> rule.listInitialPartitions(create.getPartitionsList(), now))
        .orElse(List.of());
  }

  private Optional<DynamicPartitioning> parseDynamicPartitioning(TableDefinition table) {
    Optional<DynamicPartitioning> result =
        DynamicPartitioning.parse(table, masterContext.getSetting(CoordinatorSettings.TIME_ZONE));
    result.ifPresent(rule -> rule.checkFeatureLevel(masterContext.getImage()));
    return result;
  }

  private List<Placement> placePartitions(Command command) {
    Catalog catalog = masterContext.getImage().catalog();
    return switch (command.getKindCase()) {
      case CREATE_TABLE -> {
        Command.CreateTable create = command.getCreateTable();
        yield placePartitions(
            new Table(0, 0, create.getName(), create.getDefinition(), PartitionIndex.EMPTY),
            Stream.concat(
                create.getPartitionsList().stream(), create.getOptionalPartitionsList().stream()));
      }
      case ADD_PARTITIONS ->
          placePartitions(
              catalog.getTable(command.getAddPartitions().getTableId()),
              command.getAddPartitions().getPartitionsList().stream());
      case ADD_REWRITE_TARGETS -> placeTargets(command.getAddRewriteTargets());
      case TRUNCATE -> {
        Table table = catalog.getTable(command.getTruncate().getTableId());
        yield placePartitions(
            table,
            table.selectPartitions(command.getTruncate().getPartitionNamesList()).stream()
                .map(PartitionIndex.Entry::definition));
      }
      default -> List.of();
    };
  }

  private List<Placement> placeTargets(Command.AddRewriteTargets command) {
    MetadataImage image = masterContext.getImage();
    Rewrite rewrite = image.catalog().rewrites().find(command.getTableId()).orElse(null);
    if (rewrite == null || !image.partitions().keySet().containsAll(command.getSourceIdsList())) {
      throw new YardmasterException(
          ErrorCode.CONFLICT, "The rewrite or one of its partitions was dropped");
    }
    return placePartitions(
        image.catalog().getTable(command.getTableId()),
        command.getSourceIdsList().stream()
            .map(id -> Rewrites.defineTarget(rewrite, image.getPartition(id))));
  }

  private List<Placement> placeSegments(Command command, MetadataImage image) {
    return SegmentPlanner.listNewSegmentTables(command, image).stream()
        .flatMap(
            table ->
                placePartitions(table, Stream.of(PartitionDefinition.getDefaultInstance()))
                    .stream())
        .toList();
  }

  private List<Placement> placePartitions(Table table, Stream<PartitionDefinition> partitions) {
    List<Placement> placements = new ArrayList<>();
    List<PartitionDefinition> definitions = partitions.toList();
    // Each run of partitions with one replication factor is placed as a whole.
    int start = 0;
    do {
      int factor = definitions.isEmpty() ? 0 : definitions.get(start).getReplicationFactor();
      List<PartitionDefinition> run =
          definitions.subList(start, definitions.size()).stream()
              .takeWhile(partition -> partition.getReplicationFactor() == factor)
              .toList();
      placements.addAll(
          placeRun(
              factor == 0
                  ? table
                  : table.withDefinition(
                      table.definition().toBuilder().setReplicationFactor(factor).build()),
              run));
      limits.checkStatementSize(placements.stream().mapToLong(Placement::getNodeIdsCount).sum());
      start += run.size();
    } while (start < definitions.size());
    return placements;
  }

  private List<Placement> placeRun(Table table, List<PartitionDefinition> partitions) {
    TableDefinition definition = table.definition();
    int defaultBucketCount = BucketCounts.chooseDefault(table, masterContext.getImage());
    int[] bucketCounts =
        partitions.stream()
            .mapToInt(
                partition ->
                    partition.getBucketCount() == 0
                        ? defaultBucketCount
                        : partition.getBucketCount())
            .toArray();
    long replicaCount = 0;
    for (int bucketCount : bucketCounts) {
      if (bucketCount < 1 || bucketCount > MAX_BUCKET_COUNT) {
        throw new YardmasterException(
            ErrorCode.LIMIT_EXCEEDED,
            "Invalid BUCKETS %d: expected 1 to %d".formatted(bucketCount, MAX_BUCKET_COUNT));
      }
      replicaCount += (long) bucketCount * definition.getReplicationFactor();
    }
    limits.checkStatementSize(replicaCount);
    boolean hasTabletCounters =
        masterContext.getSetting(MasterSettings.TABLET_VERSION_COUNTERS)
            && masterContext.getImage().allowsTabletCounters();
    return placer.placePartitions(table, bucketCounts).stream()
        .map(placement -> placement.toBuilder().setTabletCounters(hasTabletCounters).build())
        .toList();
  }
}
