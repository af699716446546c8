package io.yardmaster.ingest.lookup;

import io.yardmaster.common.Futures;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.ingest.transaction.PartitionGuard;
import io.yardmaster.ingest.transaction.SumColumn;
import io.yardmaster.ingest.transaction.WriteSchema;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.protocol.DataType;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;

/**
 * Journals a bound for the sums that a partition stored before an upgrade or an adoption. Without
 * one, every load into it would have to look its keys up. Thread-safe.
 */
public final class SumBoundScanner {
  private final Map<Long, CompletableFuture<Void>> scansByPartitionId = new ConcurrentHashMap<>();

  /** Blocks for one shared scan, unless the partition has a bound or {@code schema} needs none. */
  void awaitBound(KeyLookup lookup, WriteSchema schema, long partitionId, LongSupplier deadline) {
    MetadataImage image = lookup.context().getImage();
    if (PartitionGuard.getPartitionOrSuccessor(image, partitionId).hasSumBound()
        || SumColumn.listColumns(schema).isEmpty()) {
      return;
    }
    long deadlineNanos = deadline.getAsLong();
    CompletableFuture<Void> scan =
        scansByPartitionId.computeIfAbsent(
            partitionId,
            _ ->
                CompletableFuture.runAsync(
                    () -> measureBound(lookup, partitionId, deadlineNanos),
                    lookup.context().workers()));
    Futures.await(scan.whenComplete((_, _) -> scansByPartitionId.remove(partitionId, scan)));
  }

  private static void measureBound(KeyLookup lookup, long partitionId, long deadlineNanos) {
    MetadataImage image = lookup.awaitCommittedVersions(Set.of(partitionId), deadlineNanos);
    Partition partition = PartitionGuard.getLivePartition(image, partitionId);
    List<SumColumn> columns =
        SumColumn.listColumns(WriteSchema.ofAllColumns(image.getTableOf(partition)));
    AtomicBoolean hasLargeSum = new AtomicBoolean();
    lookup
        .scanner()
        .scanRows(
            new TableScanner.Scan(
                partition.tableId(),
                List.of(partition.definition().getName()),
                columns.stream().map(SumColumn::column).toList(),
                matchSumsBeyondHalfOfLimit(columns)),
            image,
            lookup.context().getRemainingTime(deadlineNanos),
            rows -> hasLargeSum.compareAndSet(false, rows.getRowCount() > 0));
    Command.SetSumBound.Builder bound =
        Command.SetSumBound.newBuilder()
            .setPartitionId(partitionId)
            .setVersion(partition.visibleVersion())
            .setSumBound(hasLargeSum.get() ? 1 : 0.5);
    Futures.await(
        lookup
            .context()
            .cluster()
            .master()
            .execute(Command.newBuilder().setSetSumBound(bound).build()));
  }

  private static Expr matchSumsBeyondHalfOfLimit(List<SumColumn> columns) {
    List<Expr> conditions = new ArrayList<>();
    for (int index = 0; index < columns.size(); index++) {
      Expr sum = new Expr.ColumnReference(index, columns.get(index).column().getType());
      BigDecimal half = columns.get(index).getMaxValue().divide(BigDecimal.TWO, RoundingMode.DOWN);
      conditions.add(createComparison("greater", sum, half));
      conditions.add(createComparison("less", sum, half.negate()));
    }
    return KeyPredicates.createCondition("or", conditions);
  }

  private static Expr createComparison(String function, Expr sum, BigDecimal value) {
    DataType type = sum.type();
    return KeyPredicates.createCondition(
        function,
        List.of(
            sum,
            new Expr.Constant(
                type, Types.isDecimal(type) ? value : (Object) value.longValueExact())));
  }
}
