package io.yardmaster.simulator.workload;

import com.google.common.collect.Iterables;
import io.yardmaster.cluster.MasterClient;
import io.yardmaster.common.EventLoop;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.Job;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.query.pruning.ScanPruner;
import io.yardmaster.simulator.cluster.CoordinatorHost;
import io.yardmaster.simulator.cluster.SimulatedCluster;
import io.yardmaster.simulator.runtime.Rule;
import io.yardmaster.simulator.runtime.Scheduler;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * A job that copies the records of a few sources into two tables, with runners that race on all
 * coordinators. Meanwhile it is paused and resumed, and its tables exchange their names. Each query
 * must find every record below some offset exactly once, in both tables.
 */
public final class JobWorkload {
  private static final List<String> TABLE_NAMES = List.of("orders", "order_lines");
  private static final int SOURCE_COUNT = 2;

  /** A commit is repeated until its outcome is known, as after any outage of a run. */
  private static final Duration COMMIT_TIMEOUT = Duration.ofHours(1);

  private final Scheduler scheduler;
  private final SimulatedCluster cluster;
  private final Client client;
  private final ScanPruner pruner = new ScanPruner();

  /** The values that a runner was told are visible, or that a query has read. */
  private final Set<Long> visibleValues = new HashSet<>();

  private EventLoop.Cancellable nextRequest = () -> {};

  private record Snapshot(List<Long> firstValues, List<Long> secondValues) {}

  public JobWorkload(Scheduler scheduler, SimulatedCluster cluster) {
    this.scheduler = scheduler;
    this.cluster = cluster;
    client = new Client(scheduler, cluster);
  }

  /**
   * Replaces the traffic with Poisson arrivals, which do nothing until the cluster can have the
   * job.
   */
  public void startTraffic(Duration meanInterval) {
    stopTraffic();
    nextRequest =
        scheduler.schedule(
            scheduler.drawInterval(meanInterval),
            () -> {
              sendRandomRequests();
              startTraffic(meanInterval);
            });
  }

  public void stopTraffic() {
    nextRequest.cancel();
  }

  public Optional<String> findUnansweredRequest() {
    return client.findUnansweredRequest();
  }

  private void sendRandomRequests() {
    MetadataImage image = cluster.getCommittedImage();
    if (!image.supports(Feature.JOBS) || !image.isCutOverFinal()) {
      return;
    }
    if (image.jobs().isEmpty()) {
      createTablesOrJob(image);
      return;
    }
    do {
      scheduler.schedule(scheduler.drawDuration(0.1, 50), this::sendBatches);
    } while (scheduler.drawBoolean(0.3));
    scheduler.schedule(scheduler.drawDuration(2, 100), this::sendQuery);
    Job job = Iterables.getOnlyElement(image.jobs().values());
    if (job.getState() == Job.State.PAUSED || scheduler.drawBoolean(0.15)) {
      scheduler.schedule(
          scheduler.drawDuration(0.1, 20), () -> sendCommand(drawCommand(job, listTables(image))));
    }
  }

  private void createTablesOrJob(MetadataImage image) {
    List<String> missingNames =
        TABLE_NAMES.stream()
            .filter(name -> image.catalog().findTable(Tables.DATABASE, name).isEmpty())
            .toList();
    missingNames.forEach(
        name ->
            sendCommand(
                Command.newBuilder()
                    .setCreateTable(
                        Tables.defineTable(name, KeyModel.DUPLICATE, 1).removePartitions(1))));
    if (missingNames.isEmpty()) {
      Job.Builder job =
          Job.newBuilder()
              .setKind("copy")
              .setName("copy")
              .setDatabaseId(image.catalog().getDatabase(Tables.DATABASE).id());
      IntStream.range(0, SOURCE_COUNT)
          .forEach(source -> job.putSourceOffsets(String.valueOf(source), 0));
      sendCommand(Command.newBuilder().setCreateJob(job));
    }
  }

  private Command.Builder drawCommand(Job job, List<Table> tables) {
    Command.Builder command = Command.newBuilder();
    if (job.getState() == Job.State.PAUSED || scheduler.drawBoolean(0.5)) {
      command
          .getUpdateJobBuilder()
          .setJobId(job.getId())
          .setState(
              scheduler.drawElement(
                  List.of(Job.State.RUNNING, Job.State.RUNNING, Job.State.PAUSED)));
      return command;
    }
    tables.forEach(
        table ->
            command
                .addResolvedTablesBuilder()
                .setTableId(table.id())
                .setDatabaseName(Tables.DATABASE)
                .setTableName(table.name()));
    command
        .setDiscardsLoads(true)
        .getSwapTablesBuilder()
        .setTableId(tables.getFirst().id())
        .setOtherTableId(tables.getLast().id());
    return command;
  }

  private void sendCommand(Command.Builder builder) {
    Command command = builder.build();
    client.sendRequest(
        command, (services, _) -> services.context().master().execute(command), _ -> {}, _ -> {});
  }

  /** Sends the next record of a source, and sometimes the one after it without waiting. */
  private void sendBatches() {
    int source = scheduler.getRandom().nextInt(SOURCE_COUNT);
    client.sendRequest(
        "batch of source " + source,
        (services, image) ->
            services
                .context()
                .master()
                .allocateTxnId()
                .thenComposeAsync(
                    txnId -> {
                      long offset =
                          Iterables.getOnlyElement(image.jobs().values())
                              .getSourceOffsetsOrThrow(String.valueOf(source));
                      CompletableFuture<?> first =
                          commitRecord(
                              services, image, txnId, /* predecessorTxnId= */ 0, source, offset);
                      return scheduler.drawBoolean(0.6)
                          ? first.thenAccept(_ -> {})
                          : CompletableFuture.allOf(
                              first,
                              services
                                  .context()
                                  .master()
                                  .allocateTxnId()
                                  .thenComposeAsync(
                                      nextTxnId ->
                                          commitRecord(
                                              services,
                                              image,
                                              nextTxnId,
                                              txnId,
                                              source,
                                              offset + 1),
                                      services.clientLoop()));
                    },
                    services.clientLoop()),
        _ -> {},
        _ -> {});
  }

  private CompletableFuture<?> commitRecord(
      CoordinatorHost.Services services,
      MetadataImage image,
      long txnId,
      long predecessorTxnId,
      int source,
      long offset) {
    MasterClient master = services.context().master();
    long value = offset * SOURCE_COUNT + source;
    List<Table> tables = listTables(image);
    return new RowStager(services, image)
        .stageRow(txnId, tables, value)
        .thenComposeAsync(
            commit -> {
              addPreconditions(commit.setPredecessorTxnId(predecessorTxnId), image, source, offset);
              return master.commit(commit.build(), COMMIT_TIMEOUT);
            },
            services.clientLoop())
        .thenComposeAsync(
            outcome ->
                outcome.getTransaction().getState() == TransactionState.ABORTED
                    ? CompletableFuture.completedFuture(false)
                    : master.awaitVisible(txnId, Duration.ofSeconds(1)),
            services.clientLoop())
        .thenAccept(
            isVisible -> {
              if (isVisible) {
                visibleValues.add(value);
              }
            });
  }

  private void addPreconditions(
      Commit.Builder commit, MetadataImage image, int source, long offset) {
    Job job = Iterables.getOnlyElement(image.jobs().values());
    commit
        .addJobUpdatesBuilder()
        .setJobId(job.getId())
        .setExpectedStep(job.getStep())
        .addOffsetsBuilder()
        .setSource(String.valueOf(source))
        .setExpectedOffset(offset)
        .setOffset(offset + 1);
    for (Table table : listTables(image)) {
      commit
          .addResolvedNamesBuilder()
          .setTableId(table.id())
          .setDatabaseName(Tables.DATABASE)
          .setTableName(table.name())
          .setTableReplaceIndex(table.events().getReplaceIndex())
          .setResolutionIndex(image.journalIndex());
    }
    if (scheduler.drawBoolean(0.3)) {
      commit.addLabelsBuilder().setLabel("record-%d-%d".formatted(source, offset));
    }
    if (scheduler.drawBoolean(0.2)) {
      Partition partition =
          image.getPartition(commit.getPartitionsList().getLast().getPartitionId());
      commit
          .addReadVersionsBuilder()
          .setPartitionId(partition.id())
          .setVersion(partition.visibleVersion());
    }
  }

  private void sendQuery() {
    Set<Long> expectedValues = Set.copyOf(visibleValues);
    client.sendRequest(
        "query of both tables",
        (services, image) ->
            scanValues(services, image, listTables(image).getFirst())
                .thenCombine(
                    scanValues(services, image, listTables(image).getLast()), Snapshot::new),
        snapshot -> checkSnapshot(snapshot, expectedValues),
        _ -> {});
  }

  private CompletableFuture<List<Long>> scanValues(
      CoordinatorHost.Services services, MetadataImage image, Table table) {
    return QueryClient.scanValues(services, image, table, pruner)
        .thenApply(values -> Arrays.stream(values).sorted().boxed().toList());
  }

  private void checkSnapshot(Snapshot snapshot, Set<Long> expectedValues) {
    scheduler.incrementCounter("query: both tables");
    List<Long> values = snapshot.firstValues();
    scheduler.checkRule(
        values.equals(snapshot.secondValues()),
        Rule.PROMISE_3,
        "A query saw a transaction in only one of its tables: %s",
        snapshot);
    Set<Long> distinctValues = Set.copyOf(values);
    scheduler.checkRule(
        distinctValues.size() == values.size()
            && values.stream()
                .allMatch(
                    value -> value < SOURCE_COUNT || distinctValues.contains(value - SOURCE_COUNT)),
        Rule.S15,
        "A record of a source is repeated or skipped in %s",
        values);
    scheduler.checkRule(
        distinctValues.containsAll(expectedValues),
        Rule.PROMISE_1,
        "A query missed a record that had been acknowledged or read");
    visibleValues.addAll(values);
  }

  private static List<Table> listTables(MetadataImage image) {
    return TABLE_NAMES.stream()
        .map(name -> image.catalog().getTable(Tables.DATABASE, name))
        .toList();
  }
}
