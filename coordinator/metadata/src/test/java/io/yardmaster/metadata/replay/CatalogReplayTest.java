package io.yardmaster.metadata.replay;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.yardmaster.metadata.Catalog;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.proto.AbortCause;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.CommandRecord;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.proto.PartitionDefinition;
import io.yardmaster.metadata.proto.PartitionKey;
import io.yardmaster.metadata.proto.RecycledObject;
import io.yardmaster.protocol.Literal;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CatalogReplayTest extends ReplayTestBase {
  @Test
  void derivesLowerBoundsOfLessThanPartitions() {
    PartitionIndex index = image.catalog().getTable(tableId).partitions();
    PartitionKey nullKey =
        PartitionKey.newBuilder().addValues(Literal.getDefaultInstance()).build();

    assertThat(
            Stream.of(nullKey, createKey(9), createKey(10), createKey(20))
                .map(key -> index.findByKey(key).map(PartitionIndex.Entry::name).orElse("none")))
        .containsExactly("p10", "p10", "p20", "none");
  }

  @Test
  void routesEveryRowOfUnpartitionedTableToItsPartition() {
    Outcome outcome =
        execute(
            Command.newBuilder()
                .setCreateTable(
                    Command.CreateTable.newBuilder()
                        .setDatabase("freight")
                        .setName("hubs")
                        .addPartitions(PartitionDefinition.newBuilder().setName("hubs"))),
            1);

    assertThat(
            image
                .catalog()
                .getTable("freight", "hubs")
                .partitions()
                .findByKey(PartitionKey.getDefaultInstance()))
        .map(PartitionIndex.Entry::id)
        .contains(outcome.getPartitionIds(0));
  }

  @Test
  void appliesNoPartOfRefusedCommand() {
    Catalog before = image.catalog();

    Outcome outcome =
        execute(
            Command.newBuilder()
                .setAddPartitions(
                    Command.AddPartitions.newBuilder()
                        .setTableId(tableId)
                        .addPartitions(defineLessThan(30))
                        .addPartitions(defineLessThan(15))),
            2);

    assertThat(outcome.getErrorMessage())
        .isEqualTo("Partition 'p15' of table 'events' overlaps partition 'p20'");
    assertThat(image.catalog()).isSameAs(before);
  }

  @Test
  void executesRepeatedRequestOnce() {
    JournalRecord.Builder record =
        JournalRecord.newBuilder()
            .setCommand(
                CommandRecord.newBuilder()
                    .setRequestId(ByteString.copyFromUtf8("request"))
                    .setCommand(
                        Command.newBuilder()
                            .setCreateDatabase(
                                Command.CreateDatabase.newBuilder().setName("billing"))));

    Outcome first = apply(record);

    assertThat(first.getErrorCode()).isEmpty();
    assertThat(apply(record)).isEqualTo(first);
  }

  @Test
  void undoesTruncateWithRecover() {
    loadVisibly("a");
    Commit.Builder racingCommit = newCommit("b", 1, 2);

    execute(Command.newBuilder().setTruncate(Command.Truncate.newBuilder().setTableId(tableId)), 2);

    assertThat(getPartition("p10").isEmpty()).isTrue();
    assertThat(commit(racingCommit).getAbortCause()).isEqualTo(AbortCause.TARGET_DROPPED);
    recoverPartition();
    assertThat(getPartition("p10").rowCount()).isEqualTo(5);
  }

  @Test
  void refusesRecoverThatWouldHidePrecommittedLoad() {
    loadVisibly("truncated");
    execute(Command.newBuilder().setTruncate(Command.Truncate.newBuilder().setTableId(tableId)), 2);
    long txnId = commit(newCommit("a", 1, 2).setPrecommitTimeoutMillis(1_000)).getTxnId();

    assertThat(recoverPartition()).isEqualTo("PARTITION_EXISTS");

    commitPrecommitted(txnId);
    markVisible(txnId, image.journalIndex());
    assertThat(getPartition("p10").rowCount()).isEqualTo(5);
  }

  @Test
  void leavesCatalogAndLayoutUnchangedByLoad() {
    Catalog catalog = image.catalog();
    TabletLayout layout = getPartition("p10").layout();

    loadVisibly("a");

    assertThat(image.catalog()).isSameAs(catalog);
    assertThat(getPartition("p10").layout()).isSameAs(layout);
  }

  /** Returns the error code. */
  private String recoverPartition() {
    return execute(
            Command.newBuilder()
                .setRecover(
                    Command.Recover.newBuilder()
                        .setKind(RecycledObject.Kind.PARTITION)
                        .setParentId(tableId)
                        .setName("p10")))
        .getErrorCode();
  }
}
