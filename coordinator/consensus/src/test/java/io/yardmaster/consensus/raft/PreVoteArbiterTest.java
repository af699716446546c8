package io.yardmaster.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PreVoteArbiterTest {
  private final ManualTicker ticker = new ManualTicker();
  private final PreVoteArbiter arbiter = new PreVoteArbiter(ticker);

  @Test
  void refusesCrossingPreVoteOnlyIfItsLogOrElseItsIdIsLower() {
    assertThat(trySendTo("a")).isTrue();
    assertThat(trySendTo("c")).isTrue();

    assertThat(tryGrant("a", 5)).isFalse();
    assertThat(tryGrant("a", 6)).isTrue();
    assertThat(tryGrant("c", 5)).isTrue();
    assertThat(tryGrant("c", 4)).isFalse();
  }

  @Test
  void grantsPreVoteOfMemberThatItCannotReach() {
    assertThat(trySendTo("a")).isTrue();
    ticker.advanceTime(Duration.ofSeconds(1));
    assertThat(trySendTo("a")).isTrue();

    assertThat(tryGrant("a", 5)).isTrue();
  }

  @Test
  void yieldsOncePerTermToMemberThatNeverWins() {
    assertThat(tryGrant("a", 5)).isTrue();
    assertThat(trySendTo("a")).isFalse();

    ticker.advanceTime(Duration.ofSeconds(1));
    assertThat(tryGrant("a", 5)).isTrue();
    assertThat(trySendTo("a")).isTrue();
  }

  private boolean trySendTo(String addressee) {
    return arbiter.trySend(createPreVote("b", addressee, 5), CompletableFuture::new);
  }

  private boolean tryGrant(String sender, long lastIndex) {
    return arbiter
        .tryAnswer(
            createPreVote(sender, "b", lastIndex),
            _ -> RequestVoteResponse.newBuilder().setGranted(true).buildPartial())
        .isPresent();
  }

  private static RequestVoteRequest createPreVote(String sender, String addressee, long lastIndex) {
    return RequestVoteRequest.newBuilder()
        .setTerm(2)
        .setServerId(sender)
        .setPeerId(addressee)
        .setLastLogIndex(lastIndex)
        .buildPartial();
  }
}
