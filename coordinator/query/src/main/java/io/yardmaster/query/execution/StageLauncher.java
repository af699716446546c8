package io.yardmaster.query.execution;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.operator.Operator;
import io.yardmaster.engine.operator.UnionAllOperator;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.query.cache.CachedStage;
import io.yardmaster.query.cache.ConstantTimes;
import io.yardmaster.query.cache.KeyPruner;
import io.yardmaster.query.cache.LookUpCache;
import io.yardmaster.query.cache.PartitionSource;
import io.yardmaster.query.cache.RangePruner;
import io.yardmaster.query.cache.RefreshHistory;
import io.yardmaster.query.dispatch.FragmentTemplate;
import io.yardmaster.query.dispatch.Stage;
import io.yardmaster.query.dispatch.StageOutput;
import io.yardmaster.query.lookup.TabletKeyLists;
import io.yardmaster.query.plan.PhysicalPlan;
import io.yardmaster.query.pruning.PartitionScan;
import io.yardmaster.query.resource.AttemptResources;
import io.yardmaster.query.resource.ScanHistory;
import io.yardmaster.query.view.JoinedStages;
import io.yardmaster.query.view.StageViews;
import io.yardmaster.resultcache.keyfilter.KeyFilters;
import io.yardmaster.resultcache.store.CacheReader;
import io.yardmaster.resultcache.view.DerivedData;
import io.yardmaster.resultcache.view.JoinLookup.PartitionStates;
import io.yardmaster.resultcache.view.ViewLookup;
import io.yardmaster.resultcache.view.ViewState;
import io.yardmaster.resultcache.view.WorkingMemory;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Turns the parts of one attempt's plan that run on storage nodes into running stages. */
final class StageLauncher {
  /** Leaves room in a frame of 16 MiB (N4) for the rest of a fragment. */
  private static final long MAX_TOTAL_BROADCAST_BYTES = 12 << 20;

  private static final int LIMIT_STEP_GROWTH = 16;
  private static final long MAX_SMALL_STAGE_ROW_COUNT = 100_000;

  private final AttemptResources resources;
  private final @Nullable Supplier<CacheReader> cacheReaders;
  private final @Nullable KeyFilters keyFilters;
  private final LookUpCache lookUpCache;
  private final DerivedData derivedData;
  private final RefreshHistory refreshHistory;
  private final ConstantTimes constantTimes;
  private final boolean isHeavy;
  private final RetryPolicy retryPolicy;
  private final ExecutionProfile profile;
  private final IdentityHashMap<PhysicalPlan.Broadcast, PlanNode.Values> broadcastRows =
      new IdentityHashMap<>(2);
  private long totalBroadcastBytes;

  /** A stage of the plan, with its history and the counter of its rows. */
  private record StageContext(
      FragmentTemplate template, ScanHistory.@Nullable Profile history, GatheredBytes bytes) {}

  private record CachedStates(
      FragmentTemplate template, CachedStage stage, @Nullable List<PartitionStates> states) {}

  StageLauncher(
      ExecutionServices services,
      AttemptResources resources,
      @Nullable Supplier<CacheReader> cacheReaders,
      boolean isHeavy,
      RetryPolicy retryPolicy,
      ExecutionProfile profile) {
    this.resources = resources;
    this.cacheReaders = cacheReaders;
    this.keyFilters =
        cacheReaders == null ? null : requireNonNull(services.resultCache()).getKeyFilters();
    this.lookUpCache = services.lookUpCache();
    this.derivedData = services.derivedData();
    this.refreshHistory = services.refreshHistory();
    this.constantTimes = services.constantTimes();
    this.isHeavy = isHeavy;
    this.retryPolicy = retryPolicy;
    this.profile = profile;
  }

  void addBroadcast(PhysicalPlan.Broadcast broadcast, PlanNode.Values rows) {
    totalBroadcastBytes += rows.getSerializedSize();
    if (totalBroadcastBytes > MAX_TOTAL_BROADCAST_BYTES) {
      throw new LargeInputException(broadcast.assumedSmall());
    }
    broadcastRows.put(broadcast, rows);
  }

  /**
   * Starts the stage below {@code gather}, all of whose broadcasts have been added.
   *
   * @param stateMerge null unless an aggregate consumes the stage
   */
  Operator openStage(
      PhysicalPlan.Gather gather, GatheredBytes bytes, @Nullable StateMerge stateMerge) {
    Multiset<PartitionSource> sources = EnumMultiset.create(PartitionSource.class);
    FragmentTemplate template = createTemplate(gather, sources);
    CacheMode mode =
        CacheMode.selectMode(
            template,
            stateMerge == null ? null : stateMerge.getMerge(),
            cacheReaders != null,
            isHeavy);
    profile.addCacheUse(gather, mode, sources);
    StageContext context =
        new StageContext(template, resources.getScanHistory().findProfile(template), bytes);
    if (mode instanceof CacheMode.Uncached) {
      return scanStage(context);
    }
    if (mode instanceof CacheMode.SingleVersion && LookUpCache.isLookUp(template)) {
      return lookUpCache.openRows(template, () -> scanStage(context), sources::add);
    }
    if (context.history() != null
        && (mode instanceof CacheMode.SingleVersion || hasKeyListInLargeTablets(template))) {
      Stage seeks = createScanStage(template, template.getPartitions());
      if (context.history().isCheapSeek(seeks.partitions())) {
        sources.add(PartitionSource.SCANNED, seeks.partitions().size());
        sources.add(
            PartitionSource.PRUNED, template.getPartitions().size() - seeks.partitions().size());
        return startProfiled(context, seeks);
      }
    }
    CachedStage stage =
        new CachedStage(
            requireNonNull(cacheReaders).get(),
            template,
            mode instanceof CacheMode.Incremental(StageViews views)
                    && !hasVaryingTime(template, views)
                ? views
                : null,
            ScanHistory.getRate(context.history()),
            resources,
            createCaller(context, stateMerge));
    Operator rows = stage.openRows();
    if (mode instanceof CacheMode.Incremental) {
      refreshHistory.recordRun(template, stage.getCost());
    }
    sources.addAll(stage.countSources());
    return rows;
  }

  /**
   * Returns the rows of {@code node}, all of whose broadcasts have been added.
   *
   * @throws MissingViewsException unless the cache has all views, or has built them meanwhile
   */
  Batch joinViews(PhysicalPlan.ViewJoin node) {
    JoinedStages stages =
        JoinedStages.analyze(node, broadcast -> requireNonNull(broadcastRows.get(broadcast)));
    CachedStates facts = readStates(node.facts(), stages.facts());
    // Also after a miss, so that the views of both stages recur, and are built, in the same run.
    CachedStates dimension = readStates(node.dimension(), stages.dimension());
    List<PartitionStates> dimensionStates = dimension.states();
    List<PartitionStates> factStates = facts.states();
    try {
      if (factStates == null || dimensionStates == null) {
        throw new MissingViewsException();
      }
      return facts
          .stage()
          .computeRows(
              memory -> stages.computeRows(factStates, dimensionStates, derivedData, memory));
    } catch (EngineException _) {
      throw new MissingViewsException(); // Only the query's own scan decides whether it fails.
    } finally {
      refreshHistory.recordRun(facts.template(), facts.stage().getCost());
      refreshHistory.recordRun(dimension.template(), dimension.stage().getCost());
    }
  }

  static boolean isPreview(FragmentTemplate template) {
    return !template.hasExchange()
        && template.getPartitions().size() > 1
        && isUnorderedLimit(template.getRoot());
  }

  private FragmentTemplate createTemplate(
      PhysicalPlan.Gather gather, Multiset<PartitionSource> sources) {
    return new FragmentTemplate(
        gather.input(),
        broadcast -> requireNonNull(broadcastRows.get(broadcast)),
        scan -> {
          List<PartitionScan> selected = prunePartitions(scan, gather.input());
          sources.add(PartitionSource.PRUNED, scan.partitions().size() - selected.size());
          return selected;
        });
  }

  /** Opens a stage of a join of views, and reads its states. */
  private CachedStates readStates(PhysicalPlan.Gather gather, StageViews views) {
    Multiset<PartitionSource> sources = EnumMultiset.create(PartitionSource.class);
    FragmentTemplate template = createTemplate(gather, sources);
    StageContext context =
        new StageContext(
            template, resources.getScanHistory().findProfile(template), new GatheredBytes(_ -> {}));
    CachedStage stage =
        new CachedStage(
            requireNonNull(cacheReaders).get(),
            template,
            views,
            ScanHistory.getRate(context.history()),
            resources,
            createCaller(context, null));
    List<PartitionStates> states = stage.readStates();
    sources.addAll(stage.countSources());
    profile.addCacheUse(gather, new CacheMode.Incremental(views), sources);
    return new CachedStates(template, stage, states);
  }

  /** In small tablets, one entry for all keys is cheap, and spares the calls to the nodes. */
  private static boolean hasKeyListInLargeTablets(FragmentTemplate template) {
    return PartitionScan.estimateRowCount(template.getPartitions()) > MAX_SMALL_STAGE_ROW_COUNT
        && TabletKeyLists.find(template) != null;
  }

  private boolean hasVaryingTime(FragmentTemplate template, StageViews views) {
    return views
        .findEmbeddedTime()
        .filter(time -> !constantTimes.isConstant(template, time))
        .isPresent();
  }

  private Operator scanStage(StageContext context) {
    FragmentTemplate template = context.template();
    return isPreview(template)
        ? openInGrowingSteps(context)
        : startProfiled(context, createScanStage(template, template.getPartitions()));
  }

  private Stage createScanStage(FragmentTemplate template, List<PartitionScan> partitions) {
    TabletKeyLists keyLists = TabletKeyLists.find(template);
    return keyLists == null
        ? template.createScanStage(partitions)
        : keyLists.createStage(partitions, keyFilters);
  }

  private static boolean isUnorderedLimit(PhysicalPlan node) {
    return node instanceof PhysicalPlan.Operation(LogicalPlan.Sort sort, _)
        && sort.keys().isEmpty();
  }

  private List<PartitionScan> prunePartitions(PhysicalPlan.TableScan scan, PhysicalPlan stageRoot) {
    if (cacheReaders == null) {
      return scan.partitions();
    }
    List<PartitionScan> partitions = KeyPruner.selectPartitions(requireNonNull(keyFilters), scan);
    return new RangePruner(
            cacheReaders,
            resources.getControl(),
            new PhysicalPlan.TableScan(scan.scan(), scan.table(), partitions),
            isUnorderedLimit(stageRoot))
        .selectPartitions();
  }

  private CachedStage.Caller createCaller(StageContext context, @Nullable StateMerge stateMerge) {
    return new CachedStage.Caller() {
      @Override
      public Operator scanPartitions(List<PartitionScan> partitions) {
        return startProfiled(context, createScanStage(context.template(), partitions));
      }

      @Override
      public void addCachedBytes(long byteCount) {
        context.bytes().addCachedBytes(byteCount);
      }

      @Override
      public boolean tryConsumeStates(
          List<ViewLookup> lookups, List<List<ViewState>> states, WorkingMemory memory) {
        return stateMerge != null && stateMerge.tryMergeStates(lookups, states, memory);
      }
    };
  }

  /** A preview of a table, with LIMIT and no ORDER BY, mostly needs only the first partition. */
  private Operator openInGrowingSteps(StageContext context) {
    FragmentTemplate template = context.template();
    List<PartitionScan> partitions = template.getPartitions();
    List<Operator> steps = new ArrayList<>();
    for (int start = 0; start < partitions.size(); start = start * LIMIT_STEP_GROWTH + 1) {
      int end = Math.min(partitions.size(), start * LIMIT_STEP_GROWTH + 1);
      Stage stage = createScanStage(template, partitions.subList(start, end));
      steps.add(
          new GatherOperator(
              template.getTypes(), () -> startProfiled(context, stage), retryPolicy));
    }
    return new UnionAllOperator(template.getTypes(), steps);
  }

  private Operator startProfiled(StageContext context, Stage stage) {
    FragmentTemplate template = context.template();
    StageOutput output = resources.startStage(stage, context.history());
    profile.addStage(template.getPhysicalNodes(), output);
    // The fragments of one node repeat its groups, which is no reason for a shuffle.
    boolean hasGroups =
        template.getRoot() instanceof PhysicalPlan.Operation(LogicalPlan.Aggregate _, _);
    return context
        .bytes()
        .countBatches(
            resources.createReader(output, template.getTypes()),
            hasGroups ? output::getFragmentsPerNode : () -> 1);
  }
}
