package io.yardmaster.ingest;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.yardmaster.admission.Admission;
import io.yardmaster.admission.MemoryShare;
import io.yardmaster.admission.RequestControl;
import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.common.EventLoop;
import io.yardmaster.common.Futures;
import io.yardmaster.ingest.group.GroupCommitter;
import io.yardmaster.ingest.group.LoadForwarder;
import io.yardmaster.ingest.group.OverloadedPartitions;
import io.yardmaster.ingest.lookup.KeyLookup;
import io.yardmaster.ingest.lookup.SumBoundScanner;
import io.yardmaster.ingest.lookup.TableScanner;
import io.yardmaster.ingest.lookup.ValidatingLoadWriter;
import io.yardmaster.ingest.precommit.JournaledRowsCodec;
import io.yardmaster.ingest.precommit.PrecommitStore;
import io.yardmaster.ingest.precommit.SecondPhaseCommitter;
import io.yardmaster.ingest.rewrite.TranslatingCommitter;
import io.yardmaster.ingest.row.PartitionCreator;
import io.yardmaster.ingest.row.PartitionRouter;
import io.yardmaster.ingest.row.RowConverter;
import io.yardmaster.ingest.transaction.BacklogExchange;
import io.yardmaster.ingest.transaction.BufferedLoad;
import io.yardmaster.ingest.transaction.Chunk;
import io.yardmaster.ingest.transaction.CommitOptions;
import io.yardmaster.ingest.transaction.DirectCommitter;
import io.yardmaster.ingest.transaction.JointCommit;
import io.yardmaster.ingest.transaction.LabelKey;
import io.yardmaster.ingest.transaction.LoadCommitter;
import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.ingest.transaction.TransactionContext;
import io.yardmaster.ingest.transaction.WriteSchema;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.proto.LoadLabel;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import io.yardmaster.protocol.PartitionVersion;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Loads rows and delete predicates, for Stream Load and for SQL. Thread-safe.
 *
 * <p>A load that fails with {@code OUTCOME_UNKNOWN} may still take effect. With any other code it
 * never will (S5); {@code CONFLICT} means that one of its read versions is outdated.
 */
public final class LoadService {

  private final TransactionContext context;
  private final Admission admission;
  private final LoadMemoryPool memoryPool;
  private final KeyLookup lookup;
  private final DirectCommitter directCommitter;
  private final OverloadedPartitions overloadedPartitions;
  private final LoadCommitter dispatcher;
  private final PrecommitStore precommitStore;
  private final SecondPhaseCommitter secondPhaseCommitter;
  private final RandomGenerator random;
  private final PartitionCreator partitionCreator;
  private final ExplicitCommitter explicitCommitter;
  private final LoadMetrics metrics;
  private final Multiset<LabelKey> activeLabels = ConcurrentHashMultiset.create();
  private volatile LoadObserver observer = (_, _, _, _) -> {};

  /** Runs everything on {@code loop}, as a simulation must. */
  public LoadService(
      ClusterContext cluster, Admission admission, EventLoop loop, RandomGenerator random) {
    this(cluster, admission, loop, loop, random, TableScanner.UNSUPPORTED);
  }

  /** {@code workers} encode rows. {@code random} must be seeded differently in each process. */
  public LoadService(
      ClusterContext cluster,
      Admission admission,
      EventLoop loop,
      Executor workers,
      RandomGenerator random,
      TableScanner scanner) {
    this.random = new Random(random.nextLong());
    this.admission = admission;
    memoryPool = new LoadMemoryPool(admission, cluster.settings(), loop);

    context = new TransactionContext(cluster, admission, loop, workers);
    new BacklogExchange(context.limiter(), cluster.master(), loop).start();
    lookup =
        new KeyLookup(
            context, scanner, admission.getMemory(MemoryShare.LOADS), new SumBoundScanner());
    directCommitter = new DirectCommitter(context);
    GroupCommitter groupCommitter =
        new GroupCommitter(context, lookup, memoryPool.getMaxGroupBytes());
    precommitStore =
        new PrecommitStore(
            context,
            directCommitter,
            admission.getMemory(MemoryShare.LOADS),
            memoryPool::reserveForwardedRows,
            memoryPool.getMaxBufferBytes(),
            this.random);
    LoadCommitter localCommitter =
        precommitStore.createRowLoader(new TranslatingCommitter(context, groupCommitter));
    LoadForwarder forwarder =
        new LoadForwarder(
            context,
            localCommitter,
            new ReservingCommitter(context, memoryPool, localCommitter),
            memoryPool.getMaxGroupBytes());
    overloadedPartitions = new OverloadedPartitions(context, forwarder);
    dispatcher =
        new TranslatingCommitter(
            context,
            new LoadDispatcher(
                lookup, overloadedPartitions, groupCommitter, directCommitter, precommitStore));
    secondPhaseCommitter =
        new SecondPhaseCommitter(
            context, new ReservingCommitter(context, memoryPool, forwarder), this.random);
    metrics = new LoadMetrics(cluster.meterRegistry());
    partitionCreator = new PartitionCreator(cluster);
    explicitCommitter = new ExplicitCommitter(this, context);
  }

  /** Returns the deadline and time slices for reading the input of {@code request}. */
  public RequestControl createControl(LoadRequest request) {
    return new RequestControl(admission, request.user(), request.timeout());
  }

  /** Starts a load, which the caller must close. */
  public Load beginLoad(LoadRequest request) {
    return beginLoad(request, createLabel(request), lookup, dispatcher);
  }

  /** Starts the load of {@code request}'s label, with the names that {@code names} has resolved. */
  Load beginLoad(LoadRequest request, LoadLabel names) {
    return beginLoad(
        request, names.toBuilder().setLabel(request.label()).build(), lookup, dispatcher);
  }

  /** Starts a load that commits as one part of {@code joint}. */
  Load beginPart(LoadRequest request, LoadLabel label, JointCommit joint) {
    KeyLookup partLookup =
        new KeyLookup(
            context.withSink(joint), lookup.scanner(), lookup.memory(), lookup.sumScanner());
    return beginLoad(
        request,
        label,
        partLookup,
        new TranslatingCommitter(
            partLookup.context(),
            load ->
                new ValidatingLoadWriter(
                        partLookup, load.schema(), load.options(), Optional.empty())
                    .commit(load.rows(), load.label(), load::deadlineNanos)));
  }

  /** Starts a transaction of several statements, which the caller must close. */
  public ExplicitTransaction beginTransaction(String label) {
    return new ExplicitTransaction(this, memoryPool, partitionCreator, explicitCommitter, label);
  }

  private Load beginLoad(
      LoadRequest request, LoadLabel loadLabel, KeyLookup loadLookup, LoadCommitter committer) {
    Instant now = Instant.ofEpochMilli(context.loop().currentTimeMillis());
    RowConverter converter = new RowConverter(request, now);

    LabelKey label = new LabelKey(request.table().databaseId(), request.label());
    LoadMemory memory =
        memoryPool.createMemory(
            request.table().id(),
            request.user(),
            converter.getSchema().columns().size(),
            request.commitOptions().twoPhase());
    PartitionRouter router =
        new PartitionRouter(
            request,
            converter.getSchema(),
            partitionCreator,
            partitionIds -> {
              if (memory.expectsToJoinGroup()) {
                overloadedPartitions.checkPartitions(partitionIds);
              }
            });
    activeLabels.add(label);
    long startNanos = context.loop().nanoTime();
    return new Load(
        request,
        loadLabel,
        converter,
        router,
        loadLookup,
        committer,
        new TwoPhaseRows(precommitStore, memory, request.commitOptions().twoPhase()),
        memory,
        (rowCount, result, failure) -> {
          activeLabels.remove(label);
          memory.release();
          long durationNanos = context.loop().nanoTime() - startNanos;
          metrics.recordLoad(durationNanos, result, failure);
          observer.recordLoad(request.table().id(), rowCount, durationNanos, result);
        });
  }

  public void setObserver(LoadObserver observer) {
    this.observer = observer;
  }

  /** Counts a load that failed before {@link #beginLoad} had returned. */
  public void recordEarlyFailure(Duration duration) {
    metrics.recordLoad(duration.toNanos(), /* result= */ null, /* failure= */ null);
  }

  /** Deletes the rows of the given partitions that satisfy {@code predicate} (W5). */
  public CompletableFuture<LoadResult> deleteRows(LoadRequest request, Chunk.Deletion deletion) {
    WriteSchema schema = WriteSchema.ofAllColumns(request.table());
    return directCommitter.commitChunk(
        schema,
        deletion,
        createLabel(request),
        createDeleteOptions(request, deletion),
        context.createDeadline(request.timeout()));
  }

  /**
   * A concurrent load into a target without a read version must not also write to a partition that
   * the request's snapshot lacks, because it would lose only part of its rows.
   */
  private static CommitOptions createDeleteOptions(LoadRequest request, Chunk.Deletion deletion) {
    CommitOptions options = request.commitOptions();
    Set<Long> readIds =
        Set.copyOf(Lists.transform(options.readVersions(), PartitionVersion::getPartitionId));
    return readIds.containsAll(deletion.partitionIds())
        ? options
        : options.withKnownPartitionIds(
            request.table().partitions().getEntries().stream()
                .map(PartitionIndex.Entry::id)
                .toList());
  }

  /** Returns whether this coordinator is receiving or committing a load with the label. */
  public boolean isLabelActive(long databaseId, String label) {
    return activeLabels.contains(new LabelKey(databaseId, label));
  }

  /** Passes the rows of one of the {@link JournaledPrecommits} to {@code consumer}. Blocks. */
  public void readPrecommittedRows(
      UnfinishedTransaction precommit, MetadataImage image, Consumer<BufferedLoad> consumer) {
    LoadCommitter reader =
        load -> {
          consumer.accept(load);
          return CompletableFuture.completedFuture(
              new LoadResult(
                  precommit.getStatus().getTxnId(),
                  TransactionState.PRECOMMITTED,
                  /* duplicate= */ false));
        };
    Futures.await(
        precommitStore
            .createRowLoader(reader)
            .commitLoad(
                JournaledRowsCodec.decodeSecondPhase(
                    precommit,
                    image,
                    random.nextLong(),
                    context.createDeadline(context.commitTimeout()))));
  }

  public SecondPhaseCommitter getSecondPhaseCommitter() {
    return secondPhaseCommitter;
  }

  public TransactionContext getTransactionContext() {
    return context;
  }

  /** Returns the reserved amounts by resource, which are 0 when idle. Call it on the event loop. */
  public Map<String, Long> getReservations() {
    return ImmutableMap.of(
        "memoryBytes", memoryPool.getReservedBytes(),
        "activeLabels", (long) activeLabels.size(),
        "pendingWrites", context.limiter().getPendingWriteCount(),
        "writeBytes", context.writes().getReservedBytes());
  }

  LoadLabel createLabel(LoadRequest request) {
    NameResolution resolution =
        request.resolution() != null
            ? request.resolution()
            : NameResolution.of(request.table(), context.getImage());
    return LoadLabel.newBuilder()
        .setLabel(request.label())
        .setAttemptId(random.nextLong())
        .setResolutionIndex(resolution.journalIndex())
        .putAllSourceIndexes(resolution.sourceIndexes())
        .setDatabaseName(resolution.databaseName())
        .setTableName(request.table().name())
        .setTableReplaceIndex(request.table().events().getReplaceIndex())
        .build();
  }
}
