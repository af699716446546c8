package io.yardmaster.master.transaction;

import com.google.common.collect.Lists;
import io.yardmaster.master.context.MasterContext;
import io.yardmaster.master.member.NodeCommands;
import io.yardmaster.protocol.Reply;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Sends publish commands, batched per node without a timer: a command leaves at once unless the
 * node already has several in flight, and then joins the next request.
 */
final class PublishSender {
  private static final int MAX_REQUESTS_IN_FLIGHT = 2;
  private static final int MAX_TRANSACTIONS_PER_REQUEST = 512;

  /** Receives the reply to one request. */
  interface ReplyHandler {
    void handleReply(long nodeId, List<Publication> publications, Reply reply);
  }

  private static final class Outbox {
    final long nodeId;
    final Queue<Publication> queue = new ArrayDeque<>();
    int requestsInFlight;

    Outbox(long nodeId) {
      this.nodeId = nodeId;
    }
  }

  private final MasterContext masterContext;
  private final NodeCommands nodeCommands;
  private final ReplyHandler replyHandler;
  private final Long2ObjectMap<Outbox> outboxes = new Long2ObjectOpenHashMap<>();
  private final Queue<Outbox> unflushedOutboxes = new ArrayDeque<>();

  PublishSender(MasterContext masterContext, NodeCommands nodeCommands, ReplyHandler replyHandler) {
    this.masterContext = masterContext;
    this.nodeCommands = nodeCommands;
    this.replyHandler = replyHandler;
  }

  /** Queues the publication's command for a node, unless it is already queued or in flight. */
  void sendPublishRequest(long nodeId, Publication publication) {
    if (!publication.pendingNodeIds.add(nodeId)) {
      return;
    }
    Outbox outbox = outboxes.computeIfAbsent(nodeId, Outbox::new);
    outbox.queue.add(publication);
    if (outbox.queue.size() == 1) {
      // Deferred, so that the commits of one journal entry share their requests.
      if (unflushedOutboxes.isEmpty()) {
        masterContext.execute(this::flushOutboxes);
      }
      unflushedOutboxes.add(outbox);
    }
  }

  private void flushOutboxes() {
    while (!unflushedOutboxes.isEmpty()) {
      flushOutbox(unflushedOutboxes.remove());
    }
  }

  private void flushOutbox(Outbox outbox) {
    if (outbox.queue.isEmpty() || outbox.requestsInFlight == MAX_REQUESTS_IN_FLIGHT) {
      return;
    }
    List<Publication> batch = new ArrayList<>();
    while (!outbox.queue.isEmpty() && batch.size() < MAX_TRANSACTIONS_PER_REQUEST) {
      batch.add(outbox.queue.remove());
    }
    outbox.requestsInFlight++;
    nodeCommands.publishVersions(
        outbox.nodeId,
        Lists.transform(
            batch,
            publication ->
                NodeCommands.toVersions(
                    masterContext.getImage(), publication.transaction, outbox.nodeId)),
        reply -> {
          outbox.requestsInFlight--;
          flushOutbox(outbox);
          batch.forEach(publication -> publication.pendingNodeIds.remove(outbox.nodeId));
          replyHandler.handleReply(outbox.nodeId, batch, reply);
        });
  }
}
