package io.yardmaster.metadata.replay;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.StoredColumns;
import io.yardmaster.metadata.proto.AbortCause;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.ColumnLineage;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.UnmarkedColumns;
import io.yardmaster.metadata.snapshot.ImageDecoder;
import io.yardmaster.metadata.snapshot.ImageEncoder;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.KeyModel;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WideningReplayTest extends ReplayTestBase {
  private static final Column ORIGINAL = Column.newBuilder().setColumnId(1).build();
  private static final Column WIDENED =
      StoredColumns.withLineage(
          Column.newBuilder().setColumnId(3).build(),
          ColumnLineage.newBuilder().addEarlierColumns(ORIGINAL).setMarkerColumnId(2).build());

  @BeforeEach
  void addColumn() {
    assertThat(setColumn(ORIGINAL)).isEmpty();
  }

  @Test
  void refusesOnlyTheCommitsThatLackTheMarker() {
    assertThat(setColumn(WIDENED)).isEmpty();

    assertThat(commit(newUpdate("a", 1)).getAbortCause()).isEqualTo(AbortCause.READ_CONFLICT);
    assertThat(commit(newUpdate("b", 0)).getState()).isEqualTo(TransactionState.COMMITTED);
    assertThat(ImageDecoder.parseImage(MetadataImage.EMPTY, ImageEncoder.serializeImage(image)))
        .isEqualTo(image);
  }

  @Test
  void waitsOnlyForThePrecommitsThatMayUpdateTheColumn() {
    commit(newUpdate("other", 0).setPrecommitTimeoutMillis(1_000));
    long updateTxnId = commit(newUpdate("update", 1).setPrecommitTimeoutMillis(1_000)).getTxnId();
    long adoptedTxnId =
        commit(newCommit("adopted", 1, 2).setPrecommitTimeoutMillis(1_000)).getTxnId();

    assertThat(setColumn(WIDENED)).contains("label=update");
    commitPrecommitted(updateTxnId);
    assertThat(setColumn(WIDENED)).contains("label=adopted");
    abort(adoptedTxnId);
    assertThat(setColumn(WIDENED)).isEmpty();
  }

  private Commit.Builder newUpdate(String label, int columnId) {
    return newCommit(label, 1, 2, 3)
        .addUnmarkedColumns(
            UnmarkedColumns.newBuilder().setTableId(tableId).addColumnIds(columnId));
  }

  private String setColumn(Column column) {
    TableDefinition current = image.catalog().getTable(tableId).definition();
    return execute(
            Command.newBuilder()
                .setAlterTable(
                    Command.AlterTable.newBuilder()
                        .setTableId(tableId)
                        .setExpectedDefinition(current)
                        .setDefinition(
                            current.toBuilder()
                                .setKeyModel(KeyModel.UNIQUE)
                                .clearColumns()
                                .addColumns(
                                    ColumnDefinition.newBuilder().setName("v").setColumn(column))
                                .setNextColumnId(column.getColumnId() + 1))))
        .getErrorMessage();
  }
}
