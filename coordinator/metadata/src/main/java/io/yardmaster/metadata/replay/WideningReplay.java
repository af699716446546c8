package io.yardmaster.metadata.replay;

import static io.yardmaster.metadata.replay.MetadataDelta.require;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.metadata.CommitRefusal;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.JournaledPrecommits;
import io.yardmaster.metadata.StoredColumns;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.AbortCause;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import io.yardmaster.metadata.proto.UnmarkedColumns;
import io.yardmaster.protocol.KeyModel;
import java.util.List;
import java.util.Optional;

/** Orders every write with {@link UnmarkedColumns} before the widening of one of those. */
record WideningReplay(MetadataDelta delta) {
  /** Refuses a widening while a staged pre-commit, which can no longer be refused, prevents it. */
  void checkDefinition(Table table, TableDefinition definition) {
    for (ColumnDefinition column : definition.getColumnsList()) {
      if (StoredColumns.isWidened(column.getColumn())
          && column.getColumn().getColumnId() >= table.definition().getNextColumnId()) {
        delta.toImage().requireFeature(Feature.WIDENED_COLUMNS, "Widening a column");
        delta.toImage().requireFinalCutOver("Widening a column");
        if (definition.getKeyModel() == KeyModel.UNIQUE) {
          requireNoStagedUpdate(table, column);
        }
      }
    }
  }

  Optional<CommitRefusal> findRefusal(Commit commit) {
    for (UnmarkedColumns unmarked : commit.getUnmarkedColumnsList()) {
      Table table = delta.catalog.tables().get(unmarked.getTableId());
      for (ColumnDefinition column :
          table == null ? List.<ColumnDefinition>of() : table.definition().getColumnsList()) {
        if (isListed(column, unmarked)) {
          return Optional.of(
              new CommitRefusal(
                  AbortCause.READ_CONFLICT,
                  "column %s was widened to %s during the write"
                      .formatted(column.getName(), column.getDeclaredType())));
        }
      }
    }
    return Optional.empty();
  }

  private void requireNoStagedUpdate(Table table, ColumnDefinition column) {
    for (UnfinishedTransaction transaction : delta.transactions.values()) {
      List<UnmarkedColumns> unmarked = transaction.getUnmarkedColumnsList();
      require(
          transaction.getStatus().getTableId() != table.id()
              || transaction.getStatus().getState() != TransactionState.PRECOMMITTED
              || JournaledPrecommits.isJournaled(transaction)
              || (!unmarked.isEmpty() && !isListed(column, unmarked.getFirst())),
          ErrorCode.INVALID_TRANSACTION_STATE,
          "Cannot widen column '%s' of table '%s': txnId=%d with label=%s is pre-committed, and may be a partial update of it. Retry after its commit or abort",
          column.getName(),
          table.name(),
          transaction.getStatus().getTxnId(),
          transaction.getStatus().getFirstLabel());
    }
  }

  private static boolean isListed(ColumnDefinition column, UnmarkedColumns unmarked) {
    return StoredColumns.hasEarlierGeneration(
        column.getColumn(), unmarked.getColumnIdsList()::contains);
  }
}
