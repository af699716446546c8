package io.yardmaster.master;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.yardmaster.cluster.LocalMetadataView;
import io.yardmaster.common.Epochs;
import io.yardmaster.common.ThreadEventLoop;
import io.yardmaster.consensus.MetadataJournal;
import io.yardmaster.consensus.PendingConfirmation;
import io.yardmaster.master.context.MasterEnvironment;
import io.yardmaster.master.warmup.StubEnvironment;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.history.TransactionStore;
import io.yardmaster.metadata.proto.BeginEpoch;
import io.yardmaster.metadata.proto.JournalEntry;
import io.yardmaster.metadata.replay.AppliedEntry;
import io.yardmaster.protocol.ReplicaInfo;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Status;
import io.yardmaster.rpc.StorageClient;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ForcedRecoveryIdsTest {
  private static final long CLUSTER_ID = 7;
  private static final long FORCED_TERM = Epochs.FORCED_RECOVERY_STEP;

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void skipsForgottenIdsAndKeepsTheirReplicasAndRowsets(int featureLevel) {
    TransactionStore transactionStore = forceRecovery(featureLevel, /* nodeEpoch= */ 1);

    MetadataImage image = transactionStore.image();
    long forgottenTxnId = 1L << 40;
    assertThat(image.nextId()).isGreaterThan(1L << 32);
    assertThat(image.cluster().getNextTxnId()).isGreaterThan(forgottenTxnId);
    assertThat(image.skipForgottenColumnIds(3)).isGreaterThan(10_000);
    assertThat(image.isIdBlockClosed(forgottenTxnId)).isFalse();
    assertThat(
            transactionStore.isReplicaRetired(ReplicaInfo.newBuilder().setReplicaId(100).build()))
        .isFalse();
    assertThat(transactionStore.isReplicaRetired(ReplicaInfo.newBuilder().setReplicaId(1).build()))
        .isTrue();
  }

  @Test
  void passesEarlierRecoveryFromSameDisk() {
    MetadataImage first = forceRecovery(3, /* nodeEpoch= */ 1).image();

    MetadataImage second = forceRecovery(3, first.epoch()).image();

    assertThat(second.epoch()).isGreaterThan(first.epoch());
    assertThat(second.nextId()).isGreaterThan(first.nextId() + (1L << 32));
  }

  @Test
  void staysBelowFenceOfAnotherJournal() {
    long fenceEpoch = Epochs.getNextFenceEpoch(1);

    assertThat(forceRecovery(3, fenceEpoch).image().epoch()).isLessThan(fenceEpoch);
  }

  @ParameterizedTest
  @CsvSource({"false, false, false", "true, true, false", "true, false, true"})
  void reportsLossIfTermMayBeThatOfForgottenRecovery(
      boolean hasForcedNodeEpoch, boolean hasOrder, boolean expectsLossReport) {
    StubConfirmation confirmation =
        new StubConfirmation(hasOrder, /* hasLossReport= */ false, new CompletableFuture<>());

    TransactionStore transactionStore =
        startMaster(FORCED_TERM, 3, hasForcedNodeEpoch ? FORCED_TERM : 2, confirmation);

    assertThat(confirmation.lossReport().isDone()).isEqualTo(expectsLossReport);
    assertThat(transactionStore.image().epoch() == 1).isEqualTo(expectsLossReport);
  }

  @Test
  void reportsLossWithoutOrderIfNoNodeHasEpochOfThisJournal() {
    StubConfirmation confirmation =
        new StubConfirmation(
            /* hasOrder= */ false, /* hasLossReport= */ false, new CompletableFuture<>());

    TransactionStore transactionStore =
        startMaster(FORCED_TERM, 3, Epochs.getNextFenceEpoch(FORCED_TERM), confirmation);

    assertThat(confirmation.lossReport()).isDone();
    assertThat(transactionStore.image().epoch()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {2, FORCED_TERM})
  void repeatsLossReportThatNoNodeConfirms(long raftTerm) {
    StubConfirmation confirmation =
        new StubConfirmation(
            /* hasOrder= */ false, /* hasLossReport= */ true, new CompletableFuture<>());

    TransactionStore transactionStore = startMaster(raftTerm, 3, /* nodeEpoch= */ 1, confirmation);

    assertThat(confirmation.lossReport()).isDone();
    assertThat(transactionStore.image().epoch()).isEqualTo(1);
  }

  private record StubConfirmation(
      boolean hasOrder, boolean hasLossReport, CompletableFuture<String> lossReport)
      implements PendingConfirmation {
    @Override
    public void confirmJournal() {}

    @Override
    public boolean hasRecoveryOrder(long term) {
      return hasOrder;
    }

    @Override
    public void reportLoss(String evidence) {
      lossReport.complete(evidence);
    }
  }

  private static TransactionStore forceRecovery(int featureLevel, long nodeEpoch) {
    return startMaster(
        FORCED_TERM,
        featureLevel,
        nodeEpoch,
        new StubConfirmation(
            /* hasOrder= */ true, /* hasLossReport= */ false, new CompletableFuture<>()));
  }

  @SuppressWarnings("unchecked") // The proxy forwards to a journal of that type.
  private static MetadataJournal<AppliedEntry> addConfirmation(
      MetadataJournal<AppliedEntry> journal, PendingConfirmation confirmation) {
    return Reflection.newProxy(
        MetadataJournal.class,
        (_, method, arguments) ->
            method.getName().equals("findPendingConfirmation")
                ? Optional.of(confirmation)
                : method.invoke(journal, arguments));
  }

  /** Starts a master on a journal with one node whose last epoch is 1. */
  private static TransactionStore startMaster(
      long raftTerm, int featureLevel, long nodeEpoch, StubConfirmation confirmation) {
    try (ThreadEventLoop loop = new ThreadEventLoop("test")) {
      MasterEnvironment stubs = StubEnvironment.create(loop);
      JournalEntry.Builder entry = JournalEntry.newBuilder().setFormatVersion(featureLevel);
      entry.addRecordsBuilder().setBeginEpoch(BeginEpoch.newBuilder().setClusterId(CLUSTER_ID));
      entry.addRecordsBuilder().setRaiseFeatureLevel(featureLevel);
      entry
          .addRecordsBuilder()
          .getCommandBuilder()
          .getCommandBuilder()
          .getAddNodesBuilder()
          .addAddresses("a:1");
      stubs.journal().append(1, entry.build().toByteArray()).join();
      Reply.Builder reply = Reply.newBuilder().setStatus(Status.OK);
      reply.getHeartbeatBuilder().getNodeInfoBuilder().setClusterId(CLUSTER_ID).setEpoch(nodeEpoch);
      StorageClient nodes =
          Reflection.newProxy(
              StorageClient.class, (_, _, _) -> CompletableFuture.completedFuture(reply.build()));

      new Master(
              new MasterEnvironment(
                  stubs.settings(),
                  loop,
                  loop,
                  stubs.random(),
                  stubs.stateMachine(),
                  addConfirmation(stubs.journal(), confirmation),
                  nodes,
                  stubs.peerClient(),
                  stubs.peerServer(),
                  stubs.meterRegistry()))
          .onLeaderStart(raftTerm);

      return stubs
          .stateMachine()
          .getTransactionStore(
              new LocalMetadataView(stubs.stateMachine(), stubs.journal(), loop)
                  .awaitImage(image -> image.epoch() > 1, Duration.ofSeconds(30))
                  .applyToEither(
                      confirmation.lossReport().thenApply(_ -> stubs.stateMachine().getImage()),
                      image -> image)
                  .join());
    }
  }
}
