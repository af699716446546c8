package io.yardmaster.ingest.rewrite;

import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.ingest.row.RowTranslator;
import io.yardmaster.ingest.transaction.PartitionedRows;
import io.yardmaster.ingest.transaction.TransactionContext;
import io.yardmaster.ingest.transaction.WriteSchema;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Rewrites;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.LoadLabel;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Brings the rows of a load that began before a switch into the table's present layout. */
public final class LoadTranslator {
  private final TransactionContext context;
  private final WriteSchema inputSchema;
  private final @Nullable RowTranslator translator;

  /** Translates to the columns that the table has in {@code image}. */
  public LoadTranslator(TransactionContext context, WriteSchema schema, MetadataImage image) {
    this.context = context;
    inputSchema = schema;
    Table table = image.catalog().tables().get(schema.tableId());
    translator =
        table != null
                && (schema.isOutdatedIn(image)
                    || !RowTranslator.listMissingColumns(table, schema).isEmpty())
            ? new RowTranslator(
                table, schema, context.cluster().settings().get(CoordinatorSettings.TIME_ZONE))
            : null;
  }

  /** Returns whether a switch has replaced one of the columns or partitions. */
  public static boolean isOutdated(
      WriteSchema schema, Collection<Long> partitionIds, MetadataImage image) {
    return partitionIds.stream().anyMatch(image.catalog().rewrites()::hasSuccessor)
        || schema.isOutdatedIn(image);
  }

  /**
   * Completes if a switch has overtaken the write that ended in {@code thrown}, which can then be
   * repeated. Otherwise fails with {@code thrown}.
   */
  public static CompletableFuture<MetadataImage> awaitSwitch(
      TransactionContext context,
      WriteSchema schema,
      Collection<Long> partitionIds,
      Throwable thrown) {
    YardmasterException failure = YardmasterException.from(thrown);
    MetadataImage known = context.getImage();
    if (failure.getCode() == ErrorCode.OUTCOME_UNKNOWN
        || !context.canRepeatWrites()
        || (known.catalog().rewrites().find(schema.tableId()).isEmpty()
            && !isOutdated(schema, partitionIds, known))) {
      return CompletableFuture.failedFuture(failure);
    }
    return context
        .cluster()
        .metadata()
        .awaitReadBarrier()
        .handleAsync(
            (image, barrierFailure) -> {
              if (barrierFailure != null || !isOutdated(schema, partitionIds, image)) {
                throw failure;
              }
              return image;
            },
            context.workers());
  }

  public WriteSchema getSchema() {
    return translator == null ? inputSchema : translator.getSchema();
  }

  /** Returns {@code rows} in the present partitions. Throws if a value does not fit. */
  public PartitionedRows translateRows(PartitionedRows rows) {
    Rewrites rewrites = context.getImage().catalog().rewrites();
    if (translator == null
        && rows.partitions().keySet().stream().noneMatch(rewrites::hasSuccessor)) {
      return rows;
    }
    // A source has a lower id than its successor, and so its earlier rows stay first.
    return rows.mapPages(
        getSchema(),
        rewrites::resolveId,
        page -> translator == null ? page : translator.translateRows(page));
  }

  /**
   * Returns {@code label} without the hashes of keys that have changed. The master then assumes any
   * key.
   */
  public LoadLabel translateLabel(LoadLabel label) {
    return translator == null || !label.hasKeys()
        ? label
        : label.toBuilder()
            .setKeys(label.getKeys().toBuilder().clearDeleted().clearRequired())
            .build();
  }
}
