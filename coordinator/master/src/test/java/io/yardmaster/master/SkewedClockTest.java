package io.yardmaster.master;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.yardmaster.cluster.proto.CoordinatorStatus;
import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.consensus.Membership;
import io.yardmaster.consensus.MetadataJournal;
import io.yardmaster.master.context.MasterEnvironment;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.Partitioning;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.replay.AppliedEntry;
import io.yardmaster.protocol.TypeKind;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Dynamic partitions under a master whose clock differs from those of the two other voters. */
class SkewedClockTest extends ActiveMasterTestBase {
  private boolean isOnlyVoter;

  @Override
  @SuppressWarnings("unchecked") // The proxy delegates to a journal of this type.
  MasterEnvironment createEnvironment() {
    MasterEnvironment stub = super.createEnvironment();
    var membership =
        new Membership(
            List.of(stub.settings().get(CoordinatorSettings.RPC_ADDRESS), "b:1", "c:1"), List.of());
    MetadataJournal<AppliedEntry> journal =
        Reflection.newProxy(
            MetadataJournal.class,
            (_, method, arguments) ->
                method.getName().equals("getMembership") && !isOnlyVoter
                    ? membership
                    : method.invoke(stub.journal(), arguments));
    return new MasterEnvironment(
        stub.settings(),
        stub.loop(),
        stub.backgroundExecutor(),
        stub.random(),
        stub.stateMachine(),
        journal,
        stub.storageClient(),
        stub.peerClient(),
        stub.peerServer(),
        stub.meterRegistry());
  }

  private Command.Builder defineDynamicTable() {
    Command.Builder command = defineTable("daily");
    TableDefinition.Builder table =
        command
            .getCreateTableBuilder()
            .clearPartitions()
            .getDefinitionBuilder()
            .putProperties("dynamic_partition.time_unit", "HOUR")
            .putProperties("dynamic_partition.time_zone", "UTC")
            .putProperties("dynamic_partition.start", "-1")
            .putProperties("dynamic_partition.end", "0")
            .putProperties("dynamic_partition.prefix", "p");
    table.addColumnsBuilder().getColumnBuilder().getTypeBuilder().setKind(TypeKind.DATETIME);
    table.getPartitioningBuilder().setKind(Partitioning.Kind.RANGE).addColumnIds(0);
    return command;
  }

  @Test
  void createsInitialPartitionsByClocksOfMajority() {
    restartMaster(Duration.ZERO);
    var reply = sendCommand(defineDynamicTable());
    loop.runFor(Duration.ofMillis(1200));
    reportClock("b:1", Duration.ofHours(5));
    reportClock("c:1", Duration.ofHours(5));
    loop.runFor(Duration.ofSeconds(1));

    assertThat(reply).isCompleted();
    assertThat(listPartitionNames()).containsExactly("p1970010105");
  }

  @Test
  void followsClocksOfMajority() {
    executeCommand(defineDynamicTable());

    reportClock("b:1", Duration.ofHours(-2));
    reportClock("c:1", Duration.ofHours(-2));
    loop.runFor(Duration.ofMinutes(121));
    assertThat(listPartitionNames()).containsExactly("p1969123123", "p1970010100");

    reportClock("b:1", Duration.ofHours(5));
    reportClock("c:1", Duration.ofDays(30));
    loop.runFor(Duration.ofSeconds(6));
    assertThat(listPartitionNames()).containsExactly("p1970010105");
  }

  @Test
  @ExpectedToFail(
      value = "CORE-14: an only voter has no second clock",
      withExceptions = AssertionError.class)
  void onlyVoterKeepsPartitionsAfterClockJump() {
    isOnlyVoter = true;
    executeCommand(defineDynamicTable());
    String partitionName = listPartitionNames().getFirst();

    loop.shiftWallClock(Duration.ofDays(30));
    loop.runFor(Duration.ofSeconds(12));

    assertThat(listPartitionNames()).contains(partitionName);
  }

  @Test
  void precommitDelaysExpiryOfOnlyItsPartition() {
    isOnlyVoter = true;
    long tableId = executeCommand(defineDynamicTable()).getObjectId();
    Commit.Builder precommit = createPrecommit().setTableId(tableId);
    precommit.getLabelsBuilder(0).setTableName("daily");
    precommit
        .getPartitionsBuilder(0)
        .setPartitionId(
            masterContext.getImage().catalog().getTable(tableId).getPartition("p1970010100").id());
    assertThat(executeCommit(precommit).getState()).isEqualTo(TransactionState.PRECOMMITTED);

    for (int hour = 1; hour <= 3; hour++) {
      loop.shiftWallClock(Duration.ofHours(1));
      loop.runFor(Duration.ofSeconds(6));
    }

    assertThat(listPartitionNames()).containsExactly("p1970010100", "p1970010102", "p1970010103");
  }

  private void reportClock(String address, Duration sinceEpoch) {
    sendHeartbeat(
        CoordinatorStatus.newBuilder().setRpcAddress(address).setTimeMillis(sinceEpoch.toMillis()));
  }

  private List<String> listPartitionNames() {
    return masterContext
        .getImage()
        .catalog()
        .getTable(DATABASE, "daily")
        .partitions()
        .getEntries()
        .stream()
        .map(entry -> entry.name())
        .toList();
  }
}
