package io.yardmaster.ingest;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.yardmaster.protocol.ReplicaResult;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.Status;
import io.yardmaster.protocol.WriteItem;
import io.yardmaster.protocol.WriteRowsReply;
import io.yardmaster.protocol.WriteRowsRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Answers writes, and models size-tiered compaction under the two rates of rule P6. */
final class FakeNode {
  private static final int MIN_MERGE_INPUTS = 5;
  private static final int TIER_RATIO = 4;

  private static final class ReplicaModel {
    final List<Long> rowsetSizes = new ArrayList<>(List.of(1_000L));
    long version = 1;
    long compactionLimit;
    int stagedCount;
    boolean merging;

    int getRowsetCount() {
      return rowsetSizes.size() + stagedCount;
    }

    int getMergeableCount() {
      return (int) (rowsetSizes.size() - (version - compactionLimit));
    }
  }

  private record StagedRowset(ReplicaModel replica, long size) {}

  long replyDelayMillis = 1;
  double mebibytesPerSecond = Double.POSITIVE_INFINITY;
  Status status = Status.OK;
  long epoch;
  Set<Long> refusedTabletIds = Set.of();
  Consumer<WriteRowsRequest> writeListener = _ -> {};
  int maxRowsetCount = 1_000;
  double replicaCompactionRate = 16;
  double nodeCompactionRate = 64;
  long publishedCount;
  long compactedCount;

  private final VirtualLoop loop;
  private final Map<Long, ReplicaModel> replicas = new HashMap<>();
  private final Set<ReplicaModel> mergeCandidates = new LinkedHashSet<>();
  private final ListMultimap<Long, StagedRowset> stagedByTxnId = ArrayListMultimap.create();
  private double reservedUntilMillis;
  private double busyUntilMillis;

  FakeNode(VirtualLoop loop) {
    this.loop = loop;
    loop.execute(this::startMerges);
  }

  /** Queues {@code request} behind the earlier ones, and returns the milliseconds to its reply. */
  long queueRequest(Request request) {
    double nowMillis = (double) loop.currentTimeMillis();
    busyUntilMillis =
        Math.max(busyUntilMillis, nowMillis)
            + 1_000.0 * request.getSerializedSize() / (1 << 20) / mebibytesPerSecond;
    return (long) (busyUntilMillis - nowMillis) + replyDelayMillis;
  }

  Reply handleRequest(Request request) {
    Reply.Builder reply =
        Reply.newBuilder().setStatus(status).setIncarnationId(ByteString.copyFromUtf8("first"));
    if (status != Status.OK) {
      return reply.build();
    }

    if (request.getEpoch() > epoch) {
      return reply.setStatus(Status.FUTURE_EPOCH).setEpoch(epoch).build();
    }
    WriteRowsRequest write = reparseWrite(request.getWriteRows());
    writeListener.accept(write);
    WriteRowsReply.Builder results = WriteRowsReply.newBuilder();
    write.getItemsList().forEach(item -> results.addResults(writeItem(write.getTxnId(), item)));
    return reply.setWriteRows(results).build();
  }

  private static WriteRowsRequest reparseWrite(WriteRowsRequest write) {
    try {
      return WriteRowsRequest.parseFrom(write.toByteString());
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError(e);
    }
  }

  void finishTransaction(long txnId, boolean committed) {
    for (StagedRowset rowset : stagedByTxnId.removeAll(txnId)) {
      ReplicaModel replica = rowset.replica();
      replica.stagedCount--;
      if (committed) {
        replica.rowsetSizes.add(rowset.size());
        long version = ++replica.version;
        publishedCount++;
        loop.schedule(
            Duration.ofMillis(500 - loop.currentTimeMillis() % 500),
            () -> {
              replica.compactionLimit = Math.max(replica.compactionLimit, version);
              mergeCandidates.add(replica);
            });
      }
    }
  }

  int getHighestRowsetCount() {
    return replicas.values().stream().mapToInt(ReplicaModel::getRowsetCount).max().orElse(0);
  }

  private ReplicaResult.Builder writeItem(long txnId, WriteItem item) {
    ReplicaModel replica = replicas.computeIfAbsent(item.getReplicaId(), _ -> new ReplicaModel());
    Status itemStatus = Status.OK;
    if (refusedTabletIds.contains(item.getTabletId())) {
      itemStatus = Status.CORRUPT_REPLICA;
    } else if (replica.getRowsetCount() >= maxRowsetCount) {
      itemStatus = Status.TOO_MANY_VERSIONS;
    } else if (item.getLast()) {
      replica.stagedCount++;
      stagedByTxnId.put(txnId, new StagedRowset(replica, 25 + item.getTotalRowCount()));
    }
    return ReplicaResult.newBuilder()
        .setTabletId(item.getTabletId())
        .setReplicaId(item.getReplicaId())
        .setStatus(itemStatus)
        .setContiguousVersion(replica.version)
        .setRowsetCount(replica.getRowsetCount());
  }

  private void startMerges() {
    loop.schedule(Duration.ofMillis(100), this::startMerges);
    mergeCandidates.removeIf(
        replica -> replica.merging || replica.getMergeableCount() < MIN_MERGE_INPUTS);
    while (!mergeCandidates.isEmpty() && reservedUntilMillis <= loop.currentTimeMillis() + 200.0) {
      ReplicaModel replica =
          Collections.max(mergeCandidates, Comparator.comparingInt(ReplicaModel::getRowsetCount));
      mergeCandidates.remove(replica);
      mergeLongestTier(replica);
    }
  }

  private void mergeLongestTier(ReplicaModel replica) {
    int maxInputs =
        (int)
            Math.max(MIN_MERGE_INPUTS, 2 * Math.min(replicaCompactionRate, nodeCompactionRate) + 1);
    int bestStart = 0;
    int bestCount = 0;
    for (int start = 0; start + bestCount < replica.getMergeableCount(); start++) {
      LongSummaryStatistics sizes = new LongSummaryStatistics();
      for (int count = 1;
          count <= Math.min(maxInputs, replica.getMergeableCount() - start);
          count++) {
        sizes.accept(replica.rowsetSizes.get(start + count - 1));
        if (count > bestCount && sizes.getSum() >= TIER_RATIO * sizes.getMax()) {
          bestStart = start;
          bestCount = count;
        }
      }
    }
    if (bestCount >= MIN_MERGE_INPUTS) {
      mergeRowsets(replica, bestStart, bestCount);
    } else if (replica.getMergeableCount() >= Math.min(32, maxRowsetCount / 4)) {
      int count = Math.min(maxInputs, replica.getMergeableCount());
      mergeRowsets(replica, replica.getMergeableCount() - count, count);
    }
  }

  private void mergeRowsets(ReplicaModel replica, int start, int count) {
    double nowMillis = (double) loop.currentTimeMillis();
    reservedUntilMillis =
        Math.max(reservedUntilMillis, nowMillis) + 1_000 * (count - 1) / nodeCompactionRate;
    replica.merging = true;
    loop.schedule(
        Duration.ofMillis(
            (long)
                Math.max(
                    reservedUntilMillis - nowMillis, 1_000 * (count - 1) / replicaCompactionRate)),
        () -> {
          List<Long> inputs = replica.rowsetSizes.subList(start, start + count);
          long size = inputs.stream().mapToLong(Long::longValue).sum();
          inputs.clear();
          inputs.add(size);
          compactedCount += count - 1;
          replica.merging = false;
          mergeCandidates.add(replica);
        });
  }
}
