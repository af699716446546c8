package io.yardmaster.master.scale;

import com.google.protobuf.ByteString;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.protocol.PartitionVersion;
import io.yardmaster.protocol.ReplicaInfo;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.ReportTabletsRequest;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.Status;
import io.yardmaster.protocol.TransactionVersions;
import io.yardmaster.rpc.EncodedReport;
import io.yardmaster.rpc.PeerServer;
import io.yardmaster.rpc.StorageClient;
import io.yardmaster.rpc.TrafficClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * Storage nodes that hold whatever the image places on them, in partitions with tablet counters.
 * They follow the protocol's rules for epochs, and answer a new one with a report (T2). Replies and
 * reports reach the master through one first-in, first-out link.
 */
final class StubTier implements StorageClient {
  private static final long LINK_NANOS_PER_BYTE = 8;
  private static final long ROUND_TRIP_NANOS = 1_400_000;
  private static final long FSYNC_NANOS = 5_000_000;
  private static final Duration REPORT_RETRY_DELAY = Duration.ofSeconds(5);

  private static final class Node {
    ByteString report;
    int replicaCount;
    long epoch;
  }

  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("stub-nodes").daemon().factory());
  private final Supplier<MetadataImage> images;
  private final PeerServer.ReportHandler reportHandler;
  private final Map<Long, Node> nodesById = new HashMap<>();
  private final AtomicInteger acceptedReportCount = new AtomicInteger();
  private long linkFreeNanos = System.nanoTime();

  /** The reports are encoded here, so later loads make their replicas look behind. */
  StubTier(Supplier<MetadataImage> images, PeerServer.ReportHandler reportHandler) {
    this.images = images;
    this.reportHandler = reportHandler;
    Map<Long, List<Partition>> partitionsByNode = new HashMap<>();
    for (Partition partition : images.get().partitions().values()) {
      for (long nodeId : partition.layout().listNodeIds()) {
        partitionsByNode.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(partition);
      }
    }
    partitionsByNode.forEach(
        (nodeId, partitions) -> nodesById.put(nodeId, createNode(nodeId, partitions)));
  }

  int getAcceptedReportCount() {
    return acceptedReportCount.get();
  }

  long countReplicas() {
    return nodesById.values().stream().mapToLong(node -> node.replicaCount).sum();
  }

  /** Sends the periodic report of every node, evenly over {@code duration}. */
  void sendReports(Duration duration) {
    for (long nodeId : nodesById.keySet()) {
      schedule(duration.toNanos() * nodeId / nodesById.size(), () -> sendReport(nodeId));
    }
  }

  @Override
  public CompletableFuture<Reply> call(
      String address, TrafficClass trafficClass, Request request, Duration timeout) {
    CompletableFuture<Reply> result = new CompletableFuture<>();
    executor.execute(
        () -> {
          Node node = nodesById.get(request.getNodeId());
          long oldEpoch = node.epoch;
          Reply reply = answerRequest(node, request);
          boolean raisedEpoch = node.epoch > oldEpoch;
          schedule(
              ROUND_TRIP_NANOS + (raisedEpoch || request.hasPublishVersions() ? FSYNC_NANOS : 0),
              () -> {
                transmit(reply.getSerializedSize(), () -> result.complete(reply));
                if (raisedEpoch) {
                  sendReport(request.getNodeId());
                }
              });
        });
    return result;
  }

  private Reply answerRequest(Node node, Request request) {
    long nodeId = request.getNodeId();
    ByteString incarnationId = ByteString.copyFromUtf8(Long.toString(nodeId));
    Reply.Builder reply = Reply.newBuilder().setStatus(Status.OK).setIncarnationId(incarnationId);
    if (request.hasGetReplicas()) {
      for (long tabletId : request.getGetReplicas().getTabletIdsList()) {
        addReplica(reply, nodeId, tabletId);
      }
    } else if (request.getEpoch() < node.epoch) {
      reply.setStatus(Status.STALE_EPOCH);
    } else if (request.hasHeartbeat()) {
      if (request.getHeartbeat().getIncarnationId().equals(incarnationId)) {
        node.epoch = request.getEpoch();
      } else {
        reply.setStatus(Status.NOT_REGISTERED);
      }
      reply
          .getHeartbeatBuilder()
          .getNodeInfoBuilder()
          .setStoreId(incarnationId)
          .setIncarnationId(incarnationId)
          .setEpoch(node.epoch)
          .setRegistered(node.epoch > 0)
          .setReplicaCount(node.replicaCount)
          .setDiskTotalBytes(1L << 40)
          .setDiskAvailableBytes(1L << 39);
    } else if (request.getEpoch() > node.epoch) {
      reply.setStatus(Status.FUTURE_EPOCH);
    } else {
      for (TransactionVersions versions : request.getPublishVersions().getTransactionsList()) {
        versions.getPartitionsList().forEach(version -> confirmVersion(reply, nodeId, version));
      }
    }
    return reply.setEpoch(node.epoch).build();
  }

  private void addReplica(Reply.Builder reply, long nodeId, long tabletId) {
    Partition partition = images.get().findPartitionByStorageId(tabletId);
    int bucket = partition == null ? -1 : partition.layout().findBucket(tabletId);
    if (bucket >= 0 && partition.layout().findSlot(bucket, nodeId) >= 0) {
      reply.getGetReplicasBuilder().addReplicas(describeReplica(partition, bucket, nodeId));
    }
  }

  private void confirmVersion(Reply.Builder reply, long nodeId, PartitionVersion version) {
    TabletLayout layout = images.get().findPartitionByStorageId(version.getPartitionId()).layout();
    int slot = layout.findSlot(layout.findBucket(version.getPartitionId()), nodeId);
    reply
        .getPublishVersionsBuilder()
        .addResultsBuilder()
        .setReplicaId(layout.getReplicaId(slot))
        .setStatus(Status.OK)
        .setContiguousVersion(version.getVersion());
  }

  private void sendReport(long nodeId) {
    Node node = nodesById.get(nodeId);
    EncodedReport report =
        new EncodedReport(images.get().cluster().getClusterId(), nodeId, node.epoch, node.report);
    transmit(
        node.report.size(),
        () -> {
          if (reportHandler.acceptReport(report) == Status.OK) {
            acceptedReportCount.incrementAndGet();
          } else {
            schedule(REPORT_RETRY_DELAY.toNanos(), () -> sendReport(nodeId));
          }
        });
  }

  private void transmit(int byteCount, Runnable onArrival) {
    long nowNanos = System.nanoTime();
    linkFreeNanos = Math.max(linkFreeNanos, nowNanos) + byteCount * LINK_NANOS_PER_BYTE;
    schedule(linkFreeNanos - nowNanos, onArrival);
  }

  private void schedule(long delayNanos, Runnable task) {
    var _ = executor.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
  }

  private static Node createNode(long nodeId, List<Partition> partitions) {
    List<ReplicaInfo> replicas = new ArrayList<>();
    for (Partition partition : partitions) {
      for (int bucket = 0; bucket < partition.layout().getBucketCount(); bucket++) {
        if (partition.layout().findSlot(bucket, nodeId) >= 0) {
          replicas.add(describeReplica(partition, bucket, nodeId));
        }
      }
    }
    // Nodes list their replicas in hash order.
    Collections.shuffle(replicas, new SplittableRandom(nodeId));
    Node node = new Node();
    node.report = ReportTabletsRequest.newBuilder().addAllReplicas(replicas).build().toByteString();
    node.replicaCount = replicas.size();
    return node;
  }

  private static ReplicaInfo describeReplica(Partition partition, int bucket, long nodeId) {
    int slot = partition.layout().findSlot(bucket, nodeId);
    return SyntheticJournal.describeReplica(partition, bucket, slot).build();
  }
}
