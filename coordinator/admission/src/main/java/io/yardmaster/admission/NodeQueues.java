package io.yardmaster.admission;

import io.micrometer.core.instrument.MeterRegistry;
import io.yardmaster.common.EventLoop;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * One {@link AdmissionQueue} of fragments for each storage node, so that a busy node delays only
 * the queries that need it. Thread-safe, and never blocks.
 */
public final class NodeQueues {

  private final String name;
  private final Supplier<AdmissionQueue.Limits> limits;
  private final EventLoop clock;
  private final MeterRegistry registry;
  private final Map<Long, AdmissionQueue> queuesByNodeId = new ConcurrentHashMap<>();
  private volatile long limitPerNode;

  /** {@code name} is the tag {@code resource} in metrics and rejections. */
  NodeQueues(
      String name,
      long limitPerNode,
      Supplier<AdmissionQueue.Limits> limits,
      EventLoop clock,
      MeterRegistry registry) {
    this.name = name;
    this.limitPerNode = limitPerNode;
    this.limits = limits;
    this.clock = clock;
    this.registry = registry;
    Budget.registerGauge(registry, name, Budget.LIMIT_METRIC_NAME, this::getLimitPerNode);
    Budget.registerGauge(
        registry,
        name,
        Budget.USED_METRIC_NAME,
        () -> sumOverNodes(queue -> queue.getBudget().getUsedAmount()));
    Budget.registerGauge(
        registry,
        name,
        AdmissionQueue.WAITING_METRIC_NAME,
        () -> sumOverNodes(AdmissionQueue::getWaitingCount));
    RejectedException.registerCounters(registry, name);
  }

  /** See {@link AdmissionQueue#requestPermit}. */
  public Permit requestPermit(long nodeId, String user, long amount) {
    AdmissionQueue queue = queuesByNodeId.get(nodeId);
    if (queue == null) {
      queue = createQueue(nodeId);
    }
    return queue.requestPermit(user, amount);
  }

  /**
   * Returns 0 if the node has a free permit, and otherwise a new request's position in its queue.
   */
  public int getQueuePosition(long nodeId) {
    AdmissionQueue queue = queuesByNodeId.get(nodeId);
    return queue == null || queue.getBudget().getFreeAmount() > 0 ? 0 : 1 + queue.getWaitingCount();
  }

  long getLimitPerNode() {
    return limitPerNode;
  }

  /** Only one thread may call it. */
  void setLimitPerNode(long limit) {
    if (limit != limitPerNode) {
      synchronized (this) {
        limitPerNode = limit;
      }
      queuesByNodeId.values().forEach(queue -> queue.setLimit(limit));
    }
  }

  /** The lock keeps a new queue from missing a change of the limit. */
  private synchronized AdmissionQueue createQueue(long nodeId) {
    String limitName = "the limit of nodeId=%d, amount".formatted(nodeId);
    return queuesByNodeId.computeIfAbsent(
        nodeId,
        _ ->
            new AdmissionQueue(
                Budget.createWithoutGauges(name, limitName, limitPerNode, registry),
                limits,
                clock));
  }

  private long sumOverNodes(ToLongFunction<AdmissionQueue> amount) {
    return queuesByNodeId.values().stream().mapToLong(amount).sum();
  }
}
