package io.yardmaster.query.testing;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.common.EventLoop;
import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.function.BuiltInFunctions;
import io.yardmaster.engine.operator.MemoryPool;
import io.yardmaster.engine.operator.Operator;
import io.yardmaster.engine.operator.ValuesOperator;
import io.yardmaster.engine.plan.ExecutionContext;
import io.yardmaster.engine.plan.PlanExecution;
import io.yardmaster.engine.plan.SourceFactory;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.engine.vector.BucketHash;
import io.yardmaster.protocol.CancelQueryRequest;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.ExecuteFragmentRequest;
import io.yardmaster.protocol.FetchPageRequest;
import io.yardmaster.protocol.FragmentReply;
import io.yardmaster.protocol.OperatorStatistics;
import io.yardmaster.protocol.Output;
import io.yardmaster.protocol.Page;
import io.yardmaster.protocol.Plan;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.protocol.ReplicaResult;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.ScanReplicas;
import io.yardmaster.protocol.Status;
import io.yardmaster.rpc.RpcException;
import io.yardmaster.rpc.StorageClient;
import io.yardmaster.rpc.TrafficClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Storage nodes that run a whole fragment when it arrives, and answer on the calling thread. */
public final class FakeStorageNodes implements StorageClient {
  /** How one node behaves. */
  public enum Behavior {
    HEALTHY,
    /** Answers after 100 ms. */
    SLOW,
    UNREACHABLE,
    /** Never answers. */
    PAUSED,
    BUSY,
    /** Its tablets with an id that is a multiple of 3 lack the requested version. */
    LAGGING,
    /** Serves first pages, and is unreachable for later ones. */
    LOSES_LATER_PAGES
  }

  private static final int ROWS_PER_PAGE = 64;

  private record FragmentKey(long queryId, int fragmentId) {}

  private record Fragment(List<List<Batch>> rowsByStream, List<OperatorStatistics> statistics) {}

  private final TestWarehouse warehouse;
  private final EventLoop eventLoop;
  private final Map<Long, Behavior> behaviors = new ConcurrentHashMap<>();
  private final Map<FragmentKey, Fragment> fragments = new ConcurrentHashMap<>();
  private final Set<Long> exhaustedNodeIds = ConcurrentHashMap.newKeySet();
  private volatile Predicate<Request> crashCondition = _ -> false;
  private volatile Predicate<Request> memoryLimitCondition = _ -> false;
  private volatile Function<Plan, OperatorStatistics> costFunction =
      _ -> OperatorStatistics.getDefaultInstance();
  private final Queue<Request> executeRequests = new ConcurrentLinkedQueue<>();

  public FakeStorageNodes(TestWarehouse warehouse, EventLoop eventLoop) {
    this.warehouse = warehouse;
    this.eventLoop = eventLoop;
  }

  public void setBehavior(Behavior behavior, long... nodeIds) {
    Arrays.stream(nodeIds).forEach(nodeId -> behaviors.put(nodeId, behavior));
  }

  public void setBehaviorOfAll(Behavior behavior) {
    setBehavior(behavior, LongStream.rangeClosed(1, TestWarehouse.NODE_COUNT).toArray());
  }

  /** Makes a node close its connection instead of answering a fragment that matches. */
  public void setCrashCondition(Predicate<Request> condition) {
    crashCondition = condition;
  }

  /** Makes the node refuse fragments with {@code MEMORY_LIMIT}. */
  public void exhaustMemory(long nodeId) {
    exhaustedNodeIds.add(nodeId);
  }

  /** Makes every node refuse the fragments that match with {@code MEMORY_LIMIT}. */
  public void setMemoryLimitCondition(Predicate<Request> condition) {
    memoryLimitCondition = condition;
  }

  /** Makes each fragment report the scanned rows and the time that {@code function} returns. */
  public void setCostFunction(Function<Plan, OperatorStatistics> function) {
    costFunction = function;
  }

  /** Returns the statistics of a fragment whose tablets each cost this much. */
  public static OperatorStatistics createCost(
      Plan plan, long rowsPerTablet, Duration timePerTablet) {
    int tabletCount =
        plan.getScanReplicasList().stream().mapToInt(ScanReplicas::getTabletIdsCount).sum();
    return OperatorStatistics.newBuilder()
        .setScannedRowCount(rowsPerTablet * tabletCount)
        .setElapsedNanos(timePerTablet.toNanos() * tabletCount)
        .build();
  }

  /** Returns the ExecuteFragment requests since the last call. */
  @CanIgnoreReturnValue
  public List<Request> takeExecuteRequests() {
    return ImmutableList.copyOf(Iterables.consumingIterable(executeRequests));
  }

  /** Counts the tablets in {@link #takeExecuteRequests}. */
  public int takeScannedTabletCount() {
    return takeExecuteRequests().stream()
        .flatMap(request -> request.getExecuteFragment().getPlan().getScanReplicasList().stream())
        .mapToInt(ScanReplicas::getTabletIdsCount)
        .sum();
  }

  /** Returns the fragments that were neither read to the end nor cancelled. */
  public int getOpenFragmentCount() {
    return fragments.size();
  }

  @Override
  public CompletableFuture<Reply> call(
      String address, TrafficClass trafficClass, Request request, Duration timeout) {
    if (request.hasCancelQuery()) {
      CancelQueryRequest cancel = request.getCancelQuery();
      cancel
          .getFragmentIdsList()
          .forEach(id -> fragments.remove(new FragmentKey(cancel.getQueryId(), id)));
      return CompletableFuture.completedFuture(Reply.newBuilder().setStatus(Status.OK).build());
    }
    if (request.hasExecuteFragment()) {
      executeRequests.add(request);
      if (crashCondition.test(request)) {
        return CompletableFuture.failedFuture(
            new RpcException(RpcException.Reason.CONNECTION_LOST, "Connection reset"));
      }
    }
    Behavior behavior = behaviors.getOrDefault(request.getNodeId(), Behavior.HEALTHY);
    CompletableFuture<Reply> outcome = new CompletableFuture<>();
    if (behavior == Behavior.UNREACHABLE
        || (behavior == Behavior.LOSES_LATER_PAGES && request.hasFetchPage())) {
      outcome.completeExceptionally(
          new RpcException(RpcException.Reason.UNREACHABLE, "UNREACHABLE: Connection refused"));
    } else if (behavior == Behavior.PAUSED) {
      eventLoop.schedule(
          timeout,
          () ->
              outcome.completeExceptionally(
                  new RpcException(RpcException.Reason.TIMEOUT, "No reply")));
    } else if (behavior == Behavior.SLOW) {
      Reply reply = handleRequest(request, behavior);
      eventLoop.schedule(Duration.ofMillis(100), () -> outcome.complete(reply));
    } else {
      outcome.complete(handleRequest(request, behavior));
    }
    return outcome;
  }

  private Reply handleRequest(Request request, Behavior behavior) {
    Reply.Builder reply = Reply.newBuilder().setStatus(Status.OK);
    if (request.hasFetchPage()) {
      FetchPageRequest fetch = request.getFetchPage();
      return reply
          .setFetchPage(
              readPage(
                  new FragmentKey(fetch.getQueryId(), fetch.getFragmentId()),
                  (int) fetch.getPageIndex()))
          .build();
    }
    if (request.hasGetCounters()) {
      return reply.build();
    }
    if (exhaustedNodeIds.contains(request.getNodeId()) || memoryLimitCondition.test(request)) {
      return reply.setStatus(Status.MEMORY_LIMIT).build();
    }
    if (behavior == Behavior.BUSY) {
      return reply.setStatus(Status.BUSY).build();
    }
    ExecuteFragmentRequest execute = request.getExecuteFragment();
    List<ReplicaResult> faults =
        behavior == Behavior.LAGGING ? listLaggingReplicas(execute.getPlan()) : List.of();
    if (!faults.isEmpty()) {
      return reply
          .setStatus(Status.VERSION_NOT_FOUND)
          .setExecuteFragment(FragmentReply.newBuilder().addAllReplicaFaults(faults))
          .build();
    }
    FragmentKey key = new FragmentKey(execute.getQueryId(), execute.getFragmentId());
    try {
      fragments.put(key, runFragment(execute));
    } catch (EngineException e) {
      return reply.setStatus(e.getStatus()).setMessage(e.getMessage()).build();
    }
    return execute.getInlineFirstPage()
        ? reply.setExecuteFragment(readPage(key, 0)).build()
        : reply.build();
  }

  private static List<ReplicaResult> listLaggingReplicas(Plan plan) {
    List<ReplicaResult> faults = new ArrayList<>();
    for (ScanReplicas replicas : plan.getScanReplicasList()) {
      for (int index = 0; index < replicas.getTabletIdsCount(); index++) {
        if (replicas.getTabletIds(index) % 3 == 0) {
          faults.add(
              ReplicaResult.newBuilder()
                  .setTabletId(replicas.getTabletIds(index))
                  .setReplicaId(replicas.getReplicaIds(index))
                  .setStatus(Status.VERSION_NOT_FOUND)
                  .setContiguousVersion(replicas.getVersions(index) - 1)
                  .build());
        }
      }
    }
    return faults;
  }

  private FragmentReply readPage(FragmentKey key, int pageIndex) {
    Fragment fragment = requireNonNull(fragments.get(key));
    List<List<Batch>> pages = Lists.partition(fragment.rowsByStream().getFirst(), ROWS_PER_PAGE);
    Page.Builder page = Page.newBuilder().setPageIndex(pageIndex);
    Iterables.get(pages, pageIndex, List.<Batch>of())
        .forEach(row -> page.addBatches(BatchCodec.encode(row)));
    if (pageIndex >= pages.size() - 1) {
      page.setLast(true).addAllStatistics(fragment.statistics());
      fragments.remove(key);
    }
    return FragmentReply.newBuilder().setPage(page).build();
  }

  private Fragment runFragment(ExecuteFragmentRequest request) {
    Output output = request.getOutput();
    List<List<Batch>> streams =
        Stream.<List<Batch>>generate(ArrayList::new)
            .limit(Math.max(1, output.getStreamCount()))
            .toList();
    ExecutionContext context =
        new ExecutionContext(
            BuiltInFunctions.COMPILER,
            new Sources(request.getQueryId()),
            new MemoryPool("limit", Long.MAX_VALUE),
            () -> {},
            () -> 0);
    try (PlanExecution execution = PlanExecution.open(request.getPlan(), context)) {
      for (Batch batch = execution.readBatch(); batch != null; batch = execution.readBatch()) {
        int[] targets =
            BucketHash.getStreams(batch.selectColumns(output.getHashColumnsList()), streams.size());
        for (int index = 0; index < batch.getRowCount(); index++) {
          Batch row = batch.slice(index, index + 1).compact();
          if (output.getDistribution() == Output.Distribution.HASH) {
            streams.get(targets[index]).add(row);
          } else {
            streams.forEach(stream -> stream.add(row));
          }
        }
      }
      List<OperatorStatistics> statistics = new ArrayList<>(execution.getStatistics());
      statistics.set(
          0,
          statistics.getFirst().toBuilder()
              .mergeFrom(costFunction.apply(request.getPlan()))
              .build());
      return new Fragment(streams, statistics);
    }
  }

  private final class Sources implements SourceFactory {
    private final long queryId;

    Sources(long queryId) {
      this.queryId = queryId;
    }

    @Override
    public Operator openScan(PlanNode.Scan scan, ScanReplicas replicas, List<DataType> types) {
      return new ValuesOperator(
          types,
          IntStream.range(0, replicas.getTabletIdsCount())
              .boxed()
              .flatMap(
                  index ->
                      warehouse.readTablet(
                          replicas.getTabletIds(index),
                          replicas.getVersions(index),
                          scan.getColumnsList(),
                          scan.getIncludePartitionId()))
              .iterator());
    }

    @Override
    public Operator openExchange(PlanNode.Exchange exchange) {
      List<Batch> rows = new ArrayList<>();
      for (PlanNode.Exchange.Source source : exchange.getSourcesList()) {
        rows.addAll(
            requireNonNull(fragments.get(new FragmentKey(queryId, source.getFragmentId())))
                .rowsByStream()
                .get(source.getOutputIndex()));
      }
      return new ValuesOperator(exchange.getTypesList(), rows.iterator());
    }
  }
}
