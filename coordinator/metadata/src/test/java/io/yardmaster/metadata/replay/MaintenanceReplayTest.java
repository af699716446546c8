package io.yardmaster.metadata.replay;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.proto.AbortCause;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.proto.SettingOverrides;
import io.yardmaster.metadata.proto.StorageNode;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MaintenanceReplayTest extends ReplayTestBase {
  @Test
  void keepsPostponementUntilDrainIsCancelled() {
    StorageNode original = image.getNode(1);

    drainNode(Command.DrainNodes.newBuilder().setRepairDelayMillis(5_000));
    drainNode(Command.DrainNodes.newBuilder());

    assertThat(image.getNode(1).getDrained()).isTrue();
    assertThat(image.getNode(1).getRepairPostponedUntilMillis()).isEqualTo(5_000);

    drainNode(Command.DrainNodes.newBuilder().setCancel(true));

    assertThat(image.getNode(1)).isEqualTo(original);
  }

  @Test
  void keepsReplicasButNoAcknowledgmentOfTheProcessAtTheFormerAddress() {
    Commit.Builder commit = newCommit("a", 1, 2);

    changeAddress("e:1", "store1");

    assertThat(image.getNode(1).getAddress()).isEqualTo("e:1");
    assertThat(getPartition("p10").layout().getTablet(0).getVoters())
        .extracting(Replica::nodeId)
        .containsExactly(1L, 2L, 3L);
    assertThat(commit(commit).getAbortCause()).isEqualTo(AbortCause.NO_REPLICA_MAJORITY);
  }

  @Test
  void refusesAddressOfAnotherDataDirectory() {
    assertThat(changeAddress("e:1", "store9").getErrorCode()).isEqualTo("CONFLICT");
    assertThat(image.getNode(1).getAddress()).isEqualTo("a:1");
  }

  @Test
  void exchangesAddressesOfTwoNodes() {
    changeAddress("b:1", "store1");

    assertThat(image.nodes().values())
        .extracting(StorageNode::getAddress)
        .containsExactly("b:1", "a:1", "c:1", "d:1");
  }

  @Test
  void assignsAndResetsSettings() {
    changeSettings(
        Command.ChangeSettings.newBuilder()
            .setAssigned(
                SettingOverrides.newBuilder()
                    .putSettings("a", "1")
                    .putSettings("b", "2")
                    .putVariables("a", "3")));
    changeSettings(
        Command.ChangeSettings.newBuilder()
            .addResetSettings("a")
            .setAssigned(SettingOverrides.newBuilder().putSettings("b", "4")));

    assertThat(image.cluster().getSettingOverrides().getSettingsMap()).isEqualTo(Map.of("b", "4"));
    assertThat(image.cluster().getSettingOverrides().getVariablesMap()).isEqualTo(Map.of("a", "3"));

    changeSettings(
        Command.ChangeSettings.newBuilder().addResetSettings("b").addResetVariables("a"));

    assertThat(image.cluster().hasSettingOverrides()).isFalse();
  }

  private void drainNode(Command.DrainNodes.Builder command) {
    execute(Command.newBuilder().setDrainNodes(command.addAddresses("a:1")));
  }

  private void changeSettings(Command.ChangeSettings.Builder command) {
    execute(Command.newBuilder().setChangeSettings(command));
  }

  private Outcome changeAddress(String newAddress, String storeId) {
    return execute(
        Command.newBuilder()
            .setChangeNodeAddress(
                Command.ChangeNodeAddress.newBuilder()
                    .setNodeId(1)
                    .setNewAddress(newAddress)
                    .setStoreId(ByteString.copyFromUtf8(storeId))
                    .setIncarnationId(ByteString.copyFromUtf8("second"))));
  }
}
