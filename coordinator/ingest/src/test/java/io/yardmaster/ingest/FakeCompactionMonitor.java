package io.yardmaster.ingest;

import com.google.common.collect.Maps;
import io.yardmaster.cluster.proto.ThrottleRequest;
import io.yardmaster.cluster.proto.ThrottleStatus;
import io.yardmaster.master.compaction.CompactionState;
import io.yardmaster.protocol.GetCountersReply;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** Feeds the master's {@link CompactionState} from the counters of fake nodes. */
final class FakeCompactionMonitor {
  private final VirtualLoop loop;
  private final List<FakeNode> nodes;
  private final List<Long> nodeIds;
  private final CompactionState state = new CompactionState();
  private long publishedCount;

  FakeCompactionMonitor(VirtualLoop loop, List<FakeNode> nodes) {
    this.loop = loop;
    this.nodes = nodes;
    nodeIds = LongStream.range(0, nodes.size()).boxed().toList();
    updateBacklog();
    pollNodes();
  }

  ThrottleStatus exchangeStatus(ThrottleRequest request) {
    return state.exchangeStatus(request);
  }

  private void updateBacklog() {
    long previousCount = publishedCount;
    publishedCount = nodes.stream().mapToLong(node -> node.publishedCount).sum();
    state.recordPublishes(publishedCount - previousCount, 0.5, nodeIds);
    loop.schedule(Duration.ofMillis(500), this::updateBacklog);
  }

  private void pollNodes() {
    state.recordCounters(
        state.needsCounters() ? Maps.toMap(nodeIds, this::getCounters) : Map.of(), 4);
    loop.schedule(Duration.ofSeconds(4), this::pollNodes);
  }

  private GetCountersReply getCounters(long nodeId) {
    FakeNode node = nodes.get((int) nodeId);
    return GetCountersReply.newBuilder()
        .setPublishedRowsetCount(node.publishedCount)
        .setCompactedRowsetCount(node.compactedCount)
        .build();
  }
}
