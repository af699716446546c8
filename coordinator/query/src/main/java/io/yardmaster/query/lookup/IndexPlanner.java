package io.yardmaster.query.lookup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.math.LongMath;
import io.yardmaster.admission.Reservation;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.metadata.Companions;
import io.yardmaster.metadata.IndexFormat;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.query.dispatch.TabletReader;
import io.yardmaster.query.plan.Fragmenter;
import io.yardmaster.query.plan.PlanShape;
import io.yardmaster.query.pruning.PartitionScan;
import io.yardmaster.query.pruning.ScanPruner;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites the scans of one query while it runs. It reads the index entries of an equality or IN
 * list, and replaces the scan by seeks to their keys. A partition without entries is not read. If
 * the index is incomplete for one, or seeks cost too much, the remaining partitions are scanned.
 * Confined to the query's thread.
 */
public final class IndexPlanner {
  /** Reads segments at the query's versions. */
  public interface EntryReader {
    /** Passes batches to {@code consumer}, and returns false if that does, or if the read fails. */
    boolean tryReadRows(TabletReader.Request request, Predicate<Batch> consumer);
  }

  /** A more frequent value is scanned for. Reading this many entries takes about a millisecond. */
  private static final int MAX_ENTRY_COUNT = 4096;

  /** Keys can be long strings. */
  private static final long MAX_ENTRY_BYTES = 256 << 10;

  /** An entry is copied into a batch, and its key becomes a constant of the plan. */
  private static final int MEMORY_BYTES_PER_ENTRY_BYTE = 4;

  /** Each is a stage of its own. */
  private static final int MAX_KEYED_SCAN_COUNT = 64;

  /** Bounds the round trips of a query with many scans. */
  private static final int MAX_READ_COUNT = 8;

  /** A seek costs a node about as much as scanning this many rows. */
  private static final long ROWS_PER_SEEK = 1024;

  /** So few seeks in a partition cost little, whatever its size. */
  private static final long MIN_SEEK_LIMIT = 64;

  /** With more seeks, an aggregate is left to the result cache, which then needs none. */
  private static final long MAX_SEEK_COUNT_OF_AGGREGATE = 128;

  private final MetadataImage image;
  private final ScanPruner pruner;
  private final LookUpHistory history;
  private final boolean hasResultCache;
  private final EntryReader reader;
  private final Reservation memory;
  private final List<Supplier<String>> descriptions = new ArrayList<>();
  private long retainedBytes;

  /** {@code memory} gets the entries. The caller releases it once the plan is no longer used. */
  public IndexPlanner(
      MetadataImage image,
      ScanPruner pruner,
      LookUpHistory history,
      boolean hasResultCache,
      EntryReader reader,
      Reservation memory) {
    this.memory = memory;
    this.image = image;
    this.pruner = pruner;
    this.history = history;
    this.hasResultCache = hasResultCache;
    this.reader = reader;
  }

  /** Returns the lines by which EXPLAIN names the indexes that a run would try first. */
  public static List<String> describeSeeks(
      LogicalPlan plan, MetadataImage image, ScanPruner pruner) {
    return switch (plan) {
      case LogicalPlan.Shared _ -> List.of();
      case LogicalPlan.Scan scan ->
          IndexSeek.listSeeks(scan, image, pruner).stream()
              .limit(1)
              .map(
                  seek ->
                      "IndexSeek in %s, for %d of %d partitions, segments=%d, if the rows are few"
                          .formatted(
                              seek.describeTarget(),
                              seek.listIndexedIds().size(),
                              seek.partitions().size(),
                              seek.index().getSegmentsCount()))
              .toList();
      default ->
          plan.getInputs().stream()
              .flatMap(input -> describeSeeks(input, image, pruner).stream())
              .toList();
    };
  }

  /** Returns a plan with the same rows as {@code plan}, or {@code plan} itself. */
  public LogicalPlan rewritePlan(LogicalPlan plan) {
    return rewritePlan(plan, /* mayBeCached= */ false);
  }

  /** Returns one line for each index that was read. */
  public List<String> describeExecution() {
    return descriptions.stream().map(Supplier::get).toList();
  }

  private LogicalPlan rewritePlan(LogicalPlan plan, boolean mayBeCached) {
    return switch (plan) {
      case LogicalPlan.Shared _, LogicalPlan.Values _ -> plan;
      case LogicalPlan.Scan scan -> rewriteScan(scan, mayBeCached);
      case LogicalPlan.Join join ->
          join.withInputs(
              List.of(
                  canJoinSeeks(join, /* isLeft= */ true)
                      ? rewritePlan(join.left(), mayBeCached)
                      : join.left(),
                  canJoinSeeks(join, /* isLeft= */ false)
                      ? rewritePlan(join.right(), mayBeCached)
                      : join.right()));
      default -> {
        boolean mayInputsBeCached =
            mayBeCached || (hasResultCache && plan instanceof LogicalPlan.Aggregate);
        yield plan.withInputs(
            List.copyOf(
                Lists.transform(plan.getInputs(), input -> rewritePlan(input, mayInputsBeCached))));
      }
    };
  }

  /** The seeks' rows are on the coordinator, which must not draw a large other input there. */
  private static boolean canJoinSeeks(LogicalPlan.Join join, boolean isLeft) {
    LookUp lookUp = new LookUp(join, isLeft);
    return lookUp.isValid()
        || lookUp.getLargeInput().estimatedRowCount() <= Fragmenter.MAX_BROADCAST_ROW_COUNT
        || (!isLeft
            && join.kind() != PlanNode.Join.Kind.RIGHT
            && join.kind() != PlanNode.Join.Kind.FULL);
  }

  private LogicalPlan rewriteScan(LogicalPlan.Scan scan, boolean mayBeCached) {
    for (IndexSeek seek : IndexSeek.listSeeks(scan, image, pruner)) {
      // With its values, so that a frequent one makes no look-up of a rare one skip the index.
      long shape =
          Objects.hash(seek.index().getId(), seek.hashes(), mayBeCached)
              ^ PlanShape.computeHash(scan);
      if (descriptions.size() == MAX_READ_COUNT || !history.tryBeginAttempt(shape)) {
        continue;
      }
      long earlierBytes = retainedBytes;
      Map<Long, SmallInput> entries = tryReadEntries(seek);
      LogicalPlan narrowed = entries == null ? null : tryNarrowScan(seek, entries, mayBeCached);
      if (narrowed != null) {
        history.recordSuccess(shape);
        return narrowed;
      }
      retainedBytes = earlierBytes;
      memory.shrinkTo(retainedBytes);
      history.recordFailure(shape);
      descriptions.add(() -> "IndexSeek in %s: not used".formatted(seek.describeTarget()));
    }
    return scan;
  }

  /** Returns the entries by partition id, or null if they are too many or memory is short. */
  private @Nullable Map<Long, SmallInput> tryReadEntries(IndexSeek seek) {
    TabletReader.Request request = seek.createRequest(image, MAX_ENTRY_COUNT + 1);
    List<DataType> types = List.copyOf(Lists.transform(request.columns(), Column::getType));
    Map<Long, BatchBuilder> buildersByPartitionId = new HashMap<>();
    int[] entryCount = new int[1];
    long[] byteCount = new long[1];
    Predicate<Batch> collector =
        batch -> {
          entryCount[0] += batch.getRowCount();
          long batchBytes = BatchCodec.getEncodedSize(batch);
          byteCount[0] += batchBytes;
          retainedBytes += MEMORY_BYTES_PER_ENTRY_BYTE * batchBytes;
          if (entryCount[0] > MAX_ENTRY_COUNT
              || byteCount[0] > MAX_ENTRY_BYTES
              || !memory.tryGrowTo(retainedBytes, /* headroomBytes= */ 0)) {
            return false;
          }
          Vector partitionIds = batch.getColumn(IndexFormat.PARTITION_COLUMN);
          for (int start = 0, end = 1; start < batch.getRowCount(); end++) {
            if (end == batch.getRowCount()
                || partitionIds.getLong(end) != partitionIds.getLong(start)) {
              buildersByPartitionId
                  .computeIfAbsent(partitionIds.getLong(start), _ -> new BatchBuilder(types, 1))
                  .appendAll(batch.slice(start, end));
              start = end;
            }
          }
          return true;
        };
    return request.partitions().isEmpty() || reader.tryReadRows(request, collector)
        ? Maps.transformValues(
            buildersByPartitionId, builder -> new SmallInput(types, List.of(builder.build())))
        : null;
  }

  private @Nullable LogicalPlan tryNarrowScan(
      IndexSeek seek, Map<Long, SmallInput> entries, boolean mayBeCached) {
    List<PartitionScan> partitions =
        seek.partitions().stream()
            .filter(
                read ->
                    entries.containsKey(read.partition().id())
                        || !Companions.isComplete(seek.index(), read.partition().id()))
            .toList();
    LogicalPlan.Scan scan = seek.scan();
    List<LogicalPlan> inputs = tryCreateKeyedScans(seek, partitions, entries, mayBeCached);
    if (inputs == null && (mayBeCached || partitions.size() == seek.partitions().size())) {
      return null;
    }
    descriptions.add(
        () ->
            "IndexSeek in %s: of %d partitions, %d %s"
                .formatted(
                    seek.describeTarget(),
                    seek.partitions().size(),
                    partitions.size(),
                    inputs == null ? "scanned" : "by key"));
    if (inputs == null) {
      // A union with seeks would keep the operators above a large scan off the nodes.
      List<String> names =
          partitions.stream().map(read -> read.partition().definition().getName()).toList();
      return new LogicalPlan.Scan(
          scan.tableId(), names, scan.columns(), scan.predicate(), scan.estimatedRowCount());
    }
    return switch (inputs.size()) {
      case 0 -> new LogicalPlan.Values(scan.types(), List.of());
      case 1 -> inputs.getFirst();
      default -> new LogicalPlan.UnionAll(inputs);
    };
  }

  /** Returns one scan for each of {@code partitions}, or null if any of them must be scanned. */
  private static @Nullable List<LogicalPlan> tryCreateKeyedScans(
      IndexSeek seek,
      List<PartitionScan> partitions,
      Map<Long, SmallInput> entries,
      boolean mayBeCached) {
    if (partitions.size() > MAX_KEYED_SCAN_COUNT) {
      return null;
    }
    List<LogicalPlan> scans = new ArrayList<>();
    long seekCount = 0;
    for (PartitionScan partition : partitions) {
      long partitionId = partition.partition().id();
      if (!Companions.isComplete(seek.index(), partitionId)) {
        return null;
      }
      KeyedScan keyed =
          KeyedScan.create(
              seek.scan(), seek.table(), partition, requireNonNull(entries.get(partitionId)));
      scans.add(keyed.plan());
      seekCount = LongMath.saturatedAdd(seekCount, keyed.seekCount());
    }
    long seekLimit =
        Math.max(
            MIN_SEEK_LIMIT * partitions.size(),
            PartitionScan.estimateRowCount(partitions) / ROWS_PER_SEEK);
    return seekCount <= seekLimit && (!mayBeCached || seekCount <= MAX_SEEK_COUNT_OF_AGGREGATE)
        ? scans
        : null;
  }
}
