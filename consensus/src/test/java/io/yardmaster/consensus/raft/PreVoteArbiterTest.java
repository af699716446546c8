package io.yardmaster.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PreVoteArbiterTest {
  private final ManualTicker ticker = new ManualTicker();
  private final PreVoteArbiter arbiter = new PreVoteArbiter(ticker);

  @Test
  void refusesCrossingPreVoteOnlyIfItsLogOrElseItsIdIsLower() {
    arbiter.trackPreVote(createPreVote("b", "a", 5), CompletableFuture::new);
    arbiter.trackPreVote(createPreVote("b", "c", 5), CompletableFuture::new);

    assertThat(arbiter.isOutranked(createPreVote("a", "b", 5))).isTrue();
    assertThat(arbiter.isOutranked(createPreVote("a", "b", 6))).isFalse();
    assertThat(arbiter.isOutranked(createPreVote("c", "b", 5))).isFalse();
    assertThat(arbiter.isOutranked(createPreVote("c", "b", 4))).isTrue();
  }

  @Test
  void yieldsToMemberThatItCannotReach() {
    arbiter.trackPreVote(createPreVote("b", "a", 5), CompletableFuture::new);
    ticker.advanceTime(Duration.ofSeconds(1));
    arbiter.trackPreVote(createPreVote("b", "a", 5), CompletableFuture::new);

    assertThat(arbiter.isOutranked(createPreVote("a", "b", 5))).isFalse();
  }

  private static RequestVoteRequest createPreVote(String sender, String addressee, long lastIndex) {
    return RequestVoteRequest.newBuilder()
        .setServerId(sender)
        .setPeerId(addressee)
        .setLastLogIndex(lastIndex)
        .buildPartial();
  }
}
