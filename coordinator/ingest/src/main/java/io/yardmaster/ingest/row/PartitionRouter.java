package io.yardmaster.ingest.row;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.type.Values;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.ingest.LoadRequest;
import io.yardmaster.ingest.format.InvalidRowException;
import io.yardmaster.ingest.transaction.WriteSchema;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.PartitionKey;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** Finds the partition of each row of one load, and creates automatic partitions on the way. */
public final class PartitionRouter {
  private static final int MAX_CACHED_KEY_COUNT = 4096;

  private final PartitionCreator creator;
  private final Consumer<Set<Long>> admissionCheck;
  private final LongSet routedPartitionIds = new LongOpenHashSet(2);
  private final List<Integer> keyIndexes;
  private final ToLongFunction<PartitionIndex.Entry> targetPartitionIds;

  /** Empty if the load may write to every partition. */
  private final LongSet allowedPartitionIds = new LongOpenHashSet(0);

  /** For a key of one number or time. The rows of a backfill come in any order. */
  private final Long2ObjectMap<PartitionIndex.Entry> partitionsByKey =
      new Long2ObjectOpenHashMap<>(4);

  /** For an automatically partitioned table. */
  private final LongSet usedPartitionIds = new LongOpenHashSet(0);

  private Table table;

  /** {@code admissionCheck} gets the ids of all the load's partitions whenever one is added. */
  public PartitionRouter(
      LoadRequest request,
      WriteSchema schema,
      PartitionCreator creator,
      Consumer<Set<Long>> admissionCheck) {
    this.admissionCheck = admissionCheck;
    this.creator = creator;
    table = request.table();
    targetPartitionIds = request.targetPartitionIds();
    keyIndexes = schema.findColumnIndexes(table.definition().getPartitioning().getColumnIdsList());
    for (String name : request.partitionNames()) {
      allowedPartitionIds.add(table.getPartition(name).id());
    }
  }

  /** Returns the selected rows by partition id. Blocks while partitions are created. */
  public Map<Long, Batch> routeRows(Batch rows, RowSelection selection) {
    Batch keys = rows.selectColumns(keyIndexes);
    if (table.definition().getPartitioning().getAutomatic() && allowedPartitionIds.isEmpty()) {
      createMissingPartitions(keys, selection);
    }
    Supplier<PartitionIndex> currentPartitions =
        Suppliers.memoize(() -> creator.fetchPartitions(table.id()));
    Map<Long, IntArrayList> rowsByPartition = new TreeMap<>();
    Optional<PartitionIndex.Entry> partition = Optional.empty();
    IntArrayList partitionRows = null;
    for (int row = 0; row < rows.getRowCount(); row++) {
      if (!repeatsKey(keys, row)) {
        PartitionIndex.Entry previous = partition.orElse(null);
        partition = findPartition(keys, row);
        if (previous == null || partition.isEmpty() || partition.get().id() != previous.id()) {
          partitionRows = null;
        }
      }
      if (!selection.isSelected(row)) {
        continue;
      }
      if (partition.isEmpty()) {
        if (allowedPartitionIds.isEmpty()
            && currentPartitions.get().findByKey(createKey(keys, row)).isPresent()) {
          throw new YardmasterException(
              ErrorCode.CONFLICT,
              "The partition for %s was added after the load had begun. Retry the load"
                  .formatted(describeKey(keys, row)));
        }
        selection.rejectRow(row, "the table has no partition for " + describeKey(keys, row));
      } else if (!allowedPartitionIds.isEmpty()
          && !allowedPartitionIds.contains(partition.get().id())) {
        selection.rejectRow(
            row,
            "%s belongs to partition '%s', which is not among the load's partitions"
                .formatted(describeKey(keys, row), partition.get().name()));
      } else {
        if (partitionRows == null) {
          partitionRows =
              rowsByPartition.computeIfAbsent(
                  targetPartitionIds.applyAsLong(partition.get()), _ -> new IntArrayList());
        }
        partitionRows.add(row);
      }
    }
    if (routedPartitionIds.addAll(rowsByPartition.keySet())) {
      admissionCheck.accept(routedPartitionIds);
    }
    return splitRows(rows, rowsByPartition);
  }

  /**
   * Groups {@code rows}, which start with the key columns, by their partition in {@code table} or
   * else in {@code laterTable}. Omits those without a partition among {@code partitionNames}.
   */
  public static Map<Long, Batch> groupByExistingPartition(
      Table table, Table laterTable, List<String> partitionNames, Batch rows) {
    Batch keys =
        rows.selectColumns(
            table.definition().getPartitioning().getColumnIdsList().stream()
                .map(table::getColumnIndex)
                .toList());
    return groupByPartitionKeys(table, laterTable, partitionNames, keys, rows);
  }

  /** Like {@link #groupByExistingPartition}, for rows whose partition columns are {@code keys}. */
  public static Map<Long, Batch> groupByPartitionKeys(
      Table table, Table laterTable, List<String> partitionNames, Batch keys, Batch rows) {
    LongSet namedIds = new LongOpenHashSet(0);
    partitionNames.forEach(name -> namedIds.add(table.getPartition(name).id()));
    Map<Long, IntArrayList> rowsByPartition = new TreeMap<>();
    Optional<PartitionIndex.Entry> partition = Optional.empty();
    for (int row = 0; row < rows.getRowCount(); row++) {
      if (!repeatsKey(keys, row)) {
        PartitionKey key = createKey(keys, row);
        partition =
            table
                .partitions()
                .findByKey(key)
                .or(() -> laterTable.partitions().findByKey(key))
                .filter(entry -> namedIds.isEmpty() || namedIds.contains(entry.id()));
      }
      if (partition.isPresent()) {
        rowsByPartition.computeIfAbsent(partition.get().id(), _ -> new IntArrayList()).add(row);
      }
    }
    return new TreeMap<>(splitRows(rows, rowsByPartition));
  }

  private static Map<Long, Batch> splitRows(Batch rows, Map<Long, IntArrayList> rowsByPartition) {
    return Maps.transformValues(
        rowsByPartition, indexes -> rows.retainRows(indexes.elements(), indexes.size()));
  }

  private void createMissingPartitions(Batch keys, RowSelection selection) {
    Set<PartitionKey> missingKeys = new LinkedHashSet<>();
    for (int row = 0; row < keys.getRowCount(); row++) {
      if (selection.isSelected(row)) {
        Optional<PartitionIndex.Entry> partition = findPartition(keys, row);
        if (partition.isPresent()) {
          usedPartitionIds.add(partition.get().id());
        } else {
          missingKeys.add(createKey(keys, row));
        }
      }
    }
    if (!missingKeys.isEmpty()) {
      table =
          table.withPartitions(creator.createPartitions(table.id(), missingKeys, usedPartitionIds));
      for (PartitionKey key : missingKeys) {
        table.partitions().findByKey(key).ifPresent(entry -> usedPartitionIds.add(entry.id()));
      }
      partitionsByKey.clear();
    }
  }

  private Optional<PartitionIndex.Entry> findPartition(Batch keys, int row) {
    if (keys.getColumnCount() != 1 || !keys.getColumn(0).hasIntegerSlots() || keys.hasNull(row)) {
      return table.partitions().findByKey(createKey(keys, row));
    }
    long key = keys.getColumn(0).getLong(row);
    if (!partitionsByKey.containsKey(key)) {
      if (partitionsByKey.size() == MAX_CACHED_KEY_COUNT) {
        partitionsByKey.clear();
      }
      table
          .partitions()
          .findByKey(createKey(keys, row))
          .ifPresent(entry -> partitionsByKey.put(key, entry));
    }
    return Optional.ofNullable(partitionsByKey.get(key));
  }

  private static boolean repeatsKey(Batch keys, int row) {
    boolean equal = row > 0;
    for (int index = 0; equal && index < keys.getColumnCount(); index++) {
      equal = keys.getColumn(index).isEqual(row, keys.getColumn(index), row - 1);
    }
    return equal;
  }

  /** Returns the key of one row of {@code keys}, which has the partition columns in order. */
  public static PartitionKey createKey(Batch keys, int row) {
    PartitionKey.Builder key = PartitionKey.newBuilder();
    for (int index = 0; index < keys.getColumnCount(); index++) {
      Vector column = keys.getColumn(index);
      key.addValues(Values.toLiteral(column.getObject(row), column.getType()));
    }
    return key.build();
  }

  private String describeKey(Batch keys, int row) {
    StringJoiner description = new StringJoiner(", ");
    for (int index = 0; index < keys.getColumnCount(); index++) {
      int columnId = table.definition().getPartitioning().getColumnIds(index);
      String name = table.getColumn(columnId).getName();
      description.add(name + "=" + keys.getColumn(index).getText(row));
    }
    return InvalidRowException.abbreviateText(description.toString());
  }
}
