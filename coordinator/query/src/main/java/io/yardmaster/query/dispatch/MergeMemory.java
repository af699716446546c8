package io.yardmaster.query.dispatch;

import io.yardmaster.admission.NodeQueues;
import io.yardmaster.admission.Permit;
import io.yardmaster.engine.expression.ExpressionCodec;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Table;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.protocol.Plan;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.query.pruning.KeySeeks;
import java.util.Optional;

/**
 * Bounds the memory that scans of many columns take on each node. A scan of a UNIQUE or AGGREGATE
 * tablet decodes a part of each rowset and copies that twice, before the node counts any of it
 * (protocol/ERRATA.md). journal/bugs/wide-scans.md has the measurements. Thread-safe.
 *
 * @param queues in bytes
 */
record MergeMemory(NodeQueues queues) {
  /** The peak of a tablet with a few hundred rowsets. */
  private static final long MAX_BYTES_PER_COLUMN = 160 << 10;

  /** A rowset of one row takes this much for the objects of each column. */
  private static final long MAX_BYTES_PER_VALUE = 128;

  /** The limits on concurrent queries suffice for smaller merges. */
  private static final long MIN_PERMIT_BYTES = 4 << 20;

  /** A node reads the whole range of more keys than this. */
  private static final long MAX_SEEK_COUNT = 1024;

  /** Fragments start in their order of arrival: their queries' permits are fair among users. */
  private static final String SHARED_USER = "any";

  /** Returns the permit that the fragment must wait for, if it needs one. */
  Optional<Permit> requestPermit(Plan plan, NodeScan scan, MetadataImage image) {
    long byteCount = 0;
    for (PlanNode node : plan.getNodesList()) {
      if (node.hasScan()
          && node.getScan().getColumnsCount() * MAX_BYTES_PER_COLUMN >= MIN_PERMIT_BYTES) {
        byteCount = Math.max(byteCount, estimateBytes(node.getScan(), scan, image));
      }
    }
    return byteCount < MIN_PERMIT_BYTES
        ? Optional.empty()
        : Optional.of(queues.requestPermit(scan.nodeId(), SHARED_USER, byteCount));
  }

  /** A fragment merges one tablet at a time. */
  private static long estimateBytes(PlanNode.Scan operator, NodeScan scan, MetadataImage image) {
    if (scan.tablets().isEmpty()) {
      return 0;
    }
    long tableId = scan.tablets().getFirst().partitionScan().partition().tableId();
    Table table = image.catalog().tables().get(tableId);
    if (table == null || table.definition().getKeyModel() == KeyModel.DUPLICATE) {
      return 0;
    }
    long seekCount =
        operator.hasPredicate()
            ? KeySeeks.countSelectiveSeeks(
                    table,
                    operator.getColumnsList(),
                    ExpressionCodec.decode(operator.getPredicate()))
                .orElse(Long.MAX_VALUE)
            : Long.MAX_VALUE;
    long mergedRowCount =
        scan.tablets().stream()
            .mapToLong(tablet -> tablet.partitionScan().estimateRowsPerTablet())
            // A node also reads the whole range if it has more keys than batches of rows.
            .filter(
                rowCount ->
                    seekCount > Math.clamp(rowCount / Batch.TARGET_ROW_COUNT, 1, MAX_SEEK_COUNT))
            .max()
            .orElse(0);
    return operator.getColumnsCount()
        * Math.min(MAX_BYTES_PER_COLUMN, mergedRowCount * MAX_BYTES_PER_VALUE);
  }
}
