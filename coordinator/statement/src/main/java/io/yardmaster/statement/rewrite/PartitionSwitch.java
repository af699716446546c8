package io.yardmaster.statement.rewrite;

import io.micrometer.core.instrument.Timer;
import io.yardmaster.cluster.proto.AdminRequest;
import io.yardmaster.cluster.proto.SwitchHold;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Futures;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.ingest.row.RowTranslator;
import io.yardmaster.metadata.JournaledPrecommits;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Rewrites;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * One attempt to switch sources whose buckets are all copied. If they are being loaded, it holds
 * the table's commits back while it applies the last ones. Blocks, and is used by one thread.
 */
final class PartitionSwitch {
  /** The longest that a switch delays a load. */
  private static final Duration HOLD_LEASE = Duration.ofMillis(900);

  /** After a round of the log that was this short, the next one should fit the lease. */
  private static final Duration SHORT_ROUND = Duration.ofMillis(250);

  private static final int MAX_ROUND_COUNT = 8;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration REPAIR_POLL_INTERVAL = Duration.ofSeconds(1);

  /** Loads pass for at least this long between two holds. */
  private static final Duration HOLD_INTERVAL = Duration.ofSeconds(3);

  private final RewriteServices services;
  private final RewriteProgress progress;
  private final LogApplier log;
  private final List<Long> sourceIds;
  private final boolean isLast;
  private final Set<Long> checkedTxnIds = new HashSet<>();

  PartitionSwitch(
      RewriteServices services,
      RewriteProgress progress,
      LogApplier log,
      List<Long> sourceIds,
      boolean isLast) {
    this.services = services;
    this.progress = progress;
    this.log = log;
    this.sourceIds = List.copyOf(sourceIds);
    this.isLast = isLast;
  }

  /** Returns the time to wait before the next step. */
  Duration run() throws LogApplier.MissingVersionException {
    for (int round = 1; ; round++) {
      long startNanos = services.getTransactions().loop().nanoTime();
      MetadataImage image = services.awaitReadBarrier();
      Optional<String> obstacle = findObstacle(image);
      if (obstacle.isPresent()) {
        progress.updateJob("Waiting for " + obstacle.get());
        return POLL_INTERVAL;
      }
      Optional<String> shortage = round == 1 ? findReplicaShortage(image) : Optional.empty();
      if (shortage.isPresent()) {
        progress.updateJob("Waiting for " + shortage.get());
        return REPAIR_POLL_INTERVAL;
      }
      checkPrecommits(image);
      if (isApplied(image) && trySwitch(image)) {
        return Duration.ZERO;
      }
      log.applyEntries(listSources(image), image, /* isUrgent= */ false);
      if (!awaitPublication(services.awaitReadBarrier())) {
        // A hold would only delay the loads of the table's other partitions.
        progress.updateJob(RewriteProgress.PUBLICATION_MESSAGE);
        return POLL_INTERVAL;
      }
      if (round == MAX_ROUND_COUNT
          || services.getTransactions().getElapsedNanos(startNanos) < SHORT_ROUND.toNanos()) {
        return trySwitchInHold(progress.getTable(image).id()) ? Duration.ZERO : HOLD_INTERVAL;
      }
    }
  }

  private boolean trySwitchInHold(long tableId) throws LogApplier.MissingVersionException {
    Timer.Sample hold = Timer.start();
    try {
      Futures.await(requestHold(tableId, HOLD_LEASE));
      MetadataImage image = services.awaitReadBarrier();
      log.applyEntries(listSources(image), image, /* isUrgent= */ true);
      checkPrecommits(image);
      return findObstacle(image).isEmpty() && trySwitch(services.awaitReadBarrier());
    } finally {
      var _ = requestHold(tableId, Duration.ZERO);
      hold.stop(services.getCluster().meterRegistry().timer("yardmaster.rewrite.holds"));
    }
  }

  private CompletableFuture<?> requestHold(long tableId, Duration lease) {
    return services
        .getCluster()
        .master()
        .executeAdminRequest(
            AdminRequest.newBuilder()
                .setSwitchHold(
                    SwitchHold.newBuilder().setTableId(tableId).setDurationMillis(lease.toMillis()))
                .build());
  }

  /** Returns false if something has changed since the last entries were applied. */
  private boolean trySwitch(MetadataImage image) {
    if (!awaitPublication(image)) {
      return false;
    }
    Command.SwitchPartitions.Builder command =
        Command.SwitchPartitions.newBuilder()
            .setTableId(progress.getTable(image).id())
            .setIsLast(isLast)
            .addAllCheckedTxnIds(checkedTxnIds);
    sourceIds.forEach(
        id -> command.putSourceVersions(id, progress.getState(id).getSourceVersion()));
    try {
      progress.executeCommand(Command.newBuilder().setSwitchPartitions(command));
      return true;
    } catch (YardmasterException e) {
      if (e.getCode() != ErrorCode.CONFLICT) {
        throw e;
      }
      return false;
    }
  }

  /** Returns false unless the commits in {@code image} become visible within a lease. */
  private boolean awaitPublication(MetadataImage image) {
    return services.awaitPublication(
        listSources(image).stream()
            .flatMap(source -> Stream.of(source, progress.getTarget(source.id(), image)))
            .toList(),
        image,
        HOLD_LEASE);
  }

  private boolean isApplied(MetadataImage image) {
    return listSources(image).stream()
        .allMatch(
            source ->
                source.committedVersion() == progress.getState(source.id()).getSourceVersion());
  }

  /** Returns what the switch must wait for, without holding commits back. */
  private Optional<String> findObstacle(MetadataImage image) {
    if (progress.getTable(image).partitions().streamTemporaryEntries().findAny().isPresent()) {
      return Optional.of("the table's temporary partitions to be installed or dropped");
    }
    if (log.hasUnrepeatableLoad()) {
      return Optional.of("a large load or UPDATE that could not be written again");
    }
    return streamPrecommits(image)
        .filter(precommit -> !JournaledPrecommits.isJournaled(precommit))
        .findFirst()
        .map(
            precommit ->
                "the commit or abort of the staged load with label="
                    + precommit.getStatus().getFirstLabel());
  }

  /** The sources are deleted at the switch, so their targets must be as durable as a new load. */
  private Optional<String> findReplicaShortage(MetadataImage image)
      throws LogApplier.MissingVersionException {
    TargetAudit audit =
        TargetAudit.auditTargets(services, progress.listTargets(listSources(image), image), image);
    if (!audit.getLostSourceIds().isEmpty()) {
      throw new LogApplier.MissingVersionException(audit.getLostSourceIds());
    }
    return audit.findShortage();
  }

  /** A second phase cannot be refused, so its rows must fit the new columns. */
  private void checkPrecommits(MetadataImage image) {
    if (!Rewrites.convertsValues(progress.getRewrite(image), progress.getTable(image))) {
      return;
    }
    for (UnfinishedTransaction precommit :
        streamPrecommits(image).filter(JournaledPrecommits::isJournaled).toList()) {
      if (checkedTxnIds.add(precommit.getStatus().getTxnId())) {
        services
            .loads()
            .readPrecommittedRows(
                precommit,
                image,
                load -> {
                  RowTranslator translator = services.createTranslator(load.schema(), image);
                  load.rows()
                      .batches()
                      .values()
                      .forEach(
                          rows -> {
                            var _ = translator.translateRows(rows);
                          });
                });
      }
    }
  }

  private Stream<UnfinishedTransaction> streamPrecommits(MetadataImage image) {
    Set<Long> ids = Set.copyOf(sourceIds);
    return image.unfinishedTransactions().values().stream()
        .filter(
            transaction ->
                transaction.getStatus().getState() == TransactionState.PRECOMMITTED
                    && transaction.getStatus().getPartitionsList().stream()
                        .anyMatch(write -> ids.contains(write.getPartitionId())));
  }

  private List<Partition> listSources(MetadataImage image) {
    return sourceIds.stream().map(image::getPartition).toList();
  }
}
