package io.yardmaster.master.catalog;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.master.context.MasterContext;
import io.yardmaster.master.context.MasterSettings;
import io.yardmaster.master.member.NodeMonitor;
import io.yardmaster.master.placement.ReplicaPlacer;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.TableDefinition;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Refuses a command that would grow the catalog, the recycle bin or a node's replicas beyond their
 * limits (S12). A command that adds nothing always passes, so a cluster above a limit can shrink.
 *
 * <p>The limits are settings, so the master checks them and replay does not. The running totals
 * only grow, and are counted again before they cause a refusal.
 */
final class CatalogLimits {
  private static final int MAX_REPLICAS_PER_COMMAND = 1_000_000;

  /** Half of a peer frame, which must hold the record together with its neighbors in the log. */
  private static final int MAX_RECORD_BYTES = 32 << 20;

  /** Each ALTER TABLE or GRANT journals the whole definition twice. */
  private static final int MAX_DEFINITION_BYTES = 2 << 20;

  /** Default values are sent with each new replica, each write and each scan. */
  private static final int MAX_DEFAULT_VALUE_BYTES = 128 << 10;

  /** A node keeps purged replicas until the master finds them there, so it may store more. */
  private static final int STORED_REPLICA_FACTOR = 2;

  /** What a command in flight adds; {@code replicaCounts} is by node id. */
  record Reservation(Long2IntMap replicaCounts, long byteCount) {}

  private final MasterContext masterContext;
  private final NodeMonitor nodes;
  private final ReplicaPlacer placer;
  private final long maxCatalogBytes;
  private final List<Reservation> reservations = new ArrayList<>();

  /** An upper bound that includes the reservations. */
  private long catalogBytes;

  private boolean areTotalsExact;
  private boolean hasReserved;

  CatalogLimits(MasterContext masterContext, NodeMonitor nodes, ReplicaPlacer placer) {
    this.masterContext = masterContext;
    this.nodes = nodes;
    this.placer = placer;
    maxCatalogBytes = masterContext.getSetting(MasterSettings.MAX_CATALOG_BYTES);
    // No load waits for the count, unless a command adds something before it has ended.
    catalogBytes = maxCatalogBytes;
    MetadataImage image = masterContext.getImage();
    if (!image.partitions().isEmpty()) {
      masterContext.computeInBackground(
          () -> CatalogSize.estimateTotalBytes(image),
          byteCount -> catalogBytes = hasReserved ? catalogBytes : byteCount);
    }
  }

  /** Throws {@code LIMIT_EXCEEDED} unless {@code command}, which results in {@code after}, fits. */
  Reservation reserveCapacity(Command command, MetadataImage before, MetadataImage after) {
    checkDefinition(command);
    if (after.catalog().recycleBin().size() > before.catalog().recycleBin().size()) {
      checkRecycleBin(before);
    }
    Reservation reservation =
        new Reservation(
            ReplicaPlacer.countReplicas(after.partitions().tailMap(before.nextId()).values()),
            CatalogSize.estimateAddedBytes(command, before, after));
    // A forced TRUNCATE purges as much as it adds.
    if (!command.getTruncate().getForce()) {
      checkTotals(reservation);
    }
    reservation.replicaCounts().forEach(this::checkStoredReplicas);
    reservations.add(reservation);
    hasReserved |= reservation.byteCount() > 0;
    addToTotals(reservation);
    return reservation;
  }

  /** Refuses a statement that is too large for any placement, before the work of placing it. */
  void checkStatementSize(long replicaCount) {
    int nodeCount = masterContext.getImage().nodes().size();
    if (replicaCount
        > Math.min(MAX_REPLICAS_PER_COMMAND, getMaxReplicasPerNode() * Math.max(1, nodeCount))) {
      throw new YardmasterException(
          ErrorCode.LIMIT_EXCEEDED,
          "The statement would create %d replicas; the limits are %d for a statement, and max_replicas_per_node=%d on each of %d backends"
              .formatted(
                  replicaCount, MAX_REPLICAS_PER_COMMAND, getMaxReplicasPerNode(), nodeCount));
    }
  }

  /** Refuses a record that the master could append to its own log, but not replicate. */
  static void checkRecordSize(int byteCount) {
    checkSize("statement's journal record", 0, byteCount, MAX_RECORD_BYTES);
  }

  /** Call it once the command is replayed, whatever its outcome. */
  void releaseReservation(Reservation reservation) {
    reservations.remove(reservation);
    areTotalsExact = false;
  }

  private void countTotals() {
    catalogBytes = CatalogSize.estimateTotalBytes(masterContext.getImage());
    placer.resetReplicaCounts();
    reservations.forEach(this::addToTotals);
    areTotalsExact = true;
  }

  private void addToTotals(Reservation reservation) {
    catalogBytes += reservation.byteCount();
    reservation.replicaCounts().forEach(placer::adjustReplicaCount);
  }

  private void checkTotals(Reservation reservation) {
    if (!areTotalsExact && findExceededLimit(reservation).isPresent()) {
      countTotals();
    }
    Optional<String> message = findExceededLimit(reservation);
    if (message.isPresent()) {
      throw new YardmasterException(ErrorCode.LIMIT_EXCEEDED, message.get());
    }
  }

  private Optional<String> findExceededLimit(Reservation reservation) {
    for (Long2IntMap.Entry entry : reservation.replicaCounts().long2IntEntrySet()) {
      long placedCount = placer.getReplicaCount(entry.getLongKey());
      if (placedCount + entry.getIntValue() > getMaxReplicasPerNode()) {
        return Optional.of(
            "Adding %d replicas to the %d of nodeId=%d exceeds max_replicas_per_node=%d. Use fewer buckets or partitions, add backends, or free replicas with DROP ... FORCE or DROP CATALOG RECYCLE BIN"
                .formatted(
                    entry.getIntValue(), placedCount, entry.getLongKey(), getMaxReplicasPerNode()));
      }
    }
    if (reservation.byteCount() > Math.max(0, maxCatalogBytes - catalogBytes)) {
      return Optional.of(
          "Adding %d bytes to the catalog's %d exceeds max_catalog_bytes=%d. Drop views, or free tables with DROP ... FORCE or DROP CATALOG RECYCLE BIN"
              .formatted(reservation.byteCount(), catalogBytes, maxCatalogBytes));
    }
    return Optional.empty();
  }

  private void checkStoredReplicas(long nodeId, int addedCount) {
    long storedCount = nodes.getStatus(nodeId).getReplicaCount();
    if (storedCount + addedCount > STORED_REPLICA_FACTOR * getMaxReplicasPerNode()) {
      throw new YardmasterException(
          ErrorCode.OVERLOADED,
          "Adding %d replicas to the %d that nodeId=%d stores exceeds %d times max_replicas_per_node=%d. Retry once it has dropped the purged ones"
              .formatted(
                  addedCount, storedCount, nodeId, STORED_REPLICA_FACTOR, getMaxReplicasPerNode()));
    }
  }

  /** A bin that is not full accepts an object of any size, so no table is too large to recover. */
  private void checkRecycleBin(MetadataImage image) {
    CatalogSize size = CatalogSize.measureRecycleBin(image);
    int maxPercent = masterContext.getSetting(MasterSettings.MAX_RECYCLE_BIN_PERCENT);
    long replicasPerNode = size.replicaCount() / Math.max(1, image.nodes().size());
    if (100 * replicasPerNode / getMaxReplicasPerNode() >= maxPercent
        || 100 * size.byteCount() / maxCatalogBytes >= maxPercent) {
      throw new YardmasterException(
          ErrorCode.LIMIT_EXCEEDED,
          "The recycle bin is full: with %d replicas per backend and %d bytes, it has reached max_recycle_bin_percent=%d of max_replicas_per_node=%d or max_catalog_bytes=%d. Purge objects with DROP CATALOG RECYCLE BIN, or add FORCE to bypass the bin"
              .formatted(
                  replicasPerNode,
                  size.byteCount(),
                  maxPercent,
                  getMaxReplicasPerNode(),
                  maxCatalogBytes));
    }
  }

  private static void checkDefinition(Command command) {
    switch (command.getKindCase()) {
      case CREATE_TABLE ->
          checkTable(
              TableDefinition.getDefaultInstance(), command.getCreateTable().getDefinition());
      case ALTER_TABLE ->
          checkTable(
              command.getAlterTable().getExpectedDefinition(),
              command.getAlterTable().getDefinition());
      case START_REWRITE ->
          checkTable(
              command.getStartRewrite().getExpectedDefinition(),
              command.getStartRewrite().getRewrite().getDefinition());
      case CHANGE_ACCOUNT ->
          checkSize(
              "account's definition",
              command.getChangeAccount().getExpectedAccount().getSerializedSize(),
              command.getChangeAccount().getAccount().getSerializedSize(),
              MAX_DEFINITION_BYTES);
      default -> {}
    }
  }

  private static void checkTable(TableDefinition before, TableDefinition after) {
    checkSize(
        "table's default values",
        sumDefaultValueBytes(before),
        sumDefaultValueBytes(after),
        MAX_DEFAULT_VALUE_BYTES);
    checkSize(
        "table's definition",
        before.getSerializedSize(),
        after.getSerializedSize(),
        MAX_DEFINITION_BYTES);
  }

  private static int sumDefaultValueBytes(TableDefinition table) {
    return table.getColumnsList().stream()
        .mapToInt(column -> column.getColumn().getDefaultValue().getSerializedSize())
        .sum();
  }

  private static void checkSize(String subject, int previousBytes, int byteCount, int maxBytes) {
    if (byteCount > Math.max(maxBytes, previousBytes)) {
      throw new YardmasterException(
          ErrorCode.LIMIT_EXCEEDED,
          "The size of the %s, %d bytes, exceeds the limit of %d"
              .formatted(subject, byteCount, maxBytes));
    }
  }

  private long getMaxReplicasPerNode() {
    return masterContext.getSetting(MasterSettings.MAX_REPLICAS_PER_NODE);
  }
}
