package io.yardmaster.storagenode.status;

import io.yardmaster.protocol.ReplicaResult;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.RequestCount;
import io.yardmaster.protocol.Status;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Counts replies and refused items by method and status. Thread-safe. */
public final class RequestCounters {
  private static final class Counts {
    long replyCount;
    long refusedItemCount;
  }

  private final Map<Request.BodyCase, Map<Status, Counts>> counts =
      new EnumMap<>(Request.BodyCase.class);

  public synchronized void recordReply(Request.BodyCase method, Reply reply) {
    getCounts(method, reply.getStatus()).replyCount++;
    List<ReplicaResult> items =
        switch (reply.getBodyCase()) {
          case CREATE_REPLICAS -> reply.getCreateReplicas().getResultsList();
          case WRITE_ROWS -> reply.getWriteRows().getResultsList();
          case PUBLISH_VERSIONS -> reply.getPublishVersions().getResultsList();
          default -> List.of();
        };
    for (ReplicaResult item : items) {
      if (item.getStatus() != Status.OK) {
        getCounts(method, item.getStatus()).refusedItemCount++;
      }
    }
  }

  public synchronized List<RequestCount> listCounts() {
    List<RequestCount> result = new ArrayList<>();
    counts.forEach(
        (method, countsByStatus) ->
            countsByStatus.forEach(
                (status, count) -> result.add(describeCounts(method, status, count))));
    return result;
  }

  private static RequestCount describeCounts(
      Request.BodyCase method, Status status, Counts counts) {
    return RequestCount.newBuilder()
        .setMethod(method.name().toLowerCase(Locale.ROOT))
        .setStatus(status)
        .setCount(counts.replyCount)
        .setRefusedItemCount(counts.refusedItemCount)
        .build();
  }

  private Counts getCounts(Request.BodyCase method, Status status) {
    return counts
        .computeIfAbsent(method, _ -> new EnumMap<>(Status.class))
        .computeIfAbsent(status, _ -> new Counts());
  }
}
