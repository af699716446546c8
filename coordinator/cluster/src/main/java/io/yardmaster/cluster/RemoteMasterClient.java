package io.yardmaster.cluster;

import com.google.protobuf.ByteString;
import io.yardmaster.cluster.proto.AdminRequest;
import io.yardmaster.cluster.proto.AwaitVisibleRequest;
import io.yardmaster.cluster.proto.OutcomeReply;
import io.yardmaster.cluster.proto.ReplicaPins;
import io.yardmaster.cluster.proto.ThrottleRequest;
import io.yardmaster.cluster.proto.ThrottleStatus;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.EventLoop;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.proto.Abort;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.CommandRecord;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.CommitPrecommitted;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** The {@link MasterClient} over a {@link MasterChannel}. */
public final class RemoteMasterClient implements MasterClient {
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(60);

  /** Adding a voter includes the transfer of a snapshot. */
  private static final Duration ADMIN_TIMEOUT = Duration.ofMinutes(10);

  private final String ownAddress;
  private final MasterChannel channel;
  private final MetadataView metadata;
  private final EventLoop loop;
  private final RandomGenerator random;
  private final TxnIdAllocator txnIdAllocator;

  /** {@code random} must be safe for the threads that call this client. */
  public RemoteMasterClient(
      String ownAddress,
      MasterChannel channel,
      MetadataView metadata,
      EventLoop loop,
      RandomGenerator random) {
    this.ownAddress = ownAddress;
    this.channel = channel;
    this.metadata = metadata;
    this.loop = loop;
    this.random = random;
    txnIdAllocator = new TxnIdAllocator(ownAddress, metadata, this::execute);
  }

  /** Closes the block of this coordinator's previous process, which aborts its unfinished loads. */
  public void openIdBlock() {
    allocateTxnId()
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                loop.schedule(ATTEMPT_TIMEOUT, this::openIdBlock);
              }
            });
  }

  @Override
  public CompletableFuture<Outcome> execute(Command command) {
    byte[] requestId = new byte[16];
    random.nextBytes(requestId);
    CommandRecord.Builder record =
        CommandRecord.newBuilder().setRequestId(ByteString.copyFrom(requestId)).setCommand(command);
    return propose(JournalRecord.newBuilder().setCommand(record), COMMAND_TIMEOUT)
        .thenCompose(
            reply ->
                awaitReplay(reply.getJournalIndex())
                    .thenCompose(_ -> awaitReplicasCreated(reply.getOutcome())));
  }

  @Override
  public CompletableFuture<Long> allocateTxnId() {
    // An older coordinator can forward a load, which passes no read barrier here.
    return MinimumFeatureLevel.findRejection(metadata.getImage())
        .<CompletableFuture<Long>>map(CompletableFuture::failedFuture)
        .orElseGet(txnIdAllocator::allocateTxnId);
  }

  @Override
  public CompletableFuture<Outcome> commit(Commit commit, Duration timeout) {
    return propose(JournalRecord.newBuilder().setCommit(commit), timeout)
        .thenApply(OutcomeReply::getOutcome);
  }

  @Override
  public CompletableFuture<TransactionStatus> commitPrecommitted(long txnId, Duration timeout) {
    return channel
        .proposeRejectableRecord(
            JournalRecord.newBuilder()
                .setCommitPrecommitted(CommitPrecommitted.newBuilder().setTxnId(txnId))
                .build(),
            ATTEMPT_TIMEOUT,
            timeout)
        .thenApply(Outcome::getTransaction);
  }

  @Override
  public CompletableFuture<TransactionStatus> abort(Abort abort, Duration timeout) {
    return propose(JournalRecord.newBuilder().setAbort(abort), timeout)
        .thenApply(reply -> reply.getOutcome().getTransaction());
  }

  @Override
  public CompletableFuture<Boolean> awaitVisible(long txnId, Duration timeout) {
    if (!timeout.isPositive()) {
      return CompletableFuture.completedFuture(false);
    }
    long startNanos = loop.nanoTime();
    AwaitVisibleRequest request =
        AwaitVisibleRequest.newBuilder()
            .setTxnId(txnId)
            .setTimeoutMillis(ATTEMPT_TIMEOUT.toMillis() / 2)
            .build();
    return channel
        .call(MasterMethods.AWAIT_VISIBLE, request, ATTEMPT_TIMEOUT, timeout)
        .thenCompose(
            status ->
                status.getState() == TransactionState.VISIBLE
                    ? CompletableFuture.completedFuture(true)
                    : awaitVisible(txnId, timeout.minusNanos(loop.nanoTime() - startNanos)))
        .exceptionally(_ -> false);
  }

  @Override
  public CompletableFuture<ThrottleStatus> exchangeThrottleStatus(
      ThrottleRequest request, Duration timeout) {
    return channel.call(MasterMethods.THROTTLE, request, timeout, timeout);
  }

  @Override
  public CompletableFuture<?> pinReplicas(ReplicaPins pins, Duration timeout) {
    return channel.call(MasterMethods.PIN_REPLICAS, pins, timeout, timeout);
  }

  @Override
  public CompletableFuture<Void> executeAdminRequest(AdminRequest request) {
    if (request.getRemoveCoordinator().equals(ownAddress)) {
      return CompletableFuture.failedFuture(
          new YardmasterException(
              ErrorCode.INVALID_ARGUMENT,
              "Cannot drop %s through its own client port, which the drop closes; connect to another coordinator"
                  .formatted(ownAddress)));
    }
    return metadata
        .awaitCatchUp()
        .thenCompose(
            image ->
                channel.call(
                    MasterMethods.EXECUTE_ADMIN_REQUEST,
                    request.toBuilder().setRequestEpoch(image.epoch()).build(),
                    ADMIN_TIMEOUT,
                    ADMIN_TIMEOUT))
        .thenAccept(_ -> {});
  }

  private CompletableFuture<OutcomeReply> propose(JournalRecord.Builder record, Duration timeout) {
    return channel
        .call(MasterMethods.PROPOSE, record.build(), ATTEMPT_TIMEOUT, timeout)
        .thenApply(
            reply -> {
              MasterMethods.requireAccepted(reply);
              return reply;
            });
  }

  /** A plain timeout would invite a repetition of the accepted command, which undoes a swap. */
  private CompletableFuture<?> awaitReplay(long journalIndex) {
    return metadata
        .awaitImage(image -> image.journalIndex() >= journalIndex, COMMAND_TIMEOUT)
        .exceptionally(
            failure -> {
              throw new YardmasterException(
                  ErrorCode.OUTCOME_UNKNOWN,
                  "A change of the metadata has taken effect at journalIndex=%d, which this coordinator has not reached. Check the result on another coordinator before repeating the request"
                      .formatted(journalIndex),
                  failure);
            });
  }

  private CompletableFuture<Outcome> awaitReplicasCreated(Outcome outcome) {

    return metadata
        .awaitImage(
            image -> image.areReplicasCreated(outcome.getPartitionIdsList()), COMMAND_TIMEOUT)
        .handle(
            (_, failure) -> {
              if (failure != null) {
                throw new LateReplicasException(outcome.getObjectId(), failure);
              }
              return outcome;
            });
  }
}
