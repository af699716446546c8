package io.yardmaster.metadata.replay;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.metadata.FeatureLevel;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.proto.AbortCause;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.RecycledObject.Kind;
import io.yardmaster.metadata.proto.TransactionState;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecycleReplayTest extends ReplayTestBase {
  @Override
  int getInitialFeatureLevel() {
    return FeatureLevel.LOWEST;
  }

  @Test
  void truncateReplacesUnusedPartitionsAtTheLowestLevel() {
    truncateTable();

    assertThat(image.catalog().recycleBin()).hasSize(2);
    assertThat(purgeRecycleBin(Kind.TABLE, tableId)).isEqualTo("NOT_SUPPORTED");
    assertThat(dropUnusedPartitions(getPartition("p10").id())).isEqualTo("NOT_SUPPORTED");
  }

  @Test
  void truncateKeepsUnusedPartitionAndItsLoadInFlight() {
    raiseFeatureLevel(FeatureLevel.HIGHEST);
    loadVisibly("a");
    long loadedId = getPartition("p10").id();
    Partition unused = getPartition("p20");
    Commit.Builder racingCommit = newCommit(unused, "b", 1, 2);

    truncateTable();
    truncateTable();

    assertThat(image.catalog().recycleBin()).containsOnlyKeys(loadedId);
    assertThat(getPartition("p20")).isEqualTo(unused);
    assertThat(commit(racingCommit).getState()).isEqualTo(TransactionState.COMMITTED);
  }

  @Test
  void purgesOnlyRecycledObjectsInScope() {
    raiseFeatureLevel(FeatureLevel.HIGHEST);
    long otherTableId = createTable("other").getObjectId();
    dropTable(otherTableId);
    loadVisibly("a");
    truncateTable();

    assertThat(purgeRecycleBin(Kind.PARTITION, getPartition("p10").id()))
        .isEqualTo("OBJECT_NOT_FOUND");
    assertThat(purgeRecycleBin(Kind.DATABASE, tableId)).isEqualTo("OBJECT_NOT_FOUND");
    assertThat(purgeRecycleBin(Kind.TABLE, tableId)).isEmpty();

    assertThat(image.catalog().recycleBin()).containsOnlyKeys(otherTableId);
    assertThat(image.partitions()).hasSize(4);
  }

  @Test
  void purgesRecycledTableWithItsRecycledPartitionsByDatabaseId() {
    raiseFeatureLevel(FeatureLevel.HIGHEST);
    long liveTableId = createTable("live").getObjectId();
    loadVisibly("a");
    truncateTable();
    dropTable(tableId);

    assertThat(purgeRecycleBin(Kind.DATABASE, databaseId)).isEmpty();

    assertThat(image.catalog().recycleBin()).isEmpty();
    assertThat(image.catalog().tables()).containsOnlyKeys(liveTableId);
    assertThat(image.partitions()).hasSize(2);
  }

  @Test
  void keepsPartitionsWithCommittedOrPrecommittedLoad() {
    raiseFeatureLevel(FeatureLevel.HIGHEST);
    commit(newCommit("a", 1, 2));
    commit(newCommit(getPartition("p20"), "b", 1, 2).setPrecommitTimeoutMillis(1_000));

    assertThat(dropUnusedPartitions(getPartition("p10").id(), getPartition("p20").id())).isEmpty();

    assertThat(image.partitions()).hasSize(2);
  }

  @Test
  void abortsCommitIntoDroppedUnusedPartition() {
    raiseFeatureLevel(FeatureLevel.HIGHEST);
    long partitionId = getPartition("p10").id();
    Commit.Builder racingCommit = newCommit("a", 1, 2);

    assertThat(dropUnusedPartitions(partitionId, partitionId)).isEmpty();

    assertThat(image.partitions()).containsOnlyKeys(getPartition("p20").id());
    assertThat(commit(racingCommit).getAbortCause()).isEqualTo(AbortCause.TARGET_DROPPED);
  }

  private void truncateTable() {
    execute(Command.newBuilder().setTruncate(Command.Truncate.newBuilder().setTableId(tableId)), 2);
  }

  private void dropTable(long droppedTableId) {
    execute(
        Command.newBuilder()
            .setDropTable(Command.DropTable.newBuilder().setTableId(droppedTableId)));
  }

  /** Returns the error code. */
  private String purgeRecycleBin(Kind kind, long id) {
    return execute(
            Command.newBuilder()
                .setPurgeRecycleBin(Command.PurgeRecycleBin.newBuilder().setKind(kind).setId(id)))
        .getErrorCode();
  }

  /** Returns the error code. */
  private String dropUnusedPartitions(Long... partitionIds) {
    return execute(
            Command.newBuilder()
                .setDropUnusedPartitions(
                    Command.DropUnusedPartitions.newBuilder()
                        .addAllPartitionIds(List.of(partitionIds))))
        .getErrorCode();
  }
}
