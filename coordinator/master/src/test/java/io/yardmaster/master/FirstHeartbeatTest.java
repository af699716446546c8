package io.yardmaster.master;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.common.Epochs;
import io.yardmaster.master.context.MasterContext;
import io.yardmaster.master.context.MasterEnvironment;
import io.yardmaster.master.member.NodeCommands;
import io.yardmaster.master.member.NodeMonitor;
import io.yardmaster.master.warmup.StubEnvironment;
import io.yardmaster.metadata.proto.BeginEpoch;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.CommandRecord;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.protocol.GetReplicasRequest;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Follows the requests of a new master to the last node, whose first heartbeat is deferred. */
class FirstHeartbeatTest extends ActiveMasterTestBase {
  private static final Duration MOMENT = Duration.ofMillis(10);

  private final List<Request> requests = new ArrayList<>();
  private CompletableFuture<Void> replyGate = CompletableFuture.completedFuture(null);
  private long nodeId;
  private long oldEpoch;
  private MasterContext newContext;
  private NodeMonitor nodes;

  @Override
  MasterEnvironment createEnvironment() {
    MasterEnvironment stub = StubEnvironment.create(loop);
    return new MasterEnvironment(
        stub.settings(),
        loop,
        loop,
        stub.random(),
        stub.stateMachine(),
        stub.journal(),
        (address, trafficClass, request, timeout) -> {
          requests.add(request);
          return replyGate.thenCompose(
              _ -> stub.storageClient().call(address, trafficClass, request, timeout));
        },
        stub.peerClient(),
        stub.peerServer(),
        stub.meterRegistry());
  }

  @BeforeEach
  void addNode() {
    executeCommand(
        Command.newBuilder().setAddNodes(Command.AddNodes.newBuilder().addAddresses("b:1")));
    loop.runFor(Duration.ofSeconds(1));
    nodeId = masterContext.getImage().nodes().lastKey();
    oldEpoch = masterContext.getImage().epoch();
  }

  @Test
  void sendsAbortInTheStoredEpochAndRaisesItLater() {
    failOver(BeginEpoch.newBuilder());

    new NodeCommands(newContext).abortTransactions(nodeId, List.of(1L));
    loop.runFor(MOMENT);

    assertThat(describeRequests()).containsExactly("probe", "ABORT_TRANSACTIONS in the old epoch");
    assertThat(nodes.isConfirmedAlive(nodeId)).isTrue();
    loop.runFor(Duration.ofMillis(500));
    assertThat(describeRequests()).endsWith("HEARTBEAT in the new epoch");
  }

  @Test
  void raisesTheEpochBeforeAnObservation() {
    failOver(BeginEpoch.newBuilder());
    loop.runFor(MOMENT);

    new NodeCommands(newContext).getReplicas(nodeId, GetReplicasRequest.newBuilder(), _ -> {});
    loop.runFor(MOMENT);

    assertThat(describeRequests())
        .containsExactly("probe", "HEARTBEAT in the new epoch", "GET_REPLICAS in the new epoch");
  }

  @Test
  void raisesTheEpochFirstAfterAForcedRecovery() {
    failOver(BeginEpoch.newBuilder().setForcedRecovery(true));

    new NodeCommands(newContext).abortTransactions(nodeId, List.of(1L));
    loop.runFor(MOMENT);

    assertThat(describeRequests())
        .containsExactly(
            "probe", "HEARTBEAT in the new epoch", "ABORT_TRANSACTIONS in the new epoch");
  }

  @Test
  void answersHeldCommandOfNodeThatIsDroppedDuringItsProbe() {
    failOver(BeginEpoch.newBuilder());
    replyGate = new CompletableFuture<>();
    List<Reply> replies = new ArrayList<>();
    new NodeCommands(newContext).publishVersions(nodeId, List.of(), replies::add);

    Command.Builder drop =
        Command.newBuilder().setDropNodes(Command.DropNodes.newBuilder().addAddresses("b:1"));
    newContext.propose(
        JournalRecord.newBuilder().setCommand(CommandRecord.newBuilder().setCommand(drop)),
        _ -> {});
    loop.runFor(MOMENT);
    replyGate.completeExceptionally(new TimeoutException());
    loop.runFor(MOMENT);

    assertThat(newContext.getImage().nodes()).doesNotContainKey(nodeId);
    assertThat(replies).hasSize(1);
  }

  private void failOver(BeginEpoch.Builder record) {
    masterContext.close();
    long raftTerm = record.getForcedRecovery() ? Epochs.FORCED_RECOVERY_STEP : 2;
    newContext = new MasterContext(masterContext.getEnvironment(), raftTerm, () -> {});
    newContext.propose(JournalRecord.newBuilder().setBeginEpoch(record), _ -> {});
    loop.runFor(Duration.ZERO);
    requests.clear();
    nodes = new NodeMonitor(newContext);
    nodes.start(_ -> {});
  }

  private List<String> describeRequests() {
    return requests.stream()
        .filter(request -> request.getNodeId() == nodeId)
        .map(
            request ->
                request.hasHeartbeat() && request.getHeartbeat().getIncarnationId().isEmpty()
                    ? "probe"
                    : "%s in the %s epoch"
                        .formatted(
                            request.getBodyCase(), request.getEpoch() == oldEpoch ? "old" : "new"))
        .toList();
  }
}
