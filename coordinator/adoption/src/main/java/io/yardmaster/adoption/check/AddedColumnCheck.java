package io.yardmaster.adoption.check;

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
import io.yardmaster.protocol.Schema;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds columns that were added and loaded after a manifest. No call lists the columns of a rowset.
 * But a node refuses a scan that gives a stored column another type (R5), and its error has the
 * stored one. So this scans the next unused ids with an improbable type, and with their declared
 * types the columns that {@link SchemaCheck} cannot compare because they are newer than a replica.
 */
record AddedColumnCheck(StorageTier tier) {
  /** Ids are consecutive, but a column may have been dropped before any load wrote it. */
  private static final int PROBED_ID_COUNT = 32;

  private static final int PROBED_GENERATION_COUNT = 16;
  private static final DataType PROBE_TYPE = Types.createDecimal(17, 17);
  private static final Pattern TYPE_MISMATCH =
      Pattern.compile(
          "column_id=(\\d+) has type=(.+) and aggregation=(\\w+), expected (.+) and (\\w+)");

  private record Mismatch(int columnId, String storedType, String storedAggregation) {}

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
    List<Column> declaredColumns = listAddedColumns(scanner);
    Map<Integer, Finding> findingsByColumnId = new TreeMap<>();
    while (true) {
      List<Column> columns =
          Stream.concat(
                  probedIds.stream().map(id -> createProbeColumn(table, id)),
                  declaredColumns.stream())
              .filter(column -> !findingsByColumnId.containsKey(column.getColumnId()))
              .toList();
      Optional<Mismatch> mismatch = findMismatch(scanner, columns);
      if (mismatch.isEmpty()) {
        return List.copyOf(findingsByColumnId.values());
      }
      int columnId = mismatch.get().columnId();
      String description =
          "table '%s' (id=%d) has values of column_id=%d with type=%s and aggregation=%s"
              .formatted(
                  table.name(),
                  table.id(),
                  columnId,
                  mismatch.get().storedType(),
                  mismatch.get().storedAggregation());
      if (columnId < nextId) {
        findingsByColumnId.put(
            columnId, Kind.WRONG_SCHEMA.createFinding("%s, unlike its ddl", description));
      } else {
        addIds(probedIds, columnId, PROBED_ID_COUNT);
        findingsByColumnId.put(
            columnId,
            Kind.UNKNOWN_COLUMN.createFinding(
                "%s. Add it to ddl and column_ids unless it was dropped, and raise next_column_id",
                description));
      }
    }
  }

  /** Returns the value columns of the manifest that no scanned replica was created with. */
  private static List<Column> listAddedColumns(ReplicaScanner scanner) {
    Set<Integer> createdIds =
        scanner.tablets().stream()
            .flatMap(tablet -> tablet.replica().info().getSchema().getColumnsList().stream())
            .map(Column::getColumnId)
            .collect(Collectors.toSet());
    Schema schema = scanner.getTable().toStorageSchema();
    return schema.getColumnsList().stream()
        .skip(schema.getKeyColumnCount())
        .filter(column -> !createdIds.contains(column.getColumnId()))
        .toList();
  }

  private static void addIds(Set<Integer> ids, int firstId, int count) {
    IntStream.range(firstId, firstId + count).forEach(ids::add);
  }

  private static Column createProbeColumn(Table table, int columnId) {
    return Column.newBuilder()
        .setColumnId(columnId)
        .setType(PROBE_TYPE)
        .setNullable(true)
        .setAggregation(
            table.definition().getKeyModel() == KeyModel.AGGREGATE
                ? Aggregation.REPLACE
                : Aggregation.NO_AGGREGATION)
        .build();
  }

  /** Finds one of {@code columns} that the node stores otherwise. The first must be a probe. */
  private static Optional<Mismatch> findMismatch(ReplicaScanner scanner, List<Column> columns) {
    // No row matches, so the node opens every rowset.
    Expression.Builder predicate = Expression.newBuilder();
    predicate.addNodesBuilder().setType(PROBE_TYPE).setColumn(0);
    predicate.addNodesBuilder().setType(Types.BOOLEAN).setFunction("is_not_null").addArguments(0);
    try {
      var _ = scanner.hasMatchingRow(columns, predicate.build());
      return Optional.empty();
    } catch (YardmasterException e) {
      Matcher mismatch = TYPE_MISMATCH.matcher(e.getMessage());
      if (mismatch.find()) {
        for (Column column : columns) {
          if (mismatch.group(1).equals(String.valueOf(column.getColumnId()))) {
            // For the column of a delete predicate, the node names the scan's type last.
            boolean isScanTypeFirst =
                mismatch.group(2).equals(Types.format(column.getType()))
                    && mismatch.group(3).equals(column.getAggregation().name());
            int typeGroup = isScanTypeFirst ? 4 : 2;
            return Optional.of(
                new Mismatch(
                    column.getColumnId(),
                    mismatch.group(typeGroup),
                    mismatch.group(typeGroup + 1)));
          }
        }
      }
      throw e;
    }
  }
}
