package io.yardmaster.query.pruning;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Lists;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.protocol.Column;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Selects the partitions and buckets of a table scan. Thread-safe. */
public final class ScanPruner {

  /** Keyed by identity. Loads keep a {@link Table}, and its entry goes once DDL has replaced it. */
  private final Cache<Table, PartitionTree> boundsByTable =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

  /**
   * Returns what can hold a row that satisfies all {@code conjuncts}, in partition order.
   *
   * @param columns the columns that the conjuncts refer to by index
   */
  public List<PartitionScan> selectPartitions(
      MetadataImage image, Table table, List<Column> columns, List<Expr> conjuncts) {
    TableDefinition definition = table.definition();
    List<Integer> partitionColumns =
        findColumns(definition.getPartitioning().getColumnIdsList(), columns);
    List<BoundsMatcher> matchers = new ArrayList<>(conjuncts.size());
    for (Expr conjunct : conjuncts) {
      matchers.add(BoundsMatcher.compile(conjunct, partitionColumns));
    }
    BucketPruner bucketPruner =
        new BucketPruner(
            conjuncts,
            findColumns(definition.getDistribution().getColumnIdsList(), columns),
            Lists.transform(columns, Column::getType));
    IntPredicate isKeyColumn =
        column ->
            table.getColumnIndex(columns.get(column).getColumnId())
                < definition.getKeyColumnCount();

    List<PartitionScan> selected = new ArrayList<>();
    for (PartitionTree.Leaf candidate :
        boundsByTable.get(table, PartitionTree::new).findCandidates(matchers)) {
      Partition partition = image.getPartition(candidate.partitionId());
      if (!partition.isEmpty()) {
        IntList buckets = bucketPruner.selectBuckets(partition.layout().getBucketCount());
        selected.add(
            removeImplied(
                new PartitionScan(partition, buckets, conjuncts),
                matchers,
                candidate,
                isKeyColumn));
      }
    }
    return selected;
  }

  /** Returns a superset of the distribution keys that {@code conjuncts} allow, if they are few. */
  public static @Nullable Batch listDistributionKeys(
      Table table, List<Column> columns, List<Expr> conjuncts) {
    return BucketPruner.findKeys(
        conjuncts,
        findColumns(table.definition().getDistribution().getColumnIdsList(), columns),
        Lists.transform(columns, Column::getType));
  }

  /**
   * Removes what the bounds imply. A node seeks on a key column only after equalities on all
   * earlier ones (Q2), so implied equalities stay if a condition on a key column remains.
   */
  private static PartitionScan removeImplied(
      PartitionScan scan,
      List<BoundsMatcher> matchers,
      PartitionTree.Leaf partition,
      IntPredicate isKeyColumn) {
    List<Expr> conjuncts = scan.conjuncts();
    List<Expr> remaining = new ArrayList<>(conjuncts.size());
    List<Expr> impliedEqualities = new ArrayList<>();
    for (int index = 0; index < conjuncts.size(); index++) {
      Expr conjunct = conjuncts.get(index);
      if (matchers.get(index).matchAlternatives(partition.bounds()) != Match.ALL) {
        remaining.add(conjunct);
      } else if (conjunct instanceof Expr.Call call && call.function().equals("equal")) {
        impliedEqualities.add(conjunct);
      }
    }
    int requiredCount = remaining.size();
    if (!impliedEqualities.isEmpty()
        && remaining.stream().anyMatch(conjunct -> ColumnUsage.usesColumn(conjunct, isKeyColumn))) {
      remaining.addAll(impliedEqualities);
    }
    return new PartitionScan(
        scan.partition(), scan.buckets(), remaining, remaining.size() - requiredCount);
  }

  /** Returns the index in {@code columns} of each of {@code columnIds}, or -1. */
  public static List<Integer> findColumns(List<Integer> columnIds, List<Column> columns) {
    int[] indexes = new int[columnIds.size()];
    for (int position = 0; position < indexes.length; position++) {
      int columnId = columnIds.get(position);
      int index = 0;
      while (index < columns.size() && columns.get(index).getColumnId() != columnId) {
        index++;
      }
      indexes[position] = index < columns.size() ? index : -1;
    }
    return IntList.of(indexes);
  }
}
