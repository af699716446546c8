package io.yardmaster.master;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.CommandRecord;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.Partitioning;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.protocol.TypeKind;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Requests that must not exhaust the master's heap or block its journal. */
class MasterResourceTest extends ActiveMasterTestBase {
  @Test
  void secondPhaseCancelsTimerOfJournaledPrecommit() {
    raiseFeatureLevel(2);
    long txnId =
        executeCommit(createPrecommit().setRows(ByteString.copyFromUtf8("rows"))).getTxnId();
    assertThat(loop.countTimersAfter(Duration.ofDays(2))).isOne();
    Commit.Builder secondPhase = createCommit();
    secondPhase.getLabelsBuilder(0).setPrecommitTxnId(txnId);

    assertThat(executeCommit(secondPhase).getState()).isEqualTo(TransactionState.COMMITTED);

    assertThat(loop.countTimersAfter(Duration.ofDays(2))).isZero();
  }

  @Test
  void closedTermLeavesNoTimer() {
    executeCommit(createPrecommit());

    masterContext.close();

    assertThat(loop.countTimersAfter(Duration.ofDays(2))).isZero();
  }

  @Test
  void refusesCommandThatExceedsPeerFrame() {
    Command.Builder command = defineTable("large");
    command.getCreateTableBuilder().getPartitionsBuilder(0).setName("p".repeat(65 << 20));

    assertThat(executeCommand(command).getErrorMessage()).contains("journal record");
  }

  @Test
  void refusesLongDynamicPartitionPrefix() {
    assertThat(executeCommand(createLongPrefixChange()).getErrorMessage())
        .contains("dynamic_partition.prefix")
        .hasSizeLessThan(500);
  }

  @Test
  void raisesAlertForJournaledLongPrefix() {
    appendRecord(
        JournalRecord.newBuilder()
            .setCommand(CommandRecord.newBuilder().setCommand(createLongPrefixChange())));

    loop.runFor(Duration.ofSeconds(6));

    assertThat(masterContext.getAlerts())
        .anyMatch(alert -> alert.contains("dynamic_partition.prefix"));
  }

  private Command.Builder createLongPrefixChange() {
    TableDefinition before = masterContext.getImage().catalog().getTable(liveId).definition();
    TableDefinition.Builder after =
        before.toBuilder()
            .putProperties("dynamic_partition.time_unit", "DAY")
            .putProperties("dynamic_partition.end", "3")
            .putProperties("dynamic_partition.prefix", "p".repeat(10_000));
    after.addColumnsBuilder().getColumnBuilder().getTypeBuilder().setKind(TypeKind.DATE);
    after.getPartitioningBuilder().setKind(Partitioning.Kind.RANGE).addColumnIds(0);
    return Command.newBuilder()
        .setAlterTable(
            Command.AlterTable.newBuilder()
                .setTableId(liveId)
                .setExpectedDefinition(before)
                .setDefinition(after));
  }
}
