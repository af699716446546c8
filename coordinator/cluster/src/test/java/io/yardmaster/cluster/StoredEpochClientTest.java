package io.yardmaster.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.Status;
import io.yardmaster.protocol.WriteRowsRequest;
import io.yardmaster.rpc.TrafficClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class StoredEpochClientTest {
  private final List<Long> sentEpochs = new ArrayList<>();
  private final StoredEpochClient client =
      new StoredEpochClient((_, _, request, _) -> answerWrite(request.getEpoch()));
  private long nodeEpoch = 1;

  @Test
  void repeatsOnlyOneWriteInAFailover() {
    assertThat(sendWrite(1)).isEqualTo(Status.OK);
    assertThat(List.of(sendWrite(2), sendWrite(2))).containsOnly(Status.OK);
    nodeEpoch = 2;
    assertThat(List.of(sendWrite(2), sendWrite(2))).containsOnly(Status.OK);

    assertThat(sentEpochs).containsExactly(1L, 1L, 1L, 1L, 2L, 2L);
  }

  @Test
  void learnsTheEpochOfANodeFromItsRefusal() {
    assertThat(List.of(sendWrite(2), sendWrite(2))).containsOnly(Status.OK);

    assertThat(sentEpochs).containsExactly(2L, 1L, 1L);
  }

  @Test
  void neverRaisesTheEpochOfAWrite() {
    nodeEpoch = 3;

    assertThat(List.of(sendWrite(2), sendWrite(2))).containsOnly(Status.STALE_EPOCH);

    assertThat(sentEpochs).containsExactly(2L, 2L);
  }

  private Status sendWrite(long epoch) {
    Request request =
        Request.newBuilder()
            .setEpoch(epoch)
            .setWriteRows(WriteRowsRequest.getDefaultInstance())
            .build();
    return client.call("node:1", TrafficClass.WRITE, request, Duration.ZERO).join().getStatus();
  }

  private CompletableFuture<Reply> answerWrite(long epoch) {
    sentEpochs.add(epoch);
    Status refusal = epoch < nodeEpoch ? Status.STALE_EPOCH : Status.FUTURE_EPOCH;
    return CompletableFuture.completedFuture(
        Reply.newBuilder()
            .setStatus(epoch == nodeEpoch ? Status.OK : refusal)
            .setEpoch(nodeEpoch)
            .build());
  }
}
