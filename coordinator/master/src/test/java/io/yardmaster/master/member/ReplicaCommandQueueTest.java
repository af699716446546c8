package io.yardmaster.master.member;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.protocol.ReplicaKey;
import io.yardmaster.protocol.ReplicaResult;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class ReplicaCommandQueueTest {
  private record Call(Request.Builder request, Consumer<Reply> callback) {}

  private final Queue<Call> calls = new ArrayDeque<>();
  private final List<Reply> replies = new ArrayList<>();
  private final ReplicaCommandQueue queue =
      new ReplicaCommandQueue(
          Request::newBuilder, (request, callback) -> calls.add(new Call(request, callback)));

  @Test
  void smallCommandOvertakesLargeOnes() {
    for (int index = 0; index < 6; index++) {
      addCommand(1_000);
    }
    addCommand(1);

    while (!calls.isEmpty()) {
      assertThat(calls)
          .hasSizeLessThanOrEqualTo(4)
          .allMatch(call -> call.request().getDropReplicas().getReplicasCount() <= 256);
      answerNextCall();
    }

    assertThat(replies)
        .extracting(reply -> reply.getDropReplicas().getResultsCount())
        .containsExactly(1, 1_000, 1_000, 1_000, 1_000, 1_000, 1_000);
  }

  @Test
  void timeoutFailsWaitingCommandsAndKeepsEarlierResults() {
    addCommand(1_000);
    answerNextCall();
    for (int index = 0; index < 5; index++) {
      addCommand(1);
    }

    calls.remove().callback().accept(Reply.getDefaultInstance());

    assertThat(replies)
        .allMatch(reply -> reply.getStatus() == Status.STATUS_UNSPECIFIED)
        .extracting(reply -> reply.getDropReplicas().getResultsCount())
        .containsExactly(256, 0, 0);
  }

  private void addCommand(int replicaCount) {
    queue.addCommand(
        Collections.nCopies(replicaCount, ReplicaKey.getDefaultInstance()).iterator(),
        (request, batch) -> request.getDropReplicasBuilder().addAllReplicas(batch),
        replies::add);
  }

  private void answerNextCall() {
    Call call = calls.remove();
    Reply.Builder reply = Reply.newBuilder().setStatus(Status.OK);
    call.request()
        .getDropReplicas()
        .getReplicasList()
        .forEach(
            _ -> reply.getDropReplicasBuilder().addResults(ReplicaResult.getDefaultInstance()));
    call.callback().accept(reply.build());
  }
}
