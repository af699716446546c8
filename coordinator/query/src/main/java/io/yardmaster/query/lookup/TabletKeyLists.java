package io.yardmaster.query.lookup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.engine.vector.BucketHash;
import io.yardmaster.protocol.Output;
import io.yardmaster.protocol.Plan;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.query.dispatch.FragmentTemplate;
import io.yardmaster.query.dispatch.NodeScan;
import io.yardmaster.query.dispatch.Stage;
import io.yardmaster.query.dispatch.TabletScan;
import io.yardmaster.query.plan.PhysicalPlan;
import io.yardmaster.query.plan.PlanCost;
import io.yardmaster.query.plan.PlanNodes;
import io.yardmaster.query.pruning.KeySeeks;
import io.yardmaster.query.pruning.PartitionScan;
import io.yardmaster.query.pruning.ScanPruner;
import io.yardmaster.resultcache.keyfilter.KeyFilters;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Divides an IN list of distribution keys among the tablets of a stage. A node seeks to each key of
 * a list in each tablet of a scan, so a tablet gets only the keys that hash to its bucket and pass
 * its partition's filter.
 */
public final class TabletKeyLists {
  /** A node reads the whole range of a longer list (Q2). */
  private static final int MAX_SEEK_COUNT = 1024;

  /** Fewer rows than this between two keys are cheaper to scan than to skip. */
  private static final long MIN_ROWS_PER_SEEK = 100;

  /** Bounds the plan. Beyond it, the partitions share the unfiltered lists of their buckets. */
  private static final int MAX_FILTERED_KEY_COUNT = 20_000;

  /** Bounds the probes of the filters. */
  private static final long MAX_PROBE_COUNT = 1_000_000;

  /** Each scan of a plan repeats the columns and the other conjuncts, which may be long lists. */
  private static final int MAX_ADDED_PLAN_BYTES = 512 << 10;

  /**
   * A node compiles those conjuncts for each scan, and charges them to no limit (ERRATA.md, Q5).
   */
  private static final long MAX_ADDED_NODE_MEMORY_BYTES = 4 << 20;

  private final FragmentTemplate template;
  private final PhysicalPlan.TableScan scan;
  private final List<Expr> conjuncts;
  private final Expr.Call list;
  private final ImmutableList<Expr> literals;
  private final Batch keys;
  private final boolean isSeek;

  private TabletKeyLists(
      FragmentTemplate template,
      PhysicalPlan.TableScan scan,
      List<Expr> conjuncts,
      Expr.Call list) {
    this.template = template;
    this.scan = scan;
    this.conjuncts = conjuncts;
    this.list = list;
    // A key in two parts of a list would return its rows twice.
    this.literals = ImmutableSet.copyOf(Iterables.skip(list.arguments(), 1)).asList();
    BatchBuilder values = new BatchBuilder(List.of(list.arguments().getFirst().type()));
    for (Expr literal : literals) {
      values.appendValues(new @Nullable Object[] {((Expr.Constant) literal).value()});
    }
    this.keys = values.build();
    this.isSeek =
        KeySeeks.countSelectiveSeeks(
                scan.table(), scan.scan().columns(), requireNonNull(scan.scan().predicate()))
            .isPresent();
  }

  /** Returns null unless the stage only scans, with a list of its one distribution column. */
  public static @Nullable TabletKeyLists find(FragmentTemplate template) {
    if (template.hasExchange()
        || !(template.getPhysicalNodes().getFirst() instanceof PhysicalPlan.TableScan scan)) {
      return null;
    }
    List<Integer> columns =
        ScanPruner.findColumns(
            scan.table().definition().getDistribution().getColumnIdsList(), scan.scan().columns());
    List<Expr> conjuncts = scan.getConjuncts();
    for (Expr conjunct : conjuncts) {
      if (conjunct instanceof Expr.Call call
          && call.function().equals("in")
          && call.arguments().getFirst() instanceof Expr.ColumnReference column
          && columns.equals(List.of(column.index()))
          && !Types.isFloatingPoint(column.type())
          && Iterables.all(Iterables.skip(call.arguments(), 1), Expr.Constant.class::isInstance)) {
        return new TabletKeyLists(template, scan, conjuncts, call);
      }
    }
    return null;
  }

  /** Returns the stage over the tablets of {@code partitions} that may have a key, or over one. */
  public Stage createStage(List<PartitionScan> partitions, @Nullable KeyFilters filters) {
    KeyFilters.Probe probe =
        filters == null
                || scan.partitions().size() == 1
                || (long) keys.getRowCount() * partitions.size() > MAX_PROBE_COUNT
            ? null
            : filters.new Probe(scan.table(), keys);
    var _ = template.getEncodedNodes(); // Fragments may start on I/O threads.
    Map<Integer, int[][]> keysByBucketCount = new HashMap<>();
    Map<Long, Int2ObjectMap<IntList>> listsByPartitionId = new HashMap<>();
    List<PartitionScan> selected = new ArrayList<>();
    int listedKeyCount = 0;
    for (PartitionScan partition : partitions) {
      int[][] keysByBucket =
          keysByBucketCount.computeIfAbsent(
              partition.partition().layout().getBucketCount(),
              count -> BucketHash.groupRows(BucketHash.getBuckets(keys, count), count));
      IntPredicate mayExist =
          probe == null || listedKeyCount > MAX_FILTERED_KEY_COUNT
              ? _ -> true
              : probe.testKeys(
                  partition.partition(), KeyFilters.SEEK_COST * partition.buckets().size());
      Int2ObjectMap<IntList> lists = new Int2ObjectOpenHashMap<>();
      IntList buckets = new IntArrayList();
      for (int bucket : partition.buckets()) {
        IntList indexes = new IntArrayList(keysByBucket[bucket]);
        indexes.removeIf(mayExist.negate());
        if (!indexes.isEmpty()) {
          listedKeyCount += indexes.size();
          lists.put(bucket, indexes);
          buckets.add(bucket);
        }
      }
      if (!buckets.isEmpty()) {
        listsByPartitionId.put(partition.partition().id(), lists);
        selected.add(partition.withBuckets(buckets));
      }
    }
    if (selected.isEmpty()) {
      PartitionScan first = partitions.getFirst();
      return template.createScanStage(List.of(first.withBuckets(first.buckets().subList(0, 1))));
    }
    int maxScanCount = computeMaxScanCount();
    return new Stage(
        selected,
        List.of(),
        Output.getDefaultInstance(),
        (tablets, _) -> createPlan(tablets, listsByPartitionId, maxScanCount));
  }

  private int computeMaxScanCount() {
    List<Expr> otherConjuncts = new ArrayList<>(conjuncts);
    otherConjuncts.remove(list);
    long bytesPerScan =
        PlanCost.estimateRetainedBytes(otherConjuncts, scan.scan().columns().size());
    return (int) (1 + MAX_ADDED_NODE_MEMORY_BYTES / Math.max(1, bytesPerScan));
  }

  /**
   * Replaces the template's first node, its scan, with a union of one scan for each list, unless
   * that takes more than {@code maxScanCount} scans or adds more than {@link
   * #MAX_ADDED_PLAN_BYTES}.
   */
  private Plan createPlan(
      NodeScan node, Map<Long, Int2ObjectMap<IntList>> listsByPartitionId, int maxScanCount) {
    Map<IntList, List<TabletScan>> tabletsByList = new LinkedHashMap<>();
    for (TabletScan tablet : node.tablets()) {
      IntList indexes =
          requireNonNull(listsByPartitionId.get(tablet.getPartitionId())).get(tablet.bucket());
      tabletsByList.computeIfAbsent(indexes, _ -> new ArrayList<>()).add(tablet);
    }
    Plan.Builder plan = Plan.newBuilder();
    PlanNode.Builder union =
        PlanNode.newBuilder().setUnionAll(PlanNode.UnionAll.getDefaultInstance());
    long addedBytes = -template.getEncodedNodes().getFirst().getSerializedSize();
    for (Map.Entry<IntList, List<TabletScan>> entry : tabletsByList.entrySet()) {
      IntList indexes = entry.getKey();
      List<TabletScan> tablets = entry.getValue();
      for (List<Integer> part : Lists.partition(indexes, getPartSize(indexes, tablets))) {
        PlanNode.Scan partScan =
            encodeScan(part).setReplicasIndex(plan.getScanReplicasCount()).build();
        addedBytes += partScan.getSerializedSize();
        if (addedBytes > MAX_ADDED_PLAN_BYTES || plan.getNodesCount() == maxScanCount) {
          return template.createPlan(node, List.of());
        }
        union.addInputs(plan.getNodesCount());
        plan.addNodesBuilder().setScan(partScan);
        plan.addScanReplicas(new NodeScan(node.nodeId(), tablets).toScanReplicas());
      }
    }
    int offset = plan.getNodesCount();
    plan.addNodes(union);
    for (PlanNode operator : Iterables.skip(template.getEncodedNodes(), 1)) {
      PlanNode.Builder moved = operator.toBuilder().clearInputs();
      operator.getInputsList().forEach(input -> moved.addInputs(input + offset));
      plan.addNodes(moved);
    }
    return plan.build();
  }

  private int getPartSize(IntList indexes, List<TabletScan> tablets) {
    long rowCount = tablets.getFirst().partitionScan().estimateRowsPerTablet();
    return isSeek && rowCount > MIN_ROWS_PER_SEEK * indexes.size()
        ? MAX_SEEK_COUNT
        : indexes.size();
  }

  private PlanNode.Scan.Builder encodeScan(List<Integer> keyIndexes) {
    List<Expr> arguments = new ArrayList<>(List.of(list.arguments().getFirst()));
    keyIndexes.forEach(index -> arguments.add(literals.get(index)));
    List<Expr> narrowed = new ArrayList<>(conjuncts);
    narrowed.set(conjuncts.indexOf(list), new Expr.Call("in", list.type(), arguments));
    return PlanNodes.encodeScan(scan.scan().columns(), narrowed);
  }
}
