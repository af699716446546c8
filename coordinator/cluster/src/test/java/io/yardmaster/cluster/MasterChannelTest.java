package io.yardmaster.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.yardmaster.cluster.proto.OutcomeReply;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.ThreadEventLoop;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.consensus.Leader;
import io.yardmaster.consensus.MetadataJournal;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.rpc.PeerClient;
import java.time.Duration;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class MasterChannelTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Optional<Leader> LEADER = Optional.of(new Leader("master:9010", 1));
  private static final OutcomeReply REJECTION =
      OutcomeReply.newBuilder()
          .setOutcome(Outcome.newBuilder().setErrorCode(ErrorCode.REPLICA_UNAVAILABLE.name()))
          .build();

  @AutoClose private final ThreadEventLoop loop = new ThreadEventLoop("test");
  private final BlockingQueue<CompletableFuture<OutcomeReply>> attempts =
      new LinkedBlockingQueue<>();
  private final MasterChannel channel =
      new MasterChannel(
          Reflection.newProxy(MetadataJournal.class, (_, _, _) -> LEADER),
          Reflection.newProxy(PeerClient.class, (_, _, _) -> recordAttempt()),
          loop);
  private final CompletableFuture<Outcome> outcome =
      channel.proposeRejectableRecord(JournalRecord.getDefaultInstance(), TIMEOUT, TIMEOUT);

  @Test
  void rejectionOfOnlyAttemptIsFinal() throws InterruptedException {
    attempts.take().complete(REJECTION);

    assertThat(getErrorCode()).isEqualTo(ErrorCode.REPLICA_UNAVAILABLE);
  }

  @Test
  void outcomeIsUnknownIfAnotherAttemptMayStillCommit() throws InterruptedException {
    CompletableFuture<OutcomeReply> firstAttempt = attempts.take();
    channel.onLeaderChange(LEADER);
    attempts.take().complete(REJECTION);

    assertThat(firstAttempt).isNotDone();
    assertThat(getErrorCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void acceptedCommandIsNoFailureIfLocalMetadataLags() throws InterruptedException {
    MetadataView metadata =
        Reflection.newProxy(
            MetadataView.class,
            (_, _, _) ->
                CompletableFuture.failedFuture(
                    new YardmasterException(ErrorCode.TIMEOUT, "no image")));
    attempts.clear();
    CompletableFuture<Outcome> result =
        new RemoteMasterClient("follower:9010", channel, metadata, loop, new Random(0))
            .execute(Command.getDefaultInstance());

    attempts.take().complete(OutcomeReply.newBuilder().setJournalIndex(7).build());

    YardmasterException error = YardmasterException.from(result.exceptionNow());
    assertThat(error.getCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(error).hasMessageContaining("has taken effect");
  }

  private CompletableFuture<OutcomeReply> recordAttempt() {
    CompletableFuture<OutcomeReply> attempt = new CompletableFuture<>();
    attempts.add(attempt);
    return attempt;
  }

  /** Waits for the outcome, which the event loop completes if it has sent the attempt. */
  private ErrorCode getErrorCode() {
    outcome.exceptionally(_ -> Outcome.getDefaultInstance()).join();
    return YardmasterException.from(outcome.exceptionNow()).getCode();
  }
}
