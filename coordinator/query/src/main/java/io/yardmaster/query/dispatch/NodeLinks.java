package io.yardmaster.query.dispatch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import io.yardmaster.common.EventLoop;
import io.yardmaster.engine.type.Types;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.protocol.ExecuteFragmentRequest;
import io.yardmaster.protocol.Status;
import io.yardmaster.rpc.StorageClient;
import io.yardmaster.rpc.TrafficClass;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Probes and remembers whether nodes reach each other. A node waits for another's page without a
 * timeout of its own, so a broken link would hold a shuffle until the query's deadline.
 * Thread-safe.
 */
final class NodeLinks {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration INTACT_RETENTION = Duration.ofSeconds(10);
  private static final Duration BROKEN_RETENTION = Duration.ofMinutes(1);
  private static final long PROBE_MEMORY_BYTES = 1 << 20;

  /** The connection on which the consumer fetches the producer's pages. */
  record Link(long consumerNodeId, long producerNodeId) {}

  private record Probe(CompletableFuture<Boolean> isBroken, long startNanos) {}

  private final StorageClient storageClient;
  private final EventLoop clock;
  private final RandomGenerator random;
  private final Map<Link, Probe> probesByLink = new ConcurrentHashMap<>();
  private final Map<Link, Long> failureNanosByLink = new ConcurrentHashMap<>();

  NodeLinks(StorageClient storageClient, EventLoop clock, RandomGenerator random) {
    this.storageClient = storageClient;
    this.clock = clock;
    this.random = random;
  }

  /** Returns the links that were recently found broken. */
  List<Link> listBrokenLinks() {
    failureNanosByLink.values().removeIf(nanos -> hasElapsed(BROKEN_RETENTION, nanos));
    return List.copyOf(failureNanosByLink.keySet());
  }

  /** Returns few nodes that include one end of each of {@code links}. */
  static LongSet findVertexCover(List<Link> links) {
    LongSet nodeIds = new LongOpenHashSet();
    List<Link> remaining = new ArrayList<>(links);
    while (!remaining.isEmpty()) {
      Multiset<Long> ends = TreeMultiset.create(listEnds(remaining));
      long nodeId = Collections.max(ends.elementSet(), Comparator.comparingInt(ends::count));
      nodeIds.add(nodeId);
      remaining.removeIf(
          link -> link.consumerNodeId() == nodeId || link.producerNodeId() == nodeId);
    }
    return nodeIds;
  }

  static List<Long> listEnds(List<Link> links) {
    return links.stream()
        .flatMap(link -> Stream.of(link.consumerNodeId(), link.producerNodeId()))
        .toList();
  }

  /** Probes the links of each consumer in turn, up to its first broken one. It never fails. */
  CompletableFuture<Optional<Link>> findBrokenLink(Set<Link> links, MetadataImage image) {
    probesByLink.values().removeIf(probe -> hasElapsed(INTACT_RETENTION, probe.startNanos()));
    Map<Long, CompletableFuture<Optional<Link>>> resultsByConsumer = new TreeMap<>();
    for (Link link : links) {
      resultsByConsumer.put(
          link.consumerNodeId(),
          resultsByConsumer
              .getOrDefault(link.consumerNodeId(), completedFuture(Optional.empty()))
              .thenCompose(
                  earlier ->
                      earlier.isPresent()
                          ? completedFuture(earlier)
                          : checkLink(link, image)
                              .thenApply(isBroken -> Optional.of(link).filter(_ -> isBroken))));
    }
    return resultsByConsumer.values().stream()
        .reduce(
            completedFuture(Optional.empty()),
            (first, second) -> first.thenCombine(second, (found, other) -> found.or(() -> other)));
  }

  /** Makes the next search probe {@code links} again, unless their probes are running. */
  void forgetProbes(Set<Link> links) {
    links.forEach(
        link ->
            probesByLink.computeIfPresent(
                link, (_, probe) -> probe.isBroken().isDone() ? null : probe));
  }

  /** Concurrent queries share one probe. */
  private CompletableFuture<Boolean> checkLink(Link link, MetadataImage image) {
    Probe probe = new Probe(new CompletableFuture<>(), clock.nanoTime());
    Probe earlier = probesByLink.putIfAbsent(link, probe);
    if (earlier != null) {
      return earlier.isBroken();
    }
    var _ =
        confirmBrokenLink(link, image)
            .thenAccept(
                isBroken -> {
                  if (isBroken) {
                    failureNanosByLink.put(link, clock.nanoTime());
                    probesByLink.remove(link, probe);
                  } else {
                    failureNanosByLink.remove(link);
                  }
                  probe.isBroken().complete(isBroken);
                });
    return probe.isBroken();
  }

  /** A link is broken if it fails twice, and each of its nodes works by itself in between. */
  private CompletableFuture<Boolean> confirmBrokenLink(Link link, MetadataImage image) {
    Supplier<CompletableFuture<Boolean>> hasFailed =
        () ->
            fetchUnknownFragment(link.consumerNodeId(), link.producerNodeId(), image)
                .thenApply(
                    status -> status == Status.TIMEOUT || status == Status.SOURCE_UNAVAILABLE);
    LongFunction<CompletableFuture<Boolean>> isWorking =
        nodeId ->
            fetchUnknownFragment(nodeId, nodeId, image)
                .thenApply(status -> status == Status.FRAGMENT_NOT_FOUND);
    return hasFailed
        .get()
        .thenCompose(
            holds -> holds ? isWorking.apply(link.consumerNodeId()) : completedFuture(false))
        .thenCompose(
            holds -> holds ? isWorking.apply(link.producerNodeId()) : completedFuture(false))
        .thenCompose(holds -> holds ? hasFailed.get() : completedFuture(false));
  }

  /** Has the consumer read a fragment that does not exist, which the producer refuses (Q5). */
  private CompletableFuture<Status> fetchUnknownFragment(
      long consumerNodeId, long producerNodeId, MetadataImage image) {
    ExecuteFragmentRequest.Builder fragment =
        ExecuteFragmentRequest.newBuilder()
            .setQueryId(random.nextLong(1, Long.MAX_VALUE))
            .setFragmentId(1)
            .setInlineFirstPage(true)
            .setOutputBufferBytes(RemoteFragment.getBufferBytes(1))
            .setMemoryLimitBytes(PROBE_MEMORY_BYTES)
            .setTimeoutMillis(PROBE_TIMEOUT.toMillis());
    fragment
        .getPlanBuilder()
        .addNodesBuilder()
        .getExchangeBuilder()
        .addTypes(Types.BIGINT)
        .addSourcesBuilder()
        .setAddress(image.getNode(producerNodeId).getAddress())
        .setNodeId(producerNodeId)
        .setFragmentId(2);
    return storageClient
        .call(
            image.getNode(consumerNodeId).getAddress(),
            TrafficClass.QUERY,
            image.newRequest(consumerNodeId).setExecuteFragment(fragment).build(),
            PROBE_TIMEOUT.multipliedBy(2))
        .handle(
            (reply, failure) -> failure == null ? reply.getStatus() : Status.STATUS_UNSPECIFIED);
  }

  private boolean hasElapsed(Duration duration, long startNanos) {
    return clock.nanoTime() - startNanos >= duration.toNanos();
  }
}
