package io.yardmaster.master;

import static com.google.common.base.Preconditions.checkState;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.cluster.LocalMetadataView;
import io.yardmaster.cluster.MetadataView;
import io.yardmaster.cluster.proto.AwaitVisibleRequest;
import io.yardmaster.cluster.proto.ClusterStatus;
import io.yardmaster.cluster.proto.CoordinatorStatus;
import io.yardmaster.cluster.proto.OutcomeReply;
import io.yardmaster.common.EventLoop;
import io.yardmaster.common.Futures;
import io.yardmaster.master.context.MasterContext;
import io.yardmaster.master.context.MasterEnvironment;
import io.yardmaster.master.warmup.StubEnvironment;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.StagedAcknowledgments;
import io.yardmaster.metadata.proto.BeginEpoch;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.CommandRecord;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.proto.StagedReplicas;
import io.yardmaster.metadata.proto.StorageNode;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Runs a master over stub nodes and a stub journal. Otherwise a coordinator would load, link and
 * interpret the master's code at its first election, while every load waits. See
 * journal/failover-time.md.
 */
public final class MasterWarmUp {
  /** Just above the number of calls after which the JVM compiles a method. */
  private static final int CALL_COUNT = 250;

  private static final List<String> NODE_ADDRESSES = List.of("a:1", "b:1", "c:1");
  private static final String NAME = "warm_up";
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final MasterEnvironment environment;
  private MasterContext masterContext;
  private ActiveMaster master;

  private MasterWarmUp(EventLoop loop) {
    environment = StubEnvironment.create(loop);
    masterContext = new MasterContext(environment, /* raftTerm= */ 1, () -> {});
    master = beginEpoch(masterContext);
  }

  private static ActiveMaster beginEpoch(MasterContext context) {
    return callOnLoop(
        context,
        result ->
            context.propose(
                JournalRecord.newBuilder().setBeginEpoch(BeginEpoch.newBuilder().setClusterId(1)),
                _ -> result.complete(new ActiveMaster(context))));
  }

  /** A master that finds nodes and tables starts differently from the first one. */
  private void failOver() {
    callOnLoop(
        result -> {
          masterContext.close();
          result.complete(true);
        });
    masterContext = new MasterContext(environment, /* raftTerm= */ 2, () -> {});
    master = beginEpoch(masterContext);
  }

  /** Blocks until the sample loads are visible. Closing {@code loop} then frees their master. */
  public static void commitSampleLoads(EventLoop loop) {
    MasterWarmUp warmUp = new MasterWarmUp(loop);
    warmUp.addNodes();
    Partition partition = warmUp.createPartition();
    long firstTxnId =
        warmUp
            .executeCommand(
                Command.newBuilder()
                    .setOpenIdBlock(Command.OpenIdBlock.newBuilder().setCoordinatorAddress(NAME)))
            .getObjectId();
    for (int i = 0; i < CALL_COUNT; i++) {

      if (i == CALL_COUNT / 2) {
        warmUp.failOver();
      }
      warmUp.commitLoad(firstTxnId + i, partition);
    }
  }

  /** The nodes register while the loop answers this coordinator's heartbeats. */
  private void addNodes() {
    executeCommand(
        Command.newBuilder()
            .setAddNodes(Command.AddNodes.newBuilder().addAllAddresses(NODE_ADDRESSES)));
    CoordinatorStatus status = CoordinatorStatus.newBuilder().setRpcAddress(NAME).build();
    for (int i = 0; i < CALL_COUNT; i++) {
      this.<ClusterStatus>callOnLoop(reply -> master.recordHeartbeat(status, reply));
    }
  }

  private Partition createPartition() {
    executeCommand(
        Command.newBuilder().setCreateDatabase(Command.CreateDatabase.newBuilder().setName(NAME)));
    Command.CreateTable.Builder table =
        Command.CreateTable.newBuilder().setDatabase(NAME).setName(NAME);
    table
        .getDefinitionBuilder()
        .setReplicationFactor(NODE_ADDRESSES.size())
        .getDistributionBuilder()
        .setBucketCount(1);
    table.addPartitionsBuilder().setName(NAME);
    long partitionId =
        executeCommand(Command.newBuilder().setCreateTable(table)).getPartitionIds(0);
    MetadataView metadata =
        new LocalMetadataView(
            environment.stateMachine(), environment.journal(), environment.loop());
    return Futures.await(
            metadata.awaitImage(image -> image.getPartition(partitionId).created(), TIMEOUT))
        .getPartition(partitionId);
  }

  private void commitLoad(long txnId, Partition partition) {
    MetadataImage image = environment.stateMachine().getImage();
    Commit.Builder commit = Commit.newBuilder().setTxnId(txnId).setTableId(partition.tableId());
    commit.addLabelsBuilder().setLabel(NAME + txnId);
    commit.addPartitionsBuilder().setPartitionId(partition.id());
    StagedReplicas.Builder staged = commit.getStagedBuilder().setReplicaIdLimit(image.nextId());
    for (StorageNode node : image.nodes().values()) {
      staged
          .addNodeIds(node.getId())
          .addIncarnationHashes(StagedAcknowledgments.hashIncarnation(node.getIncarnationId()));
    }
    AwaitVisibleRequest request =
        AwaitVisibleRequest.newBuilder()
            .setTxnId(txnId)
            .setTimeoutMillis(TIMEOUT.toMillis())
            .build();
    TransactionStatus status =
        callOnLoop(
            reply -> {
              master.awaitVisible(request, reply);
              master.propose(
                  JournalRecord.newBuilder().setCommit(commit).build(), new CompletableFuture<>());
            });
    checkState(
        status.getState() == TransactionState.VISIBLE,
        "The warm-up's txnId=%s has state=%s",
        txnId,
        status.getState());
  }

  @CanIgnoreReturnValue
  private Outcome executeCommand(Command.Builder command) {
    JournalRecord record =
        JournalRecord.newBuilder()
            .setCommand(CommandRecord.newBuilder().setCommand(command))
            .build();
    Outcome outcome =
        this.<OutcomeReply>callOnLoop(reply -> master.propose(record, reply)).getOutcome();
    checkState(
        MasterContext.isAccepted(outcome),
        "The warm-up's command failed: %s",
        outcome.getErrorMessage());
    return outcome;
  }

  @CanIgnoreReturnValue
  private <T> T callOnLoop(Consumer<CompletableFuture<T>> call) {
    return callOnLoop(masterContext, call);
  }

  private static <T> T callOnLoop(MasterContext context, Consumer<CompletableFuture<T>> call) {
    CompletableFuture<T> reply = new CompletableFuture<>();
    context.execute(() -> call.accept(reply));
    return Futures.await(reply.orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS));
  }
}
