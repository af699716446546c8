package io.yardmaster.query.cache;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.yardmaster.admission.Budget;
import io.yardmaster.engine.operator.Operator;
import io.yardmaster.engine.operator.UnionAllOperator;
import io.yardmaster.engine.operator.ValuesOperator;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.protocol.ColumnBatch;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.Page;
import io.yardmaster.query.dispatch.FragmentTemplate;
import io.yardmaster.query.pruning.PartitionScan;
import io.yardmaster.resultcache.store.ResultCache;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The results of stages that look up a value in one tablet, each at one version. Thread-safe.
 *
 * <p>Such results are too many and too cheap for the {@link ResultCache}, whose statistics, shared
 * builds and sweeps would cost more than the scans. Here each miss stores what its own scan
 * returns.
 */
public final class LookUpCache {
  /** The cache takes at most this fraction of the result cache's memory. */
  private static final int MEMORY_DIVISOR = 8;

  private static final int MAX_RESULT_BYTES = 64 << 10;

  /** The key, the record and the nodes of the map and of the eviction policy. */
  private static final int ENTRY_OVERHEAD_BYTES = 224;

  private static final Duration MAX_IDLE_TIME = Duration.ofMinutes(5);

  private static final String REQUESTS_METRIC = "yardmaster.query.result_cache.requests";

  private record Key(HashCode fingerprint, long partitionId) {}

  /** {@code encodedRows} is a {@link Page}, which is one object for the collector to trace. */
  private record Result(long version, ByteString encodedRows) {
    int getRetainedBytes() {
      return ENTRY_OVERHEAD_BYTES + encodedRows.size();
    }
  }

  private final Budget memory;
  private final Cache<Key, Result> results;
  private final Counter hits;
  private final Counter misses;

  public LookUpCache(Budget memory, MeterRegistry meterRegistry) {
    this.memory = memory;
    results =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .scheduler(Scheduler.systemScheduler())
            .expireAfterAccess(MAX_IDLE_TIME)
            .maximumWeight(memory.getLimit() / MEMORY_DIVISOR)
            .weigher((Key _, Result result) -> result.getRetainedBytes())
            .removalListener(
                (_, result, _) -> memory.release(requireNonNull(result).getRetainedBytes()))
            .build();
    hits = meterRegistry.counter(REQUESTS_METRIC, "result", "hit");
    misses = meterRegistry.counter(REQUESTS_METRIC, "result", "miss");
  }

  public static boolean isLookUp(FragmentTemplate template) {
    List<PartitionScan> scans = template.getPartitions();
    return PartitionScan.countTablets(scans) == 1 && scans.getFirst().hasEquality();
  }

  /**
   * Returns the rows of a look-up.
   *
   * @param scanOpener starts the stage's fragment, and is called only for a miss
   */
  public Operator openRows(
      FragmentTemplate template,
      Supplier<Operator> scanOpener,
      Consumer<PartitionSource> sourceListener) {
    PartitionScan scan = template.getPartitions().getFirst();
    Key key =
        new Key(new FragmentDefinition(template, scan).getFingerprint(), scan.partition().id());
    long version = scan.partition().visibleVersion();
    Result result = results.getIfPresent(key);
    if (result != null && result.version() == version) {
      hits.increment();
      sourceListener.accept(PartitionSource.SINGLE_VERSION);
      return decodeRows(result.encodedRows(), template.getTypes());
    }
    misses.increment();
    sourceListener.accept(PartitionSource.SCANNED);
    Operator rows = scanOpener.get();
    try {
      return readAhead(rows, encodedRows -> storeResult(key, new Result(version, encodedRows)));
    } catch (RuntimeException e) {
      rows.close();
      throw e;
    }
  }

  /** Passes all of {@code rows} to {@code smallResultSink} if they are few, and returns them. */
  private static Operator readAhead(Operator rows, Consumer<ByteString> smallResultSink) {
    List<Batch> batches = new ArrayList<>();
    for (long byteCount = 0; byteCount <= MAX_RESULT_BYTES; ) {
      Batch batch = rows.readBatch();
      if (batch == null) {
        smallResultSink.accept(
            Page.newBuilder()
                .addAllBatches(List.copyOf(Lists.transform(batches, BatchCodec::encode)))
                .build()
                .toByteString());
        break;
      }
      batches.add(batch);
      byteCount += Math.max(BatchCodec.getEncodedSize(batch), batch.getRowCount());
    }
    return new UnionAllOperator(
        rows.getTypes(), List.of(new ValuesOperator(rows.getTypes(), batches.iterator()), rows));
  }

  private void storeResult(Key key, Result result) {
    if (memory.tryReserve(result.getRetainedBytes())) {
      results.put(key, result);
    }
  }

  private static Operator decodeRows(ByteString encodedRows, List<DataType> types) {
    try {
      List<ColumnBatch> batches = Page.parseFrom(encodedRows).getBatchesList();
      return new ValuesOperator(
          types, Iterators.transform(batches.iterator(), batch -> BatchCodec.decode(batch, types)));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("Cannot parse the rows of a cached look-up", e);
    }
  }
}
