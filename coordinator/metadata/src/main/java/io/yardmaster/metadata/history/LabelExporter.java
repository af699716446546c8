package io.yardmaster.metadata.history;

import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.TransactionTables;
import io.yardmaster.metadata.proto.ExportedLabel;
import io.yardmaster.metadata.proto.LabelStatus;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import java.util.List;
import java.util.stream.Stream;

/** Describes the labels of one scan for a manifest. Not thread-safe. */
final class LabelExporter {
  private final TransactionStore transactionStore;
  private final MetadataImage image;
  private final LabelLineageResolver locator;

  LabelExporter(TransactionStore transactionStore) {
    this.transactionStore = transactionStore;
    image = transactionStore.image();
    locator = new LabelLineageResolver(transactionStore);
  }

  /** A manifest omits a purged table's pre-commit, without which its label would be visible. */
  boolean isExported(LabelStatus label) {
    return label.getState() != TransactionState.ABORTED
        && (label.getState() != TransactionState.PRECOMMITTED
            || image.catalog().tables().containsKey(label.getTableId()));
  }

  ExportedLabel exportLabel(long databaseId, LabelStatus label) {
    long tableId = locator.getExportedTableId(label);
    List<Long> otherTableIds =
        writesVersion3() ? locator.listOtherTableIds(label, tableId) : List.of();
    return ExportedLabel.newBuilder()
        .setDatabaseId(databaseId)
        .setTableId(tableId)
        .setTxnId(label.getTxnId())
        .setLabel(label.getLabel())
        .setPossiblyRemoved(writesVersion3() && isPossiblyRemoved(label, tableId, otherTableIds))
        .addAllReplacedTableIds(otherTableIds)
        .build();
  }

  private boolean writesVersion3() {
    return image.supports(Feature.MANIFEST_VERSION_3) && image.isCutOverFinal();
  }

  /**
   * Reads the transaction, because a table's events omit the drop of a temporary partition and the
   * removals at earlier feature levels. A manifest has one flag for all tables of a label.
   */
  private boolean isPossiblyRemoved(LabelStatus label, long tableId, List<Long> otherTableIds) {
    if (label.getPossiblyRemoved() || label.getState() == TransactionState.PRECOMMITTED) {
      return label.getPossiblyRemoved();
    }
    TransactionStatus load =
        LabelLineageResolver.restrictToLabel(
            transactionStore.getTransaction(label.getTxnId()), label);
    // An imported load has no partitions, so nothing would report the drop of a temporary one.
    if (load.getPartitionsList().stream()
        .flatMap(write -> Stream.ofNullable(image.partitions().get(write.getPartitionId())))
        .anyMatch(partition -> partition.definition().hasStaging())) {
      return true;
    }
    return Stream.concat(Stream.of(tableId), otherTableIds.stream())
        .flatMap(id -> Stream.ofNullable(image.catalog().tables().get(id)))
        .anyMatch(
            table ->
                switch (locator.getPresence(load, table)) {
                  case PRESENT -> false;
                  // After several swaps, the loaded table no longer answers for the load.
                  case OTHER_TABLE -> TransactionTables.includes(load, table.id());
                  case POSSIBLY_REMOVED, PARTLY_REMOVED, REMOVED -> true;
                });
  }
}
