package io.yardmaster.consensus.recovery;

import com.google.common.base.Stopwatch;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.consensus.storage.DurableState;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/**
 * Stops a running member whose journal has been replaced. A member with a current disk starts
 * without a poll, and the new journal's members refuse all its Raft requests. Not thread-safe.
 */
final class ReplacedJournalCheck {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private final MemberStateClient client;
  private final DurableState state;
  private final String ownAddress;
  private final Stopwatch timeSincePoll = Stopwatch.createStarted();
  private @Nullable FutureTask<VoterPoll> poll;

  ReplacedJournalCheck(MemberStateClient client, DurableState state, String ownAddress) {
    this.client = client;
    this.state = state;
    this.ownAddress = ownAddress;
  }

  /** Evaluates the last poll, and starts the next in the background, since it can take seconds. */
  void checkJournal(List<String> peers) throws IOException {
    FutureTask<VoterPoll> lastPoll = poll;
    if (lastPoll != null) {
      if (!lastPoll.isDone()) {
        return;
      }
      poll = null;
      if (lastPoll.state() == Future.State.SUCCESS && lastPoll.resultNow().isJournalReplaced()) {
        // Without a watermark, the next start polls again, and then sets the files aside.
        state.deleteWatermark();
        throw new YardmasterException(
            ErrorCode.INTERNAL_ERROR,
            "The coordinators %s have replaced this journal with another, as after a recovery. A restart sets its files aside and copies the master's."
                .formatted(lastPoll.resultNow().foreignStates().keySet()));
      }
    }
    if (timeSincePoll.elapsed().compareTo(POLL_INTERVAL) >= 0) {
      timeSincePoll.reset().start();
      poll = new FutureTask<>(() -> client.pollVoters(ownAddress, peers));
      Thread.startVirtualThread(poll);
    }
  }
}
