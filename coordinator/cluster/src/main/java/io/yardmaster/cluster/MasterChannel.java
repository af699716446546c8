package io.yardmaster.cluster;

import com.google.protobuf.MessageLite;
import io.yardmaster.cluster.proto.OutcomeReply;
import io.yardmaster.common.Backoff;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.EventLoop;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.consensus.Leader;
import io.yardmaster.consensus.LeadershipListener;
import io.yardmaster.consensus.MetadataJournal;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.rpc.PeerClient;
import io.yardmaster.rpc.RpcException;
import io.yardmaster.rpc.RpcMethod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Delivers idempotent calls to whichever coordinator is master. An pending call is sent again as
 * soon as the master changes, so a paused master costs an election and not a timeout. Thread-safe.
 */
public final class MasterChannel implements LeadershipListener {
  private static final Backoff BACKOFF =
      new Backoff(Duration.ofMillis(10), 2, Duration.ofMillis(160));

  private final MetadataJournal<?> journal;
  private final PeerClient peerClient;
  private final EventLoop loop;
  private final Set<Call<?, ?>> pendingCalls = Collections.synchronizedSet(new LinkedHashSet<>());

  /** The caller registers the channel as a listener of {@code journal}. */
  public MasterChannel(MetadataJournal<?> journal, PeerClient peerClient, EventLoop loop) {
    this.journal = journal;
    this.peerClient = peerClient;
    this.loop = loop;
  }

  /** Returns the master's answer, or fails with {@code OUTCOME_UNKNOWN} after {@code timeout}. */
  <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
      RpcMethod<Q, R> method, Q request, Duration attemptTimeout, Duration timeout) {
    return startCall(new Call<>(method, request, attemptTimeout), timeout);
  }

  /**
   * Like {@link #call}, for a record that the master can reject without journaling the rejection.
   * That rules out no other attempt, so after a retry it fails with {@code OUTCOME_UNKNOWN} (S5).
   */
  CompletableFuture<Outcome> proposeRejectableRecord(
      JournalRecord record, Duration attemptTimeout, Duration timeout) {
    Call<JournalRecord, OutcomeReply> call =
        new Call<>(MasterMethods.PROPOSE, record, attemptTimeout);
    return startCall(call, timeout)
        .thenApply(
            reply -> {
              if (!reply.getOutcome().getErrorCode().isEmpty() && call.attemptCount.get() > 1) {
                throw new YardmasterException(
                    ErrorCode.OUTCOME_UNKNOWN,
                    "The request was sent more than once and may still take effect; one attempt was rejected: "
                        + reply.getOutcome().getErrorMessage());
              }
              return MasterMethods.requireAccepted(reply);
            });
  }

  private <R extends MessageLite> CompletableFuture<R> startCall(
      Call<?, R> call, Duration timeout) {
    pendingCalls.add(call);
    EventLoop.Cancellable timer =
        loop.schedule(
            timeout,
            () ->
                call.result.completeExceptionally(
                    new YardmasterException(
                        ErrorCode.OUTCOME_UNKNOWN,
                        "No master answered within %d ms; the request may still take effect"
                            .formatted(timeout.toMillis()))));
    call.result.whenComplete(
        (_, _) -> {
          timer.cancel();
          pendingCalls.remove(call);
        });
    call.sendAttempt(/* retryCount= */ 0);
    return call.result;
  }

  @Override
  public void onLeaderChange(Optional<Leader> leader) {
    if (leader.isPresent()) {
      loop.execute(
          () ->
              new ArrayList<>(pendingCalls).forEach(call -> call.sendAttempt(/* retryCount= */ 0)));
    }
  }

  private final class Call<Q extends MessageLite, R extends MessageLite> {
    final CompletableFuture<R> result = new CompletableFuture<>();
    private final AtomicInteger attemptCount = new AtomicInteger();
    private final RpcMethod<Q, R> method;
    private final Q request;
    private final Duration attemptTimeout;

    Call(RpcMethod<Q, R> method, Q request, Duration attemptTimeout) {
      this.method = method;
      this.request = request;
      this.attemptTimeout = attemptTimeout;
    }

    void sendAttempt(int retryCount) {
      Optional<Leader> leader = journal.getLeader();
      if (result.isDone() || leader.isEmpty()) {
        return;
      }
      int attempt = attemptCount.incrementAndGet();
      peerClient
          .call(leader.get().address(), method, request, attemptTimeout)
          .whenComplete(
              (reply, failure) -> {
                if (failure == null) {
                  result.complete(reply);
                } else if (isRetryable(YardmasterException.from(failure))) {
                  loop.schedule(
                      BACKOFF.getDelay(retryCount), () -> retryIfLatest(attempt, retryCount));
                } else {
                  result.completeExceptionally(YardmasterException.from(failure));
                }
              });
    }

    private void retryIfLatest(int attempt, int retryCount) {
      if (attemptCount.get() == attempt) {
        sendAttempt(retryCount + 1);
      }
    }

    /** OVERLOADED is no answer either: an earlier attempt may have taken effect. */
    private static boolean isRetryable(YardmasterException failure) {
      return failure.getCause() instanceof RpcException
          || failure.getCode() == ErrorCode.NOT_MASTER
          || failure.getCode() == ErrorCode.OVERLOADED;
    }
  }
}
