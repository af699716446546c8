package io.yardmaster.adoption.check;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import io.yardmaster.adoption.check.Finding.Kind;
import io.yardmaster.adoption.tier.StorageTier;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.ingest.precommit.JournaledRowsCodec;
import io.yardmaster.ingest.precommit.RowStreamCodec;
import io.yardmaster.metadata.JournaledPrecommits;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.JournaledRows;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.ColumnBatch;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.KeyModel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One of the {@link JournaledPrecommits} is written under another txn_id, so any version after the
 * manifest may hold it. Where the commit logs cannot tell, as for a manifest of feature level 3,
 * this looks for a sample of its rows, if the table keeps rows as they were loaded. That is no
 * proof: another load can have equal rows, and a DELETE can remove them.
 */
record JournaledPrecommitRecovery(
    StorageTier tier,
    RedoLogAdopter redoLogs,
    MetadataImage manifest,
    CommitLogEvidence commitLogs,
    List<Finding> findings) {

  /** Fewer distinct rows could be in the table by chance. */
  private static final int SAMPLE_ROW_COUNT = 16;

  private enum Evidence {
    PRESENT(
        "Each of %d sampled rows is in the table once, so it counts as committed"
            .formatted(SAMPLE_ROW_COUNT)),
    ABSENT(
        "No sampled row is in the table, so it stays pre-committed: abort it only if a DELETE may have removed its rows"),
    INCONCLUSIVE("It stays pre-committed: abort it if its rows are in the table");

    private final String consequence;

    Evidence(String consequence) {
      this.consequence = consequence;
    }
  }

  private record ScanTarget(long partitionId, List<Column> columns) {
    List<DataType> listTypes() {
      return Lists.transform(columns, Column::getType);
    }
  }

  /** {@code fitsLaterRowsets} is false if the later versions have fewer rows than the load. */
  private record Sample(
      long txnId, ScanTarget target, Set<List<@Nullable Object>> rows, boolean fitsLaterRowsets) {}

  /**
   * Returns {@code recovered} without the pre-commits that count as committed.
   *
   * @param listed the same state with the manifest's versions
   */
  TargetState decidePrecommits(TargetState listed, TargetState recovered) {
    List<TransactionStatus> ambiguousPrecommits = new ArrayList<>();
    List<Sample> samples = new ArrayList<>();
    for (UnfinishedTransaction precommit : recovered.transactions()) {
      List<ObservedPartition> changedPartitions =
          listed.listPartitions(precommit).stream()
              .filter(ObservedPartition::hasLaterVersion)
              .toList();
      if (JournaledPrecommits.isJournaled(precommit)
          && !changedPartitions.isEmpty()
          && commitLogs.findGap(manifest, precommit.getStatus()).isPresent()) {
        ambiguousPrecommits.add(precommit.getStatus());
        // After a rewrite, the rows of a pre-commit may name former partitions and columns.
        if (changedPartitions.getFirst().table().definition().getKeyModel() == KeyModel.DUPLICATE
            && changedPartitions.stream()
                .allMatch(observed -> observed.partition().definition().getFormerIdsCount() == 0)) {
          samples.add(sampleRows(precommit, changedPartitions));
        }
      }
    }
    Map<Long, Evidence> evidenceByTxnId = new HashMap<>();
    Multimaps.index(samples, Sample::target)
        .asMap()
        .forEach(
            (target, group) ->
                evidenceByTxnId.putAll(
                    findSamples(
                        requireNonNull(recovered.partitions().get(target.partitionId())),
                        List.copyOf(group))));
    for (TransactionStatus status : ambiguousPrecommits) {
      findings.add(
          Kind.AMBIGUOUS_TRANSACTION.createFinding(
              "txn_id=%d with label=%s may have committed after the export, and %s. %s",
              status.getTxnId(),
              status.getFirstLabel(),
              commitLogs.findGap(manifest, status).orElseThrow(),
              evidenceByTxnId.getOrDefault(status.getTxnId(), Evidence.INCONCLUSIVE).consequence));
    }
    return recovered.removeCommittedPrecommits(
        Maps.filterValues(evidenceByTxnId, Evidence.PRESENT::equals).keySet());
  }

  /** Takes evenly spaced rows of the one of {@code partitions} for which it has the most. */
  private Sample sampleRows(UnfinishedTransaction precommit, List<ObservedPartition> partitions) {
    ListMultimap<Long, ColumnBatch> batchesByPartitionId = ArrayListMultimap.create();
    Consumer<JournaledRows> collector =
        part -> part.getBatchesByPartitionIdMap().forEach(batchesByPartitionId::put);
    JournaledRows journaledRows = JournaledRowsCodec.parseRows(precommit);
    collector.accept(journaledRows);
    if (precommit.hasLoggedRows()) {
      RowStreamCodec.loadLibrary();
      RowStreamCodec.parseParts(
          redoLogs.readStream(tier, precommit.getLoggedRows(), manifest.cluster()), collector);
    }
    Function<ObservedPartition, List<ColumnBatch>> getBatches =
        observed -> batchesByPartitionId.get(observed.partition().id());
    ObservedPartition largest =
        Collections.max(
            partitions,
            Comparator.comparing(getBatches.andThen(JournaledPrecommitRecovery::countRows)));
    ScanTarget target = new ScanTarget(largest.partition().id(), journaledRows.getColumnsList());
    BatchBuilder builder = new BatchBuilder(target.listTypes());
    getBatches
        .apply(largest)
        .forEach(batch -> builder.appendAll(BatchCodec.decode(batch, target.listTypes())));
    Batch allRows = builder.build();
    Set<List<@Nullable Object>> rows = new LinkedHashSet<>();
    for (long index = 0; index < SAMPLE_ROW_COUNT && allRows.getRowCount() > 0; index++) {
      rows.add(allRows.getRow((int) (index * allRows.getRowCount() / SAMPLE_ROW_COUNT)));
    }
    return new Sample(
        precommit.getStatus().getTxnId(),
        target,
        rows,
        allRows.getRowCount() <= largest.countMaxLaterRows());
  }

  private static long countRows(List<ColumnBatch> batches) {
    return batches.stream().mapToLong(ColumnBatch::getRowCount).sum();
  }

  /** Scans the partition once for {@code samples}, which have the same target. */
  private Map<Long, Evidence> findSamples(ObservedPartition observed, List<Sample> samples) {
    Multiset<List<@Nullable Object>> sampledRows = HashMultiset.create();
    samples.forEach(sample -> sampledRows.addAll(sample.rows()));
    List<List<@Nullable Object>> distinctRows = List.copyOf(sampledRows.elementSet());
    ScanTarget target = samples.getFirst().target();
    BatchBuilder builder = new BatchBuilder(target.listTypes());
    distinctRows.forEach(row -> builder.appendValues(row.toArray()));
    Batch batch = builder.build();
    Map<List<@Nullable Object>, Long> storedCounts = new ConcurrentHashMap<>();
    List<Finding> failures =
        ReplicaScanner.checkTablets(
            tier,
            "Looking for the rows of pre-committed loads",
            List.of(observed),
            scanner -> {
              long[] counts = scanner.countOccurrences(target.columns(), batch);
              for (int index = 0; index < counts.length; index++) {
                storedCounts.merge(distinctRows.get(index), counts[index], Long::sum);
              }
              return List.of();
            });
    // A scan misses the rows of a half-published load.
    boolean isComplete = failures.isEmpty() && !observed.hasUnpublishedVersion();
    Map<Long, Evidence> evidenceByTxnId = new HashMap<>();
    for (Sample sample : samples) {
      Set<Long> counts =
          sample.rows().stream()
              .map(row -> storedCounts.getOrDefault(row, 0L))
              .collect(Collectors.toSet());
      // A stored row does not show which of two loads with equal rows has committed.
      long distinctiveRowCount =
          sample.rows().stream().filter(row -> sampledRows.count(row) == 1).count();
      if (counts.equals(Set.of(1L))
          && distinctiveRowCount == SAMPLE_ROW_COUNT
          && sample.fitsLaterRowsets()) {
        evidenceByTxnId.put(sample.txnId(), Evidence.PRESENT);
      } else if (counts.equals(Set.of(0L)) && isComplete) {
        evidenceByTxnId.put(sample.txnId(), Evidence.ABSENT);
      }
    }
    return evidenceByTxnId;
  }
}
