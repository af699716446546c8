package io.yardmaster.ingest.rewrite;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.protobuf.MessageLite;
import io.yardmaster.admission.Admission;
import io.yardmaster.admission.AdmissionSettings;
import io.yardmaster.admission.Budget;
import io.yardmaster.admission.MemoryShare;
import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.EventLoop;
import io.yardmaster.common.Futures;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.ingest.proto.ListRewriteLogReply;
import io.yardmaster.ingest.proto.ListRewriteLogRequest;
import io.yardmaster.ingest.proto.ReadRewriteLogRequest;
import io.yardmaster.ingest.proto.RewriteLogEntry;
import io.yardmaster.ingest.proto.RewriteLogRecord;
import io.yardmaster.ingest.rewrite.RewriteLogFiles.EntryKey;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.rpc.PeerTrafficClass;
import io.yardmaster.rpc.RpcMethod;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What this coordinator has written to the sources of {@link Rewrites}, until their jobs have
 * repeated it on the targets. No load waits for it or fails for it. It is lost with the process,
 * and a job that misses a version copies that partition again. Thread-safe.
 */
public final class RewriteLog {
  private static final Logger logger = LoggerFactory.getLogger(RewriteLog.class);
  private static final RpcMethod<ListRewriteLogRequest, ListRewriteLogReply> LIST =
      new RpcMethod<>(
          "ingest.list-rewrite-log",
          ListRewriteLogRequest.parser(),
          ListRewriteLogReply.parser(),
          PeerTrafficClass.BULK);
  private static final RpcMethod<ReadRewriteLogRequest, RewriteLogRecord> READ =
      new RpcMethod<>(
          "ingest.read-rewrite-log",
          ReadRewriteLogRequest.parser(),
          RewriteLogRecord.parser(),
          PeerTrafficClass.BULK);

  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration CLEANUP_INTERVAL = Duration.ofSeconds(5);

  /** The files leave the rest of the spill space to queries. */
  private static final int SPILL_BYTES_PER_LOG_BYTE = 2;

  private final ClusterContext cluster;
  private final EventLoop loop;
  private final Budget queueBudget;
  private final Multiset<Long> unrepeatableLoadsByTableId = ConcurrentHashMultiset.create();

  /** A record is queued before its commit is sent, so a later listing has it. */
  private final Executor fileExecutor;

  // Confined to fileExecutor.
  private final RewriteLogFiles files;
  private boolean isCleanupScheduled;

  public RewriteLog(ClusterContext cluster, Admission admission, EventLoop loop, Executor workers) {
    this.cluster = cluster;
    this.loop = loop;
    queueBudget = admission.getMemory(MemoryShare.LOADS);
    fileExecutor = MoreExecutors.newSequentialExecutor(workers);
    files =
        new RewriteLogFiles(
            admission.getSpillSpace(),
            cluster.settings().get(AdmissionSettings.MAX_SPILL_BYTES) / SPILL_BYTES_PER_LOG_BYTE);
    cluster.peerServer().register(LIST, this::listOwnEntries);
    cluster.peerServer().register(READ, this::readOwnRecord);
  }

  /** Never blocks. Drops {@code records} if the memory of loads or the disk has no room. */
  public void appendRecords(long txnId, long partitionId, List<RewriteLogRecord> records) {
    long byteCount = records.stream().mapToLong(RewriteLogRecord::getSerializedSize).sum();
    if (!queueBudget.tryReserve(byteCount)) {
      logger.warn("No memory to log byteCount={} of txnId={} for a rewrite", byteCount, txnId);
      return;
    }
    fileExecutor.execute(
        () -> {
          try {
            records.forEach(record -> files.appendRecord(new EntryKey(txnId, partitionId), record));
          } catch (YardmasterException e) {
            logger.warn("Cannot log txnId={} for a rewrite: {}", txnId, e.getMessage());
          } finally {
            queueBudget.release(byteCount);
            scheduleCleanup();
          }
        });
  }

  /** Makes the table's switches wait until the returned task has run. That task is idempotent. */
  public Runnable registerUnrepeatableLoad(long tableId) {
    unrepeatableLoadsByTableId.add(tableId);
    AtomicBoolean isRegistered = new AtomicBoolean(true);
    return () -> {
      if (isRegistered.getAndSet(false)) {
        unrepeatableLoadsByTableId.remove(tableId);
      }
    };
  }

  /** Returns the listing of each live coordinator, by its RPC address. Blocks. */
  public Map<String, ListRewriteLogReply> listEntries(ListRewriteLogRequest request) {
    Map<String, CompletableFuture<ListRewriteLogReply>> replies = new TreeMap<>();
    replies.put(getOwnAddress(), listOwnEntries(request));
    cluster
        .listLivePeerAddresses()
        .forEach(address -> replies.put(address, callPeer(address, LIST, request)));
    return new TreeMap<>(Maps.transformValues(replies, Futures::await));
  }

  /** Reads a record of an entry that the coordinator at {@code address} has listed. */
  public CompletableFuture<RewriteLogRecord> readRecord(
      String address, RewriteLogEntry entry, int index) {
    ReadRewriteLogRequest request =
        ReadRewriteLogRequest.newBuilder()
            .setTxnId(entry.getTxnId())
            .setPartitionId(entry.getPartitionId())
            .setRecordIndex(index)
            .build();
    return address.equals(getOwnAddress())
        ? readOwnRecord(request)
        : callPeer(address, READ, request);
  }

  private <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callPeer(
      String address, RpcMethod<Q, R> method, Q request) {
    return cluster
        .peerClient()
        .call(address, method, request, CALL_TIMEOUT)
        .exceptionally(
            failure -> {
              throw new YardmasterException(
                  ErrorCode.UNAVAILABLE,
                  "Cannot read the rewrite log of coordinator %s: %s"
                      .formatted(address, YardmasterException.from(failure).getMessage()),
                  failure);
            });
  }

  private CompletableFuture<RewriteLogRecord> readOwnRecord(ReadRewriteLogRequest request) {
    return CompletableFuture.supplyAsync(
        () ->
            files.readRecord(
                new EntryKey(request.getTxnId(), request.getPartitionId()),
                request.getRecordIndex()),
        fileExecutor);
  }

  private CompletableFuture<ListRewriteLogReply> listOwnEntries(ListRewriteLogRequest request) {
    return cluster
        .metadata()
        .awaitImage(image -> image.journalIndex() >= request.getJournalIndex(), CALL_TIMEOUT)
        .thenApplyAsync(
            _ -> {
              ListRewriteLogReply.Builder reply =
                  ListRewriteLogReply.newBuilder()
                      .setHasUnrepeatableLoad(
                          unrepeatableLoadsByTableId.contains(request.getTableId()));
              for (EntryKey key : files.listKeys()) {
                if (request.containsAppliedVersions(key.partitionId())) {
                  describeOrRemove(key, request.getAppliedVersionsOrThrow(key.partitionId()))
                      .ifPresent(reply::addEntries);
                }
              }
              return reply.build();
            },
            fileExecutor);
  }

  /** Returns nothing for an undecided transaction, and removes an entry that is of no use. */
  private Optional<RewriteLogEntry> describeOrRemove(EntryKey key, long appliedVersion) {
    TransactionStatus status = cluster.metadata().getTransaction(key.txnId());
    if (status.getState() == TransactionState.UNKNOWN
        || status.getState() == TransactionState.PRECOMMITTED) {
      return Optional.empty();
    }
    // An aborted write has no version. One that began before its target existed lacks rows here.
    Optional<RewriteLogEntry> entry =
        status.getPartitionsList().stream()
            .filter(
                write ->
                    write.getPartitionId() == key.partitionId()
                        && write.getVersion() > appliedVersion
                        && write.getRowCount() == files.getRowCount(key))
            .findAny()
            .map(
                write ->
                    RewriteLogEntry.newBuilder()
                        .setTxnId(key.txnId())
                        .setPartitionId(key.partitionId())
                        .setVersion(write.getVersion())
                        .setJournalIndex(status.getJournalIndex())
                        .setRecordCount(files.getRecordCount(key))
                        .build());
    if (entry.isEmpty()) {
      files.removeEntry(key);
    }
    return entry;
  }

  private void scheduleCleanup() {
    if (!isCleanupScheduled) {
      isCleanupScheduled = true;
      loop.execute(
          () ->
              loop.schedule(
                  CLEANUP_INTERVAL, () -> fileExecutor.execute(this::removeOrphanedEntries)));
    }
  }

  private void removeOrphanedEntries() {
    isCleanupScheduled = false;
    MetadataImage image = cluster.metadata().getImage();
    for (EntryKey key : files.listKeys()) {
      Partition source = image.partitions().get(key.partitionId());
      if (source != null && image.catalog().rewrites().hasTarget(source.tableId(), source.id())) {
        scheduleCleanup();
      } else {
        files.removeEntry(key);
      }
    }
  }

  private String getOwnAddress() {
    return cluster.settings().get(CoordinatorSettings.RPC_ADDRESS);
  }
}
