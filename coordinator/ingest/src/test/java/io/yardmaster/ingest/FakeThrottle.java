package io.yardmaster.ingest;

import io.yardmaster.cluster.proto.ThrottleRequest;
import io.yardmaster.cluster.proto.ThrottleStatus;
import io.yardmaster.master.compaction.CompactionThrottle;
import io.yardmaster.protocol.GetCountersReply;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;

/** Runs the master's throttle on the counters of fake nodes. */
final class FakeThrottle {
  private final VirtualLoop loop;
  private final List<FakeNode> nodes;
  private final CompactionThrottle throttle = new CompactionThrottle();
  private final Set<Long> starvingNodeIds = new HashSet<>();
  private long publishedCount;

  FakeThrottle(VirtualLoop loop, List<FakeNode> nodes) {
    this.loop = loop;
    this.nodes = nodes;
    updateThrottle();
  }

  ThrottleStatus exchangeStatus(ThrottleRequest request) {
    starvingNodeIds.addAll(request.getStarvingNodeIdsList());
    return throttle.getStatus();
  }

  private void updateThrottle() {
    List<Long> nodeIds = LongStream.range(0, nodes.size()).boxed().toList();
    for (long nodeId : nodeIds) {
      FakeNode node = nodes.get((int) nodeId);
      GetCountersReply counters =
          GetCountersReply.newBuilder()
              .setPublishedRowsetCount(node.publishedCount)
              .setCompactedRowsetCount(node.compactedCount)
              .build();
      throttle.recordCounters(nodeId, counters, starvingNodeIds.remove(nodeId), loop.nanoTime());
    }
    long previousCount = publishedCount;
    publishedCount = nodes.stream().mapToLong(node -> node.publishedCount).sum();
    throttle.recordPublishes(publishedCount - previousCount, 1, nodeIds, loop.nanoTime());
    loop.schedule(Duration.ofSeconds(1), this::updateThrottle);
  }
}
