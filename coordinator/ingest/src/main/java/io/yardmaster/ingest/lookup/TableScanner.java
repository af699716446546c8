package io.yardmaster.ingest.lookup;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.protocol.Column;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Reads stored rows for a load. Thread-safe. */
@FunctionalInterface
public interface TableScanner {
  /** For a simulation, whose only thread cannot block. */
  TableScanner UNSUPPORTED =
      (_, _, _, _) -> {
        throw new YardmasterException(
            ErrorCode.NOT_SUPPORTED, "This load service cannot read stored rows");
      };

  /**
   * The rows that satisfy {@code predicate}, which refers to {@code columns}. No {@code
   * partitionNames} select every partition.
   */
  record Scan(long tableId, List<String> partitionNames, List<Column> columns, Expr predicate) {}

  /** Reads at the visible versions of {@code image}, and blocks until the last batch. */
  void scanRows(Scan scan, MetadataImage image, Duration timeout, Consumer<Batch> consumer);
}
