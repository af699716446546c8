package io.yardmaster.ingest.lookup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.yardmaster.admission.Budget;
import io.yardmaster.cluster.MetadataView;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Futures;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.ingest.row.PartitionRouter;
import io.yardmaster.ingest.row.RowSelection;
import io.yardmaster.ingest.transaction.BufferedLoad;
import io.yardmaster.ingest.transaction.CommitOptions;
import io.yardmaster.ingest.transaction.PartitionGuard;
import io.yardmaster.ingest.transaction.PartitionedRows;
import io.yardmaster.ingest.transaction.RowBuffer;
import io.yardmaster.ingest.transaction.TransactionContext;
import io.yardmaster.ingest.transaction.WriteSchema;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.LoadLabel;
import io.yardmaster.metadata.proto.PartitionDefinition;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.PartitionVersion;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads the stored rows of a load's keys. Thread-safe; all methods that read rows block. */
public record KeyLookup(
    TransactionContext context, TableScanner scanner, Budget memory, SumBoundScanner sumScanner) {

  /** The rows whose keys are looked up at once, which takes several times their memory. */
  public static final long MAX_LOOKUP_BYTES = 4 << 20;

  /**
   * The rows to write for a group of loads, which are right only under {@code options}.
   *
   * @param failures by label, for the loads whose rows were left out
   * @param omittedRowCount the rows of the other loads that were left out because they have no
   *     effect
   */
  public record MergedLoads(
      WriteSchema schema,
      PartitionedRows rows,
      CommitOptions options,
      Map<LoadLabel, YardmasterException> failures,
      long omittedRowCount) {}

  /** Returns whether rows with {@code sumBounds} need a lookup to rule out that a SUM wraps. */
  public boolean mayOverflowSum(Map<Long, Double> sumBounds) {
    MetadataImage image = context.getImage();
    return sumBounds.entrySet().stream()
        .anyMatch(
            bound ->
                PartitionGuard.getPartitionOrSuccessor(image, bound.getKey())
                    .mayOverflowSum(bound.getValue()));
  }

  /** Gives the partition a bound of its sums if it lacks one, so that loads need no lookup. */
  public void awaitSumBound(WriteSchema schema, long partitionId, LongSupplier deadline) {
    sumScanner.awaitBound(
        this, schema, context.getImage().catalog().rewrites().resolveId(partitionId), deadline);
  }

  /** Rejects each selected row that would create a key, if {@code rule} allows none. */
  public void rejectNewKeys(
      NewKeyRule rule,
      List<String> partitionNames,
      Batch rows,
      RowSelection selection,
      long deadlineNanos) {
    Optional<String> reason = rule.findRejectionReason();
    if (reason.isEmpty()) {
      return;
    }
    try (StoredRows stored = new StoredRows(rule.table(), memory)) {
      readUnroutedRows(
          stored, rule, partitionNames, rows.retainRows(selection::isSelected), deadlineNanos);
      for (int row = 0; row < rows.getRowCount(); row++) {
        if (selection.isSelected(row) && rule.createsKey(rows, row, stored)) {
          selection.rejectRow(row, reason.get());
        }
      }
    }
  }

  /** Rejects each selected row that would make its stored row too large to read. */
  public void rejectOversizedRows(
      RowSizeRule rule,
      RowSizeTracker rowSizeTracker,
      List<String> partitionNames,
      Batch rows,
      RowSelection selection,
      long deadlineNanos) {
    BitSet largeRows = rule.findLargeRows(rows, selection);
    if (largeRows.isEmpty() || rule.getReadColumns().isEmpty()) {
      return;
    }
    try (StoredRows stored = new StoredRows(rule.table(), memory)) {
      readUnroutedRows(
          stored, rule, partitionNames, rows.retainRows(largeRows::get), deadlineNanos);
      rule.rejectRows(rows, largeRows, stored, rowSizeTracker, selection);
    }
  }

  private void readUnroutedRows(
      StoredRows stored,
      LookupRule rule,
      List<String> partitionNames,
      Batch rows,
      long deadlineNanos) {
    MetadataImage current = Futures.await(context.cluster().metadata().awaitReadBarrier());
    // Another load may have created an automatic partition. Names keep their original partitions.
    Table table =
        partitionNames.isEmpty()
            ? current.catalog().findTable(rule.table().id()).orElse(rule.table())
            : rule.table();
    Map<Long, Batch> batches =
        PartitionRouter.groupByExistingPartition(rule.table(), table, partitionNames, rows);
    Set<Long> partitionIds =
        batches.keySet().stream()
            .map(current.catalog().rewrites()::resolveId)
            .collect(Collectors.toSet());
    MetadataImage image = awaitCommittedVersions(partitionIds, current, deadlineNanos);
    Map<Long, Batch> successorBatches = new TreeMap<>();
    batches.forEach(
        (id, batch) -> successorBatches.put(image.catalog().rewrites().resolveId(id), batch));
    readRows(stored, rule, successorBatches, image, deadlineNanos);
  }

  /** Merges {@code loads}, whose rows together are {@code allRows}, in order. */
  public MergedLoads mergeLoads(
      List<BufferedLoad> loads, PartitionedRows allRows, long deadlineNanos) {
    Set<Long> partitionIds = allRows.batches().keySet();
    MetadataImage image = awaitCommittedVersions(partitionIds, deadlineNanos);
    Table table = image.catalog().getTable(loads.getFirst().schema().tableId());
    MergeRule firstRule = createRule(table, loads.getFirst());

    RowBuffer output = new RowBuffer(firstRule.getOutputSchema());
    Map<LoadLabel, YardmasterException> failures = new HashMap<>();
    List<StoredRows> areas = new ArrayList<>();
    double storedSumBound = 0;
    try {
      Map<Long, StoredRows> storedByPartitionId = new HashMap<>();
      // A temporary partition has the same keys as the one that it will replace.
      for (Set<Long> areaIds : groupByStagingArea(partitionIds, image)) {
        StoredRows stored = new StoredRows(table, memory);
        areas.add(stored);
        areaIds.forEach(id -> storedByPartitionId.put(id, stored));
        readRows(
            stored,
            firstRule,
            Maps.filterKeys(allRows.batches(), areaIds::contains),
            image,
            deadlineNanos);
        if (firstRule instanceof SumRangeRule sums) {
          storedSumBound = Math.max(storedSumBound, sums.computeMaxBound(stored));
        }
      }
      for (BufferedLoad load : loads) {
        try {
          StoredRows.mergeLoad(
                  createRule(table, load),
                  load.rows(),
                  id -> requireNonNull(storedByPartitionId.get(id)))
              .batches()
              .forEach(output::appendRows);
        } catch (YardmasterException e) {
          failures.put(load.label(), e);
        }
      }
    } finally {
      areas.forEach(StoredRows::close);
    }
    return new MergedLoads(
        firstRule.getOutputSchema(),
        output.takeRows(),
        CommitOptions.UNCONDITIONAL.withReadVersions(
            partitionIds.stream()
                .map(
                    id ->
                        createVersion(
                            id, PartitionGuard.getLivePartition(image, id).visibleVersion()))
                .toList(),
            storedSumBound),
        failures,
        areas.stream().mapToLong(StoredRows::getOmittedRowCount).sum());
  }

  /** Returns an image in which every version is visible that had committed before this call. */
  MetadataImage awaitCommittedVersions(Set<Long> partitionIds, long deadlineNanos) {
    return awaitCommittedVersions(
        partitionIds,
        Futures.await(context.cluster().metadata().awaitReadBarrier()),
        deadlineNanos);
  }

  private MetadataImage awaitCommittedVersions(
      Set<Long> partitionIds, MetadataImage current, long deadlineNanos) {
    MetadataView metadata = context.cluster().metadata();
    List<Partition> targets =
        partitionIds.stream().map(id -> PartitionGuard.getLivePartition(current, id)).toList();
    return Futures.await(
        metadata.awaitImage(
            image -> targets.stream().allMatch(target -> target.isPublishedIn(image)),
            context.getRemainingTime(deadlineNanos)));
  }

  /** Adds the keys of {@code batchesByPartitionId} and their rows to {@code stored}. */
  void readRows(
      StoredRows stored,
      LookupRule rule,
      Map<Long, Batch> batchesByPartitionId,
      MetadataImage image,
      long deadlineNanos) {
    // One scan reads one staging area.
    for (Set<Long> areaIds : groupByStagingArea(batchesByPartitionId.keySet(), image)) {
      List<String> partitionNames =
          areaIds.stream()
              .map(id -> PartitionGuard.getLivePartition(image, id).definition().getName())
              .toList();
      readRows(
          stored,
          rule,
          partitionNames,
          Maps.filterKeys(batchesByPartitionId, areaIds::contains).values(),
          image,
          deadlineNanos);
    }
  }

  private void readRows(
      StoredRows stored,
      LookupRule rule,
      List<String> partitionNames,
      Collection<Batch> batches,
      MetadataImage image,
      long deadlineNanos) {
    List<Column> keyColumns = rule.table().getKeyColumns();
    List<Column> columns =
        Stream.concat(keyColumns.stream(), rule.getReadColumns().stream()).toList();

    // A scan would read the defaults of columns that a rewrite has replaced. Buckets do not matter.
    image
        .catalog()
        .findTable(rule.table().id())
        .ifPresent(
            table -> WriteSchema.ofAllColumns(table).withColumns(columns).requireCurrent(image));
    batches.forEach(stored::addKeys);
    for (Expr predicate : KeyPredicates.matchKeys(batches, keyColumns.size())) {
      scanner.scanRows(
          new TableScanner.Scan(rule.table().id(), partitionNames, columns, predicate),
          image,
          context.getRemainingTime(deadlineNanos),
          scanned -> stored.addScannedRows(rule.reduceRows(scanned)));
    }
  }

  static PartitionVersion createVersion(long partitionId, long version) {
    return PartitionVersion.newBuilder().setPartitionId(partitionId).setVersion(version).build();
  }

  private static Collection<Set<Long>> groupByStagingArea(
      Set<Long> partitionIds, MetadataImage image) {
    Map<Optional<String>, Set<Long>> idsByArea = new LinkedHashMap<>();
    for (long id : partitionIds) {
      PartitionDefinition definition = PartitionGuard.getLivePartition(image, id).definition();
      Optional<String> area =
          definition.hasStaging()
              ? Optional.of(definition.getStaging().getArea())
              : Optional.empty();
      idsByArea.computeIfAbsent(area, _ -> new HashSet<>()).add(id);
    }
    return idsByArea.values();
  }

  private static MergeRule createRule(Table table, BufferedLoad load) {
    LocalDateTime time = load.newKeyTime();
    if (time == null) {
      return new SumRangeRule(table, load.schema(), /* unreadBound= */ 0);
    }
    return NewKeyRule.find(table, load.schema(), time, /* twoPhase= */ false)
        .orElseThrow(
            () ->
                new YardmasterException(
                    ErrorCode.TRANSACTION_ABORTED,
                    "The columns of table '%s' changed during the load".formatted(table.name())));
  }
}
