package io.yardmaster.query.cache;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import io.yardmaster.engine.operator.MemoryReservation;
import io.yardmaster.engine.operator.Operator;
import io.yardmaster.engine.operator.ValuesOperator;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.protocol.ColumnBatch;
import io.yardmaster.protocol.DataType;
import io.yardmaster.query.cache.PartitionedStage.Branch;
import io.yardmaster.query.dispatch.FragmentTemplate;
import io.yardmaster.query.dispatch.StageOutput;
import io.yardmaster.query.resource.AttemptResources;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The cache entries of one fragment that one query reads or computes. Partitions go by their index
 * in the template.
 */
final class CacheRequest implements AutoCloseable {
  /** Bounds a node's plan. A wider stage fills the cache over several runs. */
  private static final int MAX_CLAIM_COUNT = 32;

  private static final long MAX_PLAN_BYTES = 256 << 10;
  private static final long MAX_RESULT_BYTES = 4 << 20;

  /** The nodes' rows are held decoded, and then once more combined. */
  private static final int DECODED_BYTES_PER_BYTE = 4;

  private record Found(int index, CompletableFuture<Optional<ByteString>> rows) {}

  private record Claimed(int index, Branch branch, ResultCache.Claim claim, List<Batch> batches) {}

  private final ResultCache cache;
  private final FragmentTemplate template;
  private final List<DataType> types;
  private final PartitionedStage stage;
  private final AttemptResources resources;
  private final List<Found> found = new ArrayList<>();
  private final List<Claimed> claimed = new ArrayList<>();
  private final List<Batch> computedRows = new ArrayList<>();
  private @Nullable Operator scanOutput;

  CacheRequest(ResultCache cache, FragmentTemplate template, AttemptResources resources) {
    this.cache = cache;
    this.template = template;
    this.types = template.getTypes();
    this.stage = new PartitionedStage(template, types);
    this.resources = resources;
  }

  ResultCache.Key getKey(int index) {
    return createBranch(index).key();
  }

  /** Takes the partition if its entry is finished or being computed. */
  boolean tryFind(int index) {
    Branch branch = createBranch(index);
    CompletableFuture<Optional<ByteString>> rows =
        cache.findRows(branch.key(), branch.getVersion());
    return rows != null && found.add(new Found(index, rows));
  }

  /** Takes the partition if this query may compute its entry, or another has just begun to. */
  boolean tryClaim(int index) {
    // Each partition may repeat the fragment, with the rows of its broadcasts.
    if (claimed.size() == MAX_CLAIM_COUNT
        || (!claimed.isEmpty() && claimed.size() * template.getEncodedBytes() > MAX_PLAN_BYTES)) {
      return false;
    }
    Branch branch = createBranch(index);
    ResultCache.Claim claim =
        cache.tryClaim(branch.key(), branch.getVersion(), template.getPartitions().size());
    return claim == null
        ? tryFind(index)
        : claimed.add(new Claimed(index, branch, claim, new ArrayList<>()));
  }

  void startScan() {
    if (!claimed.isEmpty()) {
      StageOutput output =
          resources.startStage(stage.createStage(Lists.transform(claimed, Claimed::branch)));
      scanOutput = resources.createReader(output, stage.getStageTypes(claimed.size()));
    }
  }

  /** Waits for the scan and fulfills the claims, unless its rows are too many to cache. */
  void finishScan() {
    if (scanOutput == null) {
      return;
    }
    Map<Long, List<Batch>> batchesByPartitionId = new HashMap<>();
    claimed.forEach(
        entry -> batchesByPartitionId.put(entry.branch().key().partitionId(), entry.batches()));
    MemoryReservation memory = resources.createReservation();
    long byteCount = 0;
    for (Batch batch = scanOutput.readBatch(); batch != null; batch = scanOutput.readBatch()) {
      byteCount += BatchCodec.getEncodedSize(batch);
      if (byteCount > MAX_RESULT_BYTES) {
        markClaimsUncacheable();
        memory.release();
        return;
      }
      memory.resize(DECODED_BYTES_PER_BYTE * byteCount);
      stage.splitBatch(batch, batchesByPartitionId);
    }
    PartialResultCombiner combiner =
        new PartialResultCombiner(
            template.getRoot(), resources.getOperatorFactory(), resources.createReservation());
    for (Claimed entry : claimed) {
      computedRows.add(combiner.combineBatches(entry.batches()));
      entry.claim().fulfill(BatchCodec.encode(computedRows.getLast()).toByteString());
    }
  }

  /** The claims failed together, so a stage with fewer partitions may still compute its own. */
  void markClaimsUncacheable() {
    int partitionCount = template.getPartitions().size();
    claimed.forEach(entry -> cache.markUncacheable(entry.branch().key(), partitionCount));
  }

  /**
   * Keeps later versions of the entries that came out larger than {@code maxBytes} from being
   * computed.
   */
  void markLargeResultsUncacheable(long maxBytes) {
    for (int position = 0; position < computedRows.size(); position++) {
      if (BatchCodec.getEncodedSize(computedRows.get(position)) > maxBytes) {
        cache.markUncacheable(claimed.get(position).branch().key(), /* partitionCount= */ 1);
      }
    }
  }

  /** Ends the scan, and gives up the claims that it has not fulfilled. */
  @Override
  public void close() {
    for (Claimed entry : claimed) {
      entry.claim().abandon();
      entry.batches().clear();
    }
    if (scanOutput != null) {
      scanOutput.close();
    }
  }

  /**
   * After {@link #close}, waits for other queries and returns the rows of the partitions that were
   * taken. Those whose entry was given up go to {@code missingIndexes} instead.
   */
  Operator awaitRows(IntList missingIndexes) {
    claimed
        .subList(computedRows.size(), claimed.size())
        .forEach(entry -> missingIndexes.add(entry.index()));
    List<ByteString> cachedRows = new ArrayList<>(found.size());
    for (Found entry : found) {
      resources
          .getControl()
          .awaitResult(entry.rows())
          .ifPresentOrElse(cachedRows::add, () -> missingIndexes.add(entry.index()));
    }
    cache.recordRequests(cachedRows.size(), computedRows.size());
    return new ValuesOperator(
        types,
        Iterators.concat(
            computedRows.iterator(), Iterators.transform(cachedRows.iterator(), this::decodeRows)));
  }

  private Branch createBranch(int index) {
    return stage.createBranch(template.getPartitions().get(index));
  }

  private Batch decodeRows(ByteString rows) {
    CodedInputStream input = rows.newCodedInput();
    input.enableAliasing(true);
    try {
      return BatchCodec.decode(ColumnBatch.parseFrom(input), types);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
