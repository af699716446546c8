package io.yardmaster.master.member;

import com.google.protobuf.MessageLite;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Sends the commands that create and drop replicas to one node in small batches. A node executes a
 * request under the lock that writes and publishes also need, so these wait for only a few batches.
 * Commands take turns, so a large statement delays neither repair nor a load's new partition.
 */
final class ReplicaCommandQueue {

  private static final int MAX_BATCHES_IN_FLIGHT = 4;
  private static final int MAX_BATCH_REPLICA_COUNT = 256;
  private static final int TARGET_BATCH_BYTES = 256 << 10;

  /** {@code reply} collects the results of the batches. */
  private record PendingCommand<T extends MessageLite>(
      Iterator<T> replicas,
      BiConsumer<Request.Builder, List<T>> setBody,
      Reply.Builder reply,
      Consumer<Reply> callback) {

    void addNextBatch(Request.Builder request) {
      List<T> batch = new ArrayList<>();
      int byteCount = 0;
      while (batch.size() < MAX_BATCH_REPLICA_COUNT
          && byteCount < TARGET_BATCH_BYTES
          && replicas.hasNext()) {
        batch.add(replicas.next());
        byteCount += batch.getLast().getSerializedSize();
      }
      setBody.accept(request, batch);
    }

    /** {@code reply.mergeFrom} would copy all earlier results for each batch. */
    void addResults(Reply batchReply) {
      if (batchReply.hasCreateReplicas()) {
        reply.getCreateReplicasBuilder().mergeFrom(batchReply.getCreateReplicas());
      } else if (batchReply.hasDropReplicas()) {
        reply.getDropReplicasBuilder().mergeFrom(batchReply.getDropReplicas());
      }
    }

    void complete(Reply lastReply) {
      callback.accept(
          reply
              .setStatusValue(lastReply.getStatusValue())
              .setMessage(lastReply.getMessage())
              .build());
    }
  }

  private final Supplier<Request.Builder> requestFactory;
  private final BiConsumer<Request.Builder, Consumer<Reply>> sender;
  private final Queue<PendingCommand<?>> commands = new ArrayDeque<>();
  private int batchesInFlight;

  ReplicaCommandQueue(
      Supplier<Request.Builder> requestFactory,
      BiConsumer<Request.Builder, Consumer<Reply>> sender) {
    this.requestFactory = requestFactory;
    this.sender = sender;
  }

  /** {@code callback} gets the results of all answered batches, and the status of the last one. */
  <T extends MessageLite> void addCommand(
      Iterator<T> replicas,
      BiConsumer<Request.Builder, List<T>> setBody,
      Consumer<Reply> callback) {
    commands.add(new PendingCommand<>(replicas, setBody, Reply.newBuilder(), callback));
    sendBatches();
  }

  private void sendBatches() {
    while (batchesInFlight < MAX_BATCHES_IN_FLIGHT && !commands.isEmpty()) {
      PendingCommand<?> command = commands.remove();
      Request.Builder request = requestFactory.get();
      command.addNextBatch(request);
      batchesInFlight++;
      sender.accept(request, reply -> handleReply(command, reply));
    }
  }

  private void handleReply(PendingCommand<?> command, Reply reply) {
    batchesInFlight--;
    command.addResults(reply);
    if (reply.getStatus() != Status.OK) {
      // The waiting commands would time out one after the other. Their callers retry.
      List<PendingCommand<?>> waitingCommands = List.copyOf(commands);
      commands.clear();
      command.complete(reply);
      waitingCommands.forEach(waiting -> waiting.complete(reply));
    } else if (command.replicas().hasNext()) {
      commands.add(command);
    } else {
      command.complete(reply);
    }
    sendBatches();
  }
}
