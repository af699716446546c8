package io.yardmaster.adoption.legacy;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.adoption.legacy.LegacyTable.Partition;
import io.yardmaster.adoption.legacy.LegacyTable.Replica;
import io.yardmaster.adoption.legacy.LegacyTable.Tablet;
import io.yardmaster.protocol.ColumnBatch;
import io.yardmaster.protocol.FetchPageRequest;
import io.yardmaster.protocol.GetReplicasRequest;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.protocol.Page;
import io.yardmaster.protocol.PublishVersionsRequest;
import io.yardmaster.protocol.ReplicaResult;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.ScanReplicas;
import io.yardmaster.protocol.Schema;
import io.yardmaster.protocol.Status;
import io.yardmaster.protocol.TransactionVersions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Stands for the coordinator that is being retired. It shares only the storage protocol with
 * Yardmaster, and has its own ids, epoch and random placement. Tests drive each phase of a load
 * separately, to leave transactions half finished. Thread-safe.
 */
public final class LegacyCoordinator implements AutoCloseable {
  public static final Predicate<LegacyNode> ALL_NODES = _ -> true;

  private static final int REPLICATION_FACTOR = 3;
  private static final int MAJORITY = 2;

  private final LegacyCatalog catalog = new LegacyCatalog();
  private final Random random;
  private final AtomicLong nextQueryId = new AtomicLong(1);
  private final AtomicLong staleEpochCount = new AtomicLong();

  /** Takes the nodes' connections for reports, which it never reads. */
  private final ServerSocket reportSocket =
      new ServerSocket(0, 1_000, InetAddress.getLoopbackAddress());

  /** By replica id: the last {@code contiguous_version} in a reply. */
  private final Map<Long, Long> replicaVersions = new HashMap<>();

  private volatile long epoch = 1_790_000_000_123L;

  public LegacyCoordinator(List<Integer> nodePorts, long seed) throws IOException {
    random = new Random(seed);
    nodePorts.forEach(port -> catalog.nodes.add(new LegacyNode(allocateId(), port)));
  }

  public LegacyNode getNode(int index) {
    return catalog.nodes.get(index);
  }

  /** Returns how many of its requests the nodes have refused with {@code STALE_EPOCH}. */
  public long getStaleEpochCount() {
    return staleEpochCount.get();
  }

  /** Returns how many nodes accepted the heartbeat. */
  public long sendHeartbeats() {
    return mapConcurrently(catalog.nodes, this::sendHeartbeat)
        .filter(reply -> reply.getStatus() == Status.OK)
        .count();
  }

  public synchronized LegacyTable createTable(
      String name, KeyModel model, int partitionCount, int bucketCount) {
    LegacyTable table =
        new LegacyTable(
            allocateId(),
            name,
            model,
            Stream.generate(() -> placePartition(bucketCount)).limit(partitionCount).toList());
    Schema schema = table.getSchema();
    Map<LegacyNode, Request.Builder> commands = new HashMap<>();
    for (Partition partition : table.partitions()) {
      for (Tablet tablet : partition.tablets()) {
        for (Replica replica : tablet.replicas()) {
          getRequest(commands, replica)
              .getCreateReplicasBuilder()
              .addReplicasBuilder()
              .setTableId(table.id())
              .setPartitionId(partition.id())
              .setTabletId(tablet.id())
              .setReplicaId(replica.id())
              .setSchema(schema);
        }
      }
    }
    sendRequests(commands, ALL_NODES, reply -> reply.getCreateReplicas().getResultsList());
    catalog.tables.add(table);
    return table;
  }

  /** Runs a whole load on {@code nodes}, and returns whether it became visible. */
  public synchronized boolean loadRows(
      LegacyTable table, String label, List<LegacyRow> rows, Predicate<LegacyNode> nodes) {
    LegacyTransaction transaction = beginTransaction(table, label, rows);
    if (!stageRows(transaction, rows, nodes)) {
      return false;
    }
    commitTransaction(transaction);
    return publishVersions(transaction, transaction.partitions(), nodes);
  }

  public synchronized LegacyTransaction beginTransaction(
      LegacyTable table, String label, List<LegacyRow> rows) {
    List<Partition> partitions =
        rows.stream()
            .map(LegacyRow::shift)
            .distinct()
            .sorted()
            .map(table.partitions()::get)
            .toList();
    return new LegacyTransaction(catalog.nextTxnId++, label, table, partitions, new HashMap<>());
  }

  /** Returns whether a majority of each tablet has staged the rows. */
  public synchronized boolean stageRows(
      LegacyTransaction transaction, List<LegacyRow> rows, Predicate<LegacyNode> nodes) {
    LegacyTable table = transaction.table();
    Map<Long, List<LegacyRow>> rowsByTablet =
        rows.stream().collect(Collectors.groupingBy(row -> routeRow(table, row).id()));
    Map<LegacyNode, Request.Builder> commands = new HashMap<>();
    for (Tablet tablet : listTablets(transaction.partitions())) {
      ColumnBatch batch = LegacyRow.encodeRows(rowsByTablet.getOrDefault(tablet.id(), List.of()));
      for (Replica replica : tablet.replicas()) {
        getRequest(commands, replica)
            .getWriteRowsBuilder()
            .addItemsBuilder()
            .setTabletId(tablet.id())
            .setReplicaId(replica.id())
            .setBatch(batch)
            .setLast(true)
            .setTotalRowCount(batch.getRowCount());
      }
    }
    commands
        .values()
        .forEach(
            command ->
                command
                    .getWriteRowsBuilder()
                    .setTxnId(transaction.id())
                    .addAllColumns(table.getColumns()));
    Set<Long> stagedIds =
        sendRequests(commands, nodes, reply -> reply.getWriteRows().getResultsList());
    return haveMajorities(
        listTablets(transaction.partitions()), replica -> stagedIds.contains(replica.id()));
  }

  public synchronized void precommitTransaction(LegacyTransaction transaction) {
    catalog.labels.put(transaction.label(), transaction);
    catalog.unfinishedTransactions.put(transaction.id(), transaction);
  }

  public synchronized void commitTransaction(LegacyTransaction transaction) {
    precommitTransaction(transaction);
    transaction
        .partitions()
        .forEach(
            partition ->
                transaction
                    .versions()
                    .put(partition.id(), partition.committedVersion().incrementAndGet()));
  }

  /** Publishes in some of the transaction's partitions, and returns whether it became visible. */
  public synchronized boolean publishVersions(
      LegacyTransaction transaction, List<Partition> partitions, Predicate<LegacyNode> nodes) {
    TransactionVersions.Builder versions =
        TransactionVersions.newBuilder().setTxnId(transaction.id());
    partitions.forEach(
        partition ->
            versions
                .addPartitionsBuilder()
                .setPartitionId(partition.id())
                .setVersion(transaction.versions().get(partition.id())));
    Request.Builder command =
        Request.newBuilder()
            .setPublishVersions(PublishVersionsRequest.newBuilder().addTransactions(versions));
    sendRequests(
        copyForEachNode(command, partitions),
        nodes,
        reply -> reply.getPublishVersions().getResultsList());
    for (Partition partition : transaction.partitions()) {
      if (!haveMajorities(
          partition.tablets(),
          replica -> hasVersion(replica, transaction.versions().get(partition.id())))) {
        return false;
      }
    }
    transaction
        .partitions()
        .forEach(
            partition ->
                partition
                    .visibleVersion()
                    .accumulateAndGet(transaction.versions().get(partition.id()), Math::max));
    catalog.unfinishedTransactions.remove(transaction.id());
    return true;
  }

  public synchronized void raiseCompactionLimits(List<Partition> partitions) {
    Request.Builder command = Request.newBuilder();
    partitions.forEach(
        partition ->
            command
                .getSetCompactionLimitsBuilder()
                .addLimitsBuilder()
                .setPartitionId(partition.id())
                .setVersion(partition.visibleVersion().get()));
    sendRequests(copyForEachNode(command, partitions), ALL_NODES, _ -> List.of());
  }

  /** Tells the nodes to drop the partition's replicas, and returns how many of them did. */
  public synchronized int dropReplicas(Partition partition) {
    Map<LegacyNode, Request.Builder> commands = new HashMap<>();
    for (Tablet tablet : partition.tablets()) {
      tablet
          .replicas()
          .forEach(
              replica ->
                  getRequest(commands, replica)
                      .getDropReplicasBuilder()
                      .addReplicasBuilder()
                      .setTabletId(tablet.id())
                      .setReplicaId(replica.id()));
    }
    return sendRequests(commands, ALL_NODES, reply -> reply.getDropReplicas().getResultsList())
        .size();
  }

  /** Scans the visible versions on {@code nodes}. */
  public synchronized List<LegacyRow> queryRows(LegacyTable table, Predicate<LegacyNode> nodes) {
    Map<LegacyNode, ScanReplicas.Builder> scans = new HashMap<>();
    for (Partition partition : table.partitions()) {
      long version = partition.visibleVersion().get();
      for (Tablet tablet : partition.tablets()) {
        Replica source =
            tablet.replicas().stream()
                .filter(replica -> nodes.test(replica.node()) && hasVersion(replica, version))
                .findFirst()
                .orElseThrow();
        scans
            .computeIfAbsent(source.node(), _ -> ScanReplicas.newBuilder())
            .addTabletIds(tablet.id())
            .addReplicaIds(source.id())
            .addVersions(version);
      }
    }
    return mapConcurrently(scans.keySet(), node -> scanReplicas(node, table, scans.get(node)))
        .flatMap(List::stream)
        .toList();
  }

  public synchronized void exportManifest(Path file) throws IOException {
    catalog.writeManifest(file);
  }

  /**
   * Takes the nodes back in {@code newEpoch}, and publishes the manifest's committed transactions.
   */
  public synchronized void importManifest(Path file, long newEpoch) throws IOException {
    new LegacyImporter(catalog).readManifest(file);
    epoch = newEpoch;
    assertThat(sendHeartbeats()).isEqualTo(catalog.nodes.size());
    replicaVersions.clear();
    for (LegacyNode node : catalog.nodes) {
      callNode(
              node,
              Request.newBuilder().setGetReplicas(GetReplicasRequest.newBuilder().setAll(true)))
          .getGetReplicas()
          .getReplicasList()
          .forEach(
              replica ->
                  replicaVersions.put(replica.getReplicaId(), replica.getContiguousVersion()));
    }
    List<LegacyTransaction> committed =
        catalog.unfinishedTransactions.values().stream()
            .filter(transaction -> !transaction.versions().isEmpty())
            .toList();
    // The first pass closes the gaps, since txn_ids need not follow the order of versions.
    committed.forEach(
        transaction -> publishVersions(transaction, transaction.partitions(), ALL_NODES));
    assertThat(committed)
        .allMatch(transaction -> publishVersions(transaction, transaction.partitions(), ALL_NODES));
  }

  public synchronized LegacyTable getTable(long id) {
    return catalog.getTable(id);
  }

  public synchronized Map<String, LegacyTransaction> getLabels() {
    return Map.copyOf(catalog.labels);
  }

  @Override
  public void close() throws IOException {
    catalog.nodes.forEach(LegacyNode::close);
    reportSocket.close();
  }

  private Reply sendHeartbeat(LegacyNode node) {
    Request.Builder request = Request.newBuilder();
    request.getHeartbeatBuilder().setMasterAddress("127.0.0.1:" + reportSocket.getLocalPort());
    request
        .getHeartbeatBuilder()
        .setIncarnationId(callNode(node, request).getHeartbeat().getNodeInfo().getIncarnationId());
    return callNode(node, request);
  }

  /** Tablet ids are not in bucket order, so that nothing can rely on that by accident. */
  private Partition placePartition(int bucketCount) {
    List<Tablet> tablets = new ArrayList<>();
    while (tablets.size() < bucketCount) {
      tablets.add(
          new Tablet(
              allocateId(),
              random
                  .ints(0, catalog.nodes.size())
                  .distinct()
                  .limit(REPLICATION_FACTOR)
                  .mapToObj(index -> new Replica(allocateId(), getNode(index)))
                  .toList()));
    }
    Collections.shuffle(tablets, random);
    return new Partition(allocateId(), tablets, new AtomicLong(1), new AtomicLong(1));
  }

  private List<LegacyRow> scanReplicas(
      LegacyNode node, LegacyTable table, ScanReplicas.Builder replicas) {
    long queryId = nextQueryId.getAndIncrement();
    Request.Builder execute = Request.newBuilder();
    execute
        .getExecuteFragmentBuilder()
        .setQueryId(queryId)
        .setTimeoutMillis(60_000)
        .getPlanBuilder()
        .addScanReplicas(replicas)
        .addNodesBuilder()
        .getScanBuilder()
        .addAllColumns(table.getColumns());
    callNode(node, execute);
    List<LegacyRow> rows = new ArrayList<>();
    Page page = Page.getDefaultInstance();
    for (int pageIndex = 0; !page.getLast(); pageIndex++) {
      Reply reply =
          callNode(
              node,
              Request.newBuilder()
                  .setFetchPage(
                      FetchPageRequest.newBuilder().setQueryId(queryId).setPageIndex(pageIndex)));
      assertThat(reply.getStatus()).as(reply.getMessage()).isEqualTo(Status.OK);
      page = reply.getFetchPage().getPage();
      page.getBatchesList().forEach(batch -> rows.addAll(LegacyRow.decodeRows(batch)));
    }
    return rows;
  }

  /** Returns the ids of the replicas that replied with OK. */
  private Set<Long> sendRequests(
      Map<LegacyNode, Request.Builder> commands,
      Predicate<LegacyNode> nodes,
      Function<Reply, List<ReplicaResult>> getResults) {
    Map<Long, Long> versions =
        mapConcurrently(
                commands.keySet().stream().filter(nodes).toList(),
                node -> getResults.apply(callNode(node, commands.get(node))))
            .flatMap(List::stream)
            .filter(result -> result.getStatus() == Status.OK)
            .collect(
                Collectors.toMap(ReplicaResult::getReplicaId, ReplicaResult::getContiguousVersion));
    replicaVersions.putAll(versions);
    return versions.keySet();
  }

  private Reply callNode(LegacyNode node, Request.Builder request) {
    Reply reply = node.sendRequest(request.setClusterId(LegacyCatalog.CLUSTER_ID).setEpoch(epoch));
    if (reply.getStatus() == Status.STALE_EPOCH) {
      staleEpochCount.incrementAndGet();
    }
    return reply;
  }

  private boolean hasVersion(Replica replica, long version) {
    return replicaVersions.getOrDefault(replica.id(), 0L) >= version;
  }

  private long allocateId() {
    catalog.nextId += random.nextInt(1, 10);
    return catalog.nextId - 1;
  }

  private static Tablet routeRow(LegacyTable table, LegacyRow row) {
    List<Tablet> tablets = table.partitions().get(row.shift()).tablets();
    return tablets.get(row.getBucket(tablets.size()));
  }

  private static boolean haveMajorities(List<Tablet> tablets, Predicate<Replica> test) {
    return tablets.stream()
        .allMatch(tablet -> tablet.replicas().stream().filter(test).count() >= MAJORITY);
  }

  private static List<Tablet> listTablets(List<Partition> partitions) {
    return partitions.stream().flatMap(partition -> partition.tablets().stream()).toList();
  }

  private static Map<LegacyNode, Request.Builder> copyForEachNode(
      Request.Builder command, List<Partition> partitions) {
    return listTablets(partitions).stream()
        .flatMap(tablet -> tablet.replicas().stream())
        .map(Replica::node)
        .distinct()
        .collect(Collectors.toMap(node -> node, _ -> command.clone()));
  }

  private static Request.Builder getRequest(
      Map<LegacyNode, Request.Builder> requests, Replica replica) {
    return requests.computeIfAbsent(replica.node(), _ -> Request.newBuilder());
  }

  private static <R> Stream<R> mapConcurrently(
      Collection<LegacyNode> nodes, Function<LegacyNode, R> task) {
    return nodes.stream().gather(Gatherers.mapConcurrent(64, task));
  }
}
