package io.yardmaster.adoption.check;

import io.yardmaster.adoption.check.Finding.Kind;
import io.yardmaster.adoption.tier.StorageTier;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.type.Types;
import io.yardmaster.metadata.Table;
import io.yardmaster.protocol.Aggregation;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.Expression;
import io.yardmaster.protocol.KeyModel;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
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

  private static final DataType PROBE_TYPE = Types.createDecimal(17, 17);
  private static final Pattern TYPE_MISMATCH =
      Pattern.compile("column_id=(\\d+) has type=.*, expected (.+) and (\\w+)");

  /** Scans {@code partitions}, which are those with later loads. */
  List<Finding> checkPartitions(List<ObservedPartition> partitions) {
    return ReplicaScanner.checkTablets(
        tier, "Looking for later columns", partitions, AddedColumnCheck::checkTablets);
  }

  private static List<Finding> checkTablets(ReplicaScanner scanner) {
    Table table = scanner.getTable();
    int firstId = table.definition().getNextColumnId();
    SortedMap<Integer, Finding> findingsByColumnId = new TreeMap<>();
    while (true) {
      int lastId =
          PROBED_ID_COUNT + (findingsByColumnId.isEmpty() ? firstId : findingsByColumnId.lastKey());
      Optional<MatchResult> mismatch =
          findMismatch(
              scanner,
              IntStream.range(firstId, lastId).filter(id -> !findingsByColumnId.containsKey(id)));
      if (mismatch.isEmpty()) {
        return List.copyOf(findingsByColumnId.values());
      }
      int columnId = Integer.parseInt(mismatch.get().group(1));
      findingsByColumnId.put(
          columnId,
          Kind.UNKNOWN_COLUMN.createFinding(
              "table '%s' (id=%d) has values of column_id=%d with type=%s and aggregation=%s. Add it to ddl and column_ids unless it was dropped, and raise next_column_id",
              table.name(),
              table.id(),
              columnId,
              mismatch.get().group(2),
              mismatch.get().group(3)));
    }
  }

  /** Returns the node's description of one of {@code columnIds} that it stores. */
  private static Optional<MatchResult> findMismatch(ReplicaScanner scanner, IntStream columnIds) {
    Aggregation aggregation =
        scanner.getTable().definition().getKeyModel() == KeyModel.AGGREGATE
            ? Aggregation.REPLACE
            : Aggregation.NO_AGGREGATION;
    List<Column> columns =
        columnIds
            .mapToObj(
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
