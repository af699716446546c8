package io.yardmaster.query.execution;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.yardmaster.engine.operator.MemoryReservation;
import io.yardmaster.engine.operator.Operator;
import io.yardmaster.engine.operator.UnionAllOperator;
import io.yardmaster.engine.operator.ValuesOperator;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.protocol.ColumnBatch;
import io.yardmaster.protocol.DataType;
import io.yardmaster.query.dispatch.Stage;
import io.yardmaster.query.execution.PartitionedStage.Branch;
import io.yardmaster.query.pruning.PartitionScan;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Runs one stage without exchanges through the {@link ResultCache}.
 *
 * <p>Each partition is taken from the cache, awaited from a query that is scanning it, or claimed
 * and scanned. A query fulfills its own claims before it waits for others or for its client, so
 * queries cannot wait in a cycle. If a query gives up a claim, those that waited scan the partition
 * themselves: one query's failure or cancellation never fails another.
 */
final class CachingStageRunner {
  /**
   * A wider stage is cached only if it recurs: its results by partition are far larger than its
   * total.
   */
  private static final int MAX_FIRST_RUN_PARTITION_COUNT = 8;

  /**
   * Rows that are neither aggregated nor limited are cached at once only from a scan this small.
   */
  private static final long MAX_FIRST_RUN_ROW_COUNT = 100_000;

  /** Bounds a node's plan. A wider stage fills the cache over several runs. */
  private static final int MAX_CLAIM_COUNT = 32;

  private static final long MAX_PLAN_BYTES = 256 << 10;
  private static final long MAX_RESULT_BYTES = 4 << 20;

  /** The nodes' rows are held decoded, and then once more combined. */
  private static final int DECODED_BYTES_PER_BYTE = 4;

  /** Starts a stage and returns its rows. */
  interface StageOpener {
    Operator openStage(Stage stage, List<DataType> types);
  }

  private final ResultCache cache;
  private final FragmentTemplate template;
  private final List<DataType> types;
  private final PartitionedStage stage;
  private final StageOpener opener;
  private final Function<List<Batch>, Batch> combiner;
  private final QueryControl control;
  private final MemoryReservation memory;
  private final List<Branch> claimedBranches = new ArrayList<>();
  private final List<ResultCache.Claim> claims = new ArrayList<>();
  private final List<PartitionScan> uncachedPartitions = new ArrayList<>();

  /** {@code combiner} merges the batches that several nodes returned for one partition. */
  CachingStageRunner(
      ResultCache cache,
      FragmentTemplate template,
      StageOpener opener,
      Function<List<Batch>, Batch> combiner,
      QueryControl control,
      MemoryReservation memory) {
    this.cache = cache;
    this.template = template;
    this.types = template.getTypes();
    this.stage = new PartitionedStage(template, types);
    this.opener = opener;
    this.combiner = combiner;
    this.control = control;
    this.memory = memory;
  }

  Operator run() {
    List<PartitionScan> partitions = template.getPartitions();
    HashCode fingerprint =
        stage.createBranch(partitions.get(partitions.size() / 2)).key().fingerprint();
    if (cache.isOversized(fingerprint)
        || !(isLikelySmall(partitions) || cache.recordOccurrence(fingerprint))) {
      cache.recordRequests(0, partitions.size());
      return opener.openStage(template.createScanStage(partitions), types);
    }
    List<FoundRows> found = new ArrayList<>();
    List<Batch> computedRows;
    try {
      partitions.forEach(partition -> lookUpPartition(partition, found));
      computedRows = claims.isEmpty() ? List.of() : fulfillClaims(fingerprint);
    } finally {
      claims.forEach(ResultCache.Claim::abandon);
    }
    List<ByteString> cachedRows = new ArrayList<>(found.size());
    for (FoundRows entry : found) {
      control
          .awaitResult(entry.rows())
          .ifPresentOrElse(cachedRows::add, () -> uncachedPartitions.add(entry.partition()));
    }
    cache.recordRequests(cachedRows.size(), partitions.size() - cachedRows.size());
    Operator available =
        new ValuesOperator(
            types,
            Iterables.concat(computedRows, Lists.transform(cachedRows, this::decodeRows))
                .iterator());
    return uncachedPartitions.isEmpty()
        ? available
        : new UnionAllOperator(
            types,
            List.of(
                opener.openStage(template.createScanStage(uncachedPartitions), types), available));
  }

  private record FoundRows(PartitionScan partition, CompletableFuture<Optional<ByteString>> rows) {}

  private boolean isLikelySmall(List<PartitionScan> partitions) {
    return partitions.size() <= MAX_FIRST_RUN_PARTITION_COUNT
        && (template.reducesRows()
            || partitions.getFirst().buckets().size() == 1
            || PartitionScan.estimateRowCount(partitions) <= MAX_FIRST_RUN_ROW_COUNT);
  }

  private void lookUpPartition(PartitionScan partition, List<FoundRows> found) {
    Branch branch = stage.createBranch(partition);
    CompletableFuture<Optional<ByteString>> rows =
        cache.findRows(branch.key(), branch.getVersion());
    if (rows == null && hasRoomForClaim()) {
      ResultCache.Claim claim = cache.tryClaim(branch.key(), branch.getVersion());
      if (claim != null) {
        claims.add(claim);
        claimedBranches.add(branch);
        return;
      }
      rows = cache.findRows(branch.key(), branch.getVersion());
    }
    if (rows == null) {
      uncachedPartitions.add(partition);
    } else {
      found.add(new FoundRows(partition, rows));
    }
  }

  /** Each branch repeats the fragment, with the rows of its broadcasts. */
  private boolean hasRoomForClaim() {
    return claims.isEmpty()
        || (claims.size() < MAX_CLAIM_COUNT
            && (claims.size() + 1) * template.getEncodedBytes() <= MAX_PLAN_BYTES);
  }

  /** Returns the rows of the claimed partitions, or none if they are too many to cache. */
  private List<Batch> fulfillClaims(HashCode fingerprint) {
    Map<Long, List<Batch>> batchesByPartitionId = new LinkedHashMap<>();
    claimedBranches.forEach(
        branch -> batchesByPartitionId.put(branch.key().partitionId(), new ArrayList<>()));
    try (Operator output =
        opener.openStage(stage.createStage(claimedBranches), stage.getStageTypes(claims.size()))) {
      long byteCount = 0;
      for (Batch batch = output.readBatch(); batch != null; batch = output.readBatch()) {
        byteCount += BatchCodec.getEncodedSize(batch);
        if (byteCount > MAX_RESULT_BYTES) {
          cache.markOversized(fingerprint);
          claimedBranches.forEach(branch -> uncachedPartitions.add(branch.scan()));
          memory.release();
          return List.of();
        }
        memory.resize(DECODED_BYTES_PER_BYTE * byteCount);
        stage.splitBatch(batch, batchesByPartitionId);
      }
    }
    List<Batch> results = new ArrayList<>(claims.size());
    for (List<Batch> batches : batchesByPartitionId.values()) {
      Batch rows = combiner.apply(batches);
      claims.get(results.size()).fulfill(BatchCodec.encode(rows).toByteString());
      results.add(rows);
    }
    return results;
  }

  private Batch decodeRows(ByteString rows) {
    try {
      return BatchCodec.decode(ColumnBatch.parseFrom(rows), types);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("A cached result is not a ColumnBatch", e);
    }
  }
}
