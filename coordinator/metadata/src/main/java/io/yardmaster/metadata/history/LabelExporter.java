package io.yardmaster.metadata.history;

import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.ExportedLabel;
import io.yardmaster.metadata.proto.LabelStatus;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import java.util.List;

/** Describes the labels of one scan for a manifest. Not thread-safe. */
final class LabelExporter {
  private final History history;
  private final MetadataImage image;
  private final LoadLocator locator;

  LabelExporter(History history) {
    this.history = history;
    image = history.image();
    locator = new LoadLocator(history);
  }

  /** A manifest omits a purged table's pre-commit, without which its label would be visible. */
  boolean isExported(LabelStatus label) {
    return label.getState() != TransactionState.ABORTED
        && (label.getState() != TransactionState.PRECOMMITTED
            || image.catalog().tables().containsKey(label.getTableId()));
  }

  ExportedLabel exportLabel(long databaseId, LabelStatus label) {
    long tableId = locator.getExportedTableId(label);
    return ExportedLabel.newBuilder()
        .setDatabaseId(databaseId)
        .setTableId(tableId)
        .setTxnId(label.getTxnId())
        .setLabel(label.getLabel())
        .setPossiblyRemoved(isPossiblyRemoved(label, tableId))
        .addAllReplacedTableIds(
            writesVersion3() ? locator.listOtherTableIds(label, tableId) : List.of())
        .build();
  }

  private boolean writesVersion3() {
    return image.supports(Feature.MANIFEST_VERSION_3) && image.isCutOverFinal();
  }

  private boolean isPossiblyRemoved(LabelStatus label, long tableId) {
    if (!writesVersion3()) {
      return false;
    }
    Table table = image.catalog().tables().get(tableId);
    // Reading the transaction is a random access, and matters only if the table has lost rows.
    // A swap overwrites the events that show this.
    if (table == null
        || label.getState() != TransactionState.VISIBLE
        || (table.events().getTruncateIndex() == 0
            && table.events().getReplaceIndex() == 0
            && table.events().getPartitionRemovalIndex() == 0)) {
      return label.getPossiblyRemoved();
    }
    TransactionStatus load =
        LoadLocator.restrictToLabel(history.getTransaction(label.getTxnId()), label);
    LoadPresence presence = locator.getPresence(load, table);
    return label.getPossiblyRemoved()
        || (presence != LoadPresence.PRESENT && presence != LoadPresence.OTHER_TABLE);
  }
}
