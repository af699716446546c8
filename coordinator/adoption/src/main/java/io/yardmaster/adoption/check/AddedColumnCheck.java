package io.yardmaster.adoption.check;

import com.google.common.collect.Sets;
import io.yardmaster.adoption.check.Finding.Kind;
import io.yardmaster.adoption.tier.StorageTier;
import io.yardmaster.common.Epochs;
import io.yardmaster.common.IdRanges;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.type.Types;
import io.yardmaster.metadata.Table;
import io.yardmaster.protocol.Aggregation;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.Expression;
import io.yardmaster.protocol.KeyModel;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Finds columns that were added and loaded after a manifest. No call lists the columns of a rowset.
 * But a node refuses a scan that gives a stored column another type (R5), and its error has the
 * stored one. So this scans the next unused ids with an improbable type.
 */
record AddedColumnCheck(StorageTier tier) {
  /** Ids are consecutive, but a column may have been dropped before any load wrote it. */
  private static final int PROBED_ID_COUNT = 32;

  private static final int PROBED_GENERATION_COUNT = 16;
  private static final DataType PROBE_TYPE = Types.createDecimal(17, 17);
  private static final Pattern TYPE_MISMATCH =
      Pattern.compile(
          "column_id=(\\d+) has type=(.+) and aggregation=(\\w+), expected (.+) and (\\w+)");

  /** Scans {@code partitions}, which are those with later loads. */
  List<Finding> checkPartitions(List<ObservedPartition> partitions) {
    return ReplicaScanner.checkTablets(
        tier, "Looking for later columns", partitions, AddedColumnCheck::checkTablets);
  }

  private static List<Finding> checkTablets(ReplicaScanner scanner) {
    Table table = scanner.getTable();
    int nextId = table.definition().getNextColumnId();
    Set<Integer> probedIds = new TreeSet<>();
    addIds(probedIds, nextId, PROBED_ID_COUNT);
    // After any recovery, a table's next column has the first id of that recovery's range.
    long fenceGeneration =
        Epochs.getGeneration(scanner.tablets().getFirst().replica().node().info().getEpoch());
    for (long generation = Math.max(1, fenceGeneration - PROBED_GENERATION_COUNT);
        generation <= fenceGeneration;
        generation++) {
      addIds(
          probedIds,
          Math.toIntExact(IdRanges.COLUMN.advanceToRange(generation * Epochs.FENCE_STEP, nextId)),
          PROBED_ID_COUNT);
    }
    Map<Integer, Finding> findingsByColumnId = new TreeMap<>();
    while (true) {
      Optional<MatchResult> mismatch =
          findMismatch(scanner, Sets.difference(probedIds, findingsByColumnId.keySet()));
      if (mismatch.isEmpty()) {
        return List.copyOf(findingsByColumnId.values());
      }
      int columnId = Integer.parseInt(mismatch.get().group(1));
      addIds(probedIds, columnId, PROBED_ID_COUNT);
      // If the stored column is that of a delete predicate, the node names the probe's type last.
      int typeGroup = mismatch.get().group(2).equals(Types.format(PROBE_TYPE)) ? 4 : 2;
      findingsByColumnId.put(
          columnId,
          Kind.UNKNOWN_COLUMN.createFinding(
              "table '%s' (id=%d) has values of column_id=%d with type=%s and aggregation=%s. Add it to ddl and column_ids unless it was dropped, and raise next_column_id",
              table.name(),
              table.id(),
              columnId,
              mismatch.get().group(typeGroup),
              mismatch.get().group(typeGroup + 1)));
    }
  }

  private static void addIds(Set<Integer> ids, int firstId, int count) {
    IntStream.range(firstId, firstId + count).forEach(ids::add);
  }

  /** Returns the node's description of one of {@code columnIds} that it stores. */
  private static Optional<MatchResult> findMismatch(
      ReplicaScanner scanner, Set<Integer> columnIds) {
    Aggregation aggregation =
        scanner.getTable().definition().getKeyModel() == KeyModel.AGGREGATE
            ? Aggregation.REPLACE
            : Aggregation.NO_AGGREGATION;
    List<Column> columns =
        columnIds.stream()
            .map(
                id ->
                    Column.newBuilder()
                        .setColumnId(id)
                        .setType(PROBE_TYPE)
                        .setNullable(true)
                        .setAggregation(aggregation)
                        .build())
            .toList();
    // No row matches, so the node opens every rowset.
    Expression.Builder predicate = Expression.newBuilder();
    predicate.addNodesBuilder().setType(PROBE_TYPE).setColumn(0);
    predicate.addNodesBuilder().setType(Types.BOOLEAN).setFunction("is_not_null").addArguments(0);
    try {
      var _ = scanner.hasMatchingRow(columns, predicate.build());
      return Optional.empty();
    } catch (YardmasterException e) {
      Matcher mismatch = TYPE_MISMATCH.matcher(e.getMessage());
      if (mismatch.find()
          && columns.stream()
              .anyMatch(column -> mismatch.group(1).equals(String.valueOf(column.getColumnId())))) {
        return Optional.of(mismatch);
      }
      throw e;
    }
  }
}
