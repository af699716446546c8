package io.yardmaster.statement.rewrite;

import static io.yardmaster.sql.Syntax.createUnsupportedError;
import static io.yardmaster.statement.support.Errors.createError;

import io.yardmaster.cluster.proto.ClusterStatus;
import io.yardmaster.cluster.proto.NodeStatus;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.type.Values;
import io.yardmaster.ingest.row.ColumnValues;
import io.yardmaster.ingest.row.RowTranslator;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.Rewrite;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.protocol.Aggregation;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.statement.proto.RewriteDefinition;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;

/** The rewrites that could not be exact, or for which the nodes lack space. */
final class RewriteChecks {
  static final String DISCARD_PROPERTY = "discard_deleted_keys";

  /** Compaction writes the new rows a second time (ERRATA, P5). */
  private static final int DISK_BYTES_PER_COPIED_BYTE = 2;

  /** Left to loads. Nodes refuse writes below 256 MiB by default. */
  private static final long MAX_RESERVED_BYTES = 1 << 30;

  private static final int RESERVED_DISK_DIVISOR = 10;

  private RewriteChecks() {}

  /** Throws if converting the stored values of a column could differ from converting each write. */
  static void checkConversion(Table table, ColumnDefinition from, ColumnDefinition to) {
    TableDefinition definition = table.definition();
    int columnId = from.getColumn().getColumnId();
    DataType fromType = from.getColumn().getType();
    DataType toType = to.getColumn().getType();
    Aggregation aggregation = from.getColumn().getAggregation();
    boolean isOrdered =
        aggregation == Aggregation.MIN
            || aggregation == Aggregation.MAX
            || (definition.hasSequenceColumnId() && definition.getSequenceColumnId() == columnId);
    boolean becomesBoolean = toType.equals(Types.BOOLEAN) && !fromType.equals(Types.BOOLEAN);
    if (aggregation == Aggregation.SUM && !fromType.equals(toType)) {
      throw createUnsupportedError(
          "This change of SUM column '%s', whose loaded values are no longer stored,"
              .formatted(from.getName()));
    }
    if (isOrdered && (becomesBoolean || !RowTranslator.preservesOrder(fromType, toType))) {
      throw createUnsupportedError(
          "A type with another order for the MIN, MAX or sequence column '%s'"
              .formatted(from.getName()));
    }
    // A partial update stores no value for the columns that it omits (R6).
    if (definition.getKeyModel() == KeyModel.UNIQUE
        && table.getColumnIndex(columnId) >= definition.getKeyColumnCount()
        && !hasSameDefault(from, to)) {
      throw createUnsupportedError(
          "Changing the default of value column '%s' of a UNIQUE KEY table"
              .formatted(from.getName()));
    }
  }

  private static boolean hasSameDefault(ColumnDefinition from, ColumnDefinition to) {
    DataType fromType = from.getColumn().getType();
    Object before = Values.fromLiteral(from.getColumn().getDefaultValue(), fromType);
    Object after = Values.fromLiteral(to.getColumn().getDefaultValue(), to.getColumn().getType());
    if (before == null || after == null) {
      return before == null
          && after == null
          && (to.getColumn().getNullable() || !from.getColumn().getNullable());
    }
    return Values.compare(ColumnValues.convertValue(before, fromType, to, ZoneOffset.UTC), after)
        == 0;
  }

  /** No scan returns a deleted key, whose sequence value rejects older updates (R4). */
  static void checkDeletedKeys(Table table, Partition source, RewriteDefinition definition) {
    if (table.definition().hasSequenceColumnId()
        && source.mayHaveDeletedKeys()
        && !definition.getDiscardsDeletedKeys()) {
      throw createError(
          ErrorCode.NOT_SUPPORTED,
          "Partition '%s' may have deleted keys, whose sequence values a rewrite cannot copy: an older update would bring such a row back. If no older update can still arrive, add PROPERTIES ('%s' = 'true')",
          source.definition().getName(),
          DISCARD_PROPERTY);
    }
  }

  /** Throws unless the live nodes together have space for the sources that are copied at once. */
  static void checkDiskSpace(List<Partition> sources, Rewrite rewrite, ClusterStatus cluster) {
    LongStream sizes =
        sources.stream()
            .mapToLong(
                source -> source.statistics().sizeBytes() * source.layout().getReplicationFactor());
    long requiredBytes =
        rewrite.hasDefinition() ? sizes.sum() : DISK_BYTES_PER_COPIED_BYTE * sizes.max().orElse(0);
    long freeBytes =
        cluster.getNodesList().stream()
            .filter(NodeStatus::getAlive)
            .mapToLong(RewriteChecks::getFreeBytes)
            .sum();
    if (requiredBytes > freeBytes) {
      if (cluster.getNodesList().stream()
          .noneMatch(node -> node.getAlive() && node.getDiskTotalBytes() > 0)) {
        throw createError(
            ErrorCode.UNAVAILABLE,
            "No backend has reported its disk space to the present master. Retry in a few seconds");
      }
      throw createError(
          ErrorCode.LIMIT_EXCEEDED,
          "The rewrite needs %d bytes of disk space, and the live backends can spare %d. Add backends, or free space with DROP CATALOG RECYCLE BIN",
          requiredBytes,
          freeBytes);
    }
  }

  /** Describes a node of {@code target} that lacks space for its share of {@code addedBytes}. */
  static Optional<String> findFullNode(Partition target, long addedBytes, ClusterStatus cluster) {
    TabletLayout layout = target.layout();
    Map<Long, Long> bytesByNodeId = new HashMap<>();
    for (int slot = 0; slot < layout.getSlotCount(); slot++) {
      bytesByNodeId.merge(
          layout.getNodeId(slot),
          DISK_BYTES_PER_COPIED_BYTE * addedBytes / layout.getBucketCount(),
          Long::sum);
    }
    return cluster.getNodesList().stream()
        .filter(
            node ->
                node.getAlive()
                    && bytesByNodeId.getOrDefault(node.getNodeId(), 0L) > getFreeBytes(node))
        .findFirst()
        .map(
            node ->
                "nodeId=%d cannot spare %d bytes"
                    .formatted(node.getNodeId(), bytesByNodeId.get(node.getNodeId())));
  }

  private static long getFreeBytes(NodeStatus node) {
    return Math.max(
        0,
        node.getDiskAvailableBytes()
            - Math.min(MAX_RESERVED_BYTES, node.getDiskTotalBytes() / RESERVED_DISK_DIVISOR));
  }
}
