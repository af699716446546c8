package io.yardmaster.query.execution;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
import io.micrometer.core.instrument.MeterRegistry;
import io.yardmaster.admission.Admission;
import io.yardmaster.admission.MemoryShare;
import io.yardmaster.admission.RequestControl;
import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.cluster.topology.Topology;
import io.yardmaster.common.EventLoop;
import io.yardmaster.common.Settings;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.planner.expression.InterruptibleFunctions;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.Column;
import io.yardmaster.query.QueryExecutor;
import io.yardmaster.query.QueryOptions;
import io.yardmaster.query.QueryResult;
import io.yardmaster.query.QuerySettings;
import io.yardmaster.query.cache.ConstantTimes;
import io.yardmaster.query.cache.LookUpCache;
import io.yardmaster.query.cache.RefreshHistory;
import io.yardmaster.query.cache.ResultCacheFactory;
import io.yardmaster.query.dispatch.DispatchContext;
import io.yardmaster.query.dispatch.FragmentTemplate;
import io.yardmaster.query.dispatch.ReplicaFailures;
import io.yardmaster.query.dispatch.StageDispatcher;
import io.yardmaster.query.dispatch.TabletReader;
import io.yardmaster.query.keyed.KeyedSubplans;
import io.yardmaster.query.lookup.IndexPlanner;
import io.yardmaster.query.lookup.LookUpHistory;
import io.yardmaster.query.lookup.LookUpPlanner;
import io.yardmaster.query.lookup.TabletKeyLists;
import io.yardmaster.query.plan.DistributionLimits;
import io.yardmaster.query.plan.PhysicalPlan;
import io.yardmaster.query.plan.PlanCost;
import io.yardmaster.query.plan.PlanPrinter;
import io.yardmaster.query.plan.SizeFeedback;
import io.yardmaster.query.pruning.PartitionScan;
import io.yardmaster.query.pruning.ScanPruner;
import io.yardmaster.query.resource.QueryMemory;
import io.yardmaster.query.resource.QueryServices;
import io.yardmaster.query.resource.ScanHistory;
import io.yardmaster.resultcache.view.DerivedData;
import io.yardmaster.rpc.StorageClient;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Runs queries on the storage nodes, and merges their results on the reading thread. */
public final class DistributedQueryExecutor implements QueryExecutor {
  private final ExecutionServices services;

  public DistributedQueryExecutor(
      ClusterContext context, Admission admission, ResultCacheFactory cacheFactory) {
    this(
        context.settings(),
        context.meterRegistry(),
        context.storageClient(),
        context.topology(),
        context.metadata()::getImage,
        admission,
        () -> ThreadLocalRandom.current().nextLong(),
        cacheFactory);
  }

  public DistributedQueryExecutor(
      Settings settings,
      MeterRegistry meterRegistry,
      StorageClient storageClient,
      Topology topology,
      Supplier<MetadataImage> newestImage,
      Admission admission,
      RandomGenerator random,
      ResultCacheFactory cacheFactory) {
    EventLoop eventLoop = admission.getClock();
    long cacheBytes = admission.getMemory(MemoryShare.RESULT_CACHE).getLimit();
    StageDispatcher dispatcher =
        new StageDispatcher(
            settings, meterRegistry, admission, storageClient, topology, eventLoop, random);
    services =
        new ExecutionServices(
            eventLoop,
            newestImage,
            new ScanPruner(),
            new PlanHistory(),
            new LookUpHistory(),
            new DistributionLimits(
                settings.get(QuerySettings.SHUFFLE_WIDTH),
                settings.get(QuerySettings.MAX_BROADCAST_BYTES)),
            settings.get(QuerySettings.MAX_GATHER_BYTES),
            settings.get(QuerySettings.RESULT_BUFFER_BYTES),
            new QueryServices(
                admission,
                new QueryMemory(admission),
                dispatcher,
                new ScanHistory(),
                InterruptibleFunctions.COMPILER,
                settings.get(QuerySettings.LARGE_TABLET_COUNT),
                settings.get(QuerySettings.LARGE_ROW_COUNT)),
            cacheBytes == 0 ? null : cacheFactory.startCache(dispatcher),
            new LookUpCache(admission.getMemory(MemoryShare.RESULT_CACHE), meterRegistry),
            new DerivedData(admission.getMemory(MemoryShare.RESULT_CACHE)),
            new RefreshHistory(),
            new ConstantTimes(eventLoop),
            meterRegistry.counter("yardmaster.query.restarts"));
  }

  /**
   * Passes all rows of one tablet, at its visible version in {@code image}, to {@code consumer}.
   */
  public void readTablet(
      MetadataImage image,
      Partition partition,
      int bucket,
      List<Column> columns,
      RequestControl control,
      Consumer<Batch> consumer) {
    var _ =
        new TabletReader(services.shared().dispatcher())
            .readRows(
                new TabletReader.Request(
                    List.of(new PartitionScan(partition, IntList.of(bucket), List.of())),
                    columns,
                    List.of(),
                    OptionalLong.empty()),
                new DispatchContext(
                    image,
                    services.clock().nanoTime() + control.getRemainingTime().toNanos(),
                    /* memoryLimitBytes= */ 0,
                    /* extraFragmentsAllowed= */ false,
                    new ReplicaFailures()),
                control,
                batch -> {
                  consumer.accept(batch);
                  return true;
                });
  }

  @Override
  public QueryResult execute(LogicalPlan plan, MetadataImage image, QueryOptions options) {
    return new RunningQuery(services, plan, image, options);
  }

  @Override
  public List<String> explain(LogicalPlan plan, MetadataImage image) {
    boolean isHeavy = PlanCost.estimate(plan, image.catalog()).isHeavy();
    SizeFeedback feedback = new SizeFeedback();
    if (!isHeavy) {
      feedback.allowViewJoins();
    }
    PhysicalPlan physicalPlan =
        services.createPhysicalPlan(plan, image, feedback, /* usesCache= */ true);
    Set<PhysicalPlan> dimensions = Sets.newIdentityHashSet();
    physicalPlan.forEachNode(
        node -> {
          if (node instanceof PhysicalPlan.ViewJoin join) {
            dimensions.add(join.dimension());
          }
        });
    List<String> lines =
        PlanPrinter.printPlan(
            physicalPlan,
            node ->
                node instanceof PhysicalPlan.Gather gather
                    ? describeCacheMode(gather, isHeavy, dimensions.contains(gather))
                    : "");
    KeyedSubplans keyedSubplans =
        new KeyedSubplans(isHeavy ? null : services.resultCache(), image, services.pruner());
    return ImmutableList.copyOf(
        Iterables.concat(
            lines,
            keyedSubplans.explainPlan(plan),
            physicalPlan.hasViewJoin() ? List.of() : LookUpPlanner.describeLookUps(plan, image),
            IndexPlanner.describeSeeks(plan, image, services.pruner())));
  }

  /**
   * Returns whether a plan that is not heavy would have entries over the table with {@code
   * tableId}, which advance with its loads. It ignores keyed views.
   */
  public boolean canMaintainPlan(LogicalPlan plan, MetadataImage image, long tableId) {
    if (services.resultCache() == null) {
      return false;
    }
    SizeFeedback feedback = new SizeFeedback();
    feedback.allowViewJoins();
    PhysicalPlan physicalPlan =
        services.createPhysicalPlan(plan, image, feedback, /* usesCache= */ true);
    return Iterables.any(
        Traverser.forTree(PhysicalPlan::getInputs).depthFirstPreOrder(physicalPlan),
        node -> node instanceof PhysicalPlan.Gather gather && canMaintainStage(gather, tableId));
  }

  /** Returns whether a keyed view can answer a subplan of {@code plan}. */
  public boolean hasKeyedView(LogicalPlan plan, MetadataImage image) {
    return new KeyedSubplans(services.resultCache(), image, services.pruner()).hasView(plan);
  }

  /** A list of keys is answered by seeks. */
  private static boolean canMaintainStage(PhysicalPlan.Gather gather, long tableId) {
    FragmentTemplate template = createTemplate(gather);
    return Iterables.any(template.getPartitions(), scan -> scan.partition().tableId() == tableId)
        && TabletKeyLists.find(template) == null
        && CacheMode.selectMode(template, null, /* isCacheEnabled= */ true, /* isHeavy= */ false)
            instanceof CacheMode.Incremental;
  }

  private static FragmentTemplate createTemplate(PhysicalPlan.Gather gather) {
    return new FragmentTemplate(
        gather.input(),
        PhysicalPlan.Broadcast::createEmptyRows,
        PhysicalPlan.TableScan::partitions);
  }

  private String describeCacheMode(
      PhysicalPlan.Gather gather, boolean isHeavy, boolean isDimension) {
    FragmentTemplate template = createTemplate(gather);
    return CacheMode.selectMode(template, null, services.resultCache() != null, isHeavy)
        .explainMode(template, services.refreshHistory(), /* readsAllGroups= */ !isDimension);
  }
}
