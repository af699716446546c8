package io.yardmaster.adoption;

import static io.yardmaster.adoption.CutOverFixture.sortRows;
import static io.yardmaster.adoption.legacy.LegacyCoordinator.ALL_NODES;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.adoption.legacy.LegacyCoordinator;
import io.yardmaster.adoption.legacy.LegacyNode;
import io.yardmaster.adoption.legacy.LegacyRow;
import io.yardmaster.adoption.legacy.LegacyTable;
import io.yardmaster.adoption.legacy.LegacyTransaction;
import io.yardmaster.protocol.KeyModel;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The data of a legacy coordinator that keeps sending commands. One node is down, another has
 * lagging replicas, and transactions are in every state.
 */
final class LegacyTier implements AutoCloseable {
  private static final int LAGGING_NODE_INDEX = 0;
  static final int DOWN_NODE_INDEX = 3;

  final Map<String, List<LegacyRow>> expectedRows = new TreeMap<>();
  private final ScheduledExecutorService legacyTimer = Executors.newSingleThreadScheduledExecutor();
  private final CutOverFixture fixture;
  private final LegacyCoordinator legacy;
  final Predicate<LegacyNode> isDownNode;
  final LegacyTable events;
  private final LegacyTable busy;
  final LegacyTable parcels;
  LegacyTransaction precommitted;
  LegacyTransaction abandoned;
  List<LegacyRow> precommittedRows;
  final Future<?> legacyCommands;
  final Path manifestFile;

  LegacyTier(CutOverFixture fixture) throws IOException {
    this.fixture = fixture;
    legacy = fixture.legacy;
    manifestFile = fixture.resolveFile("legacy.jsonl");
    isDownNode = legacy.getNode(DOWN_NODE_INDEX)::equals;
    events = createLoadedTable("events", KeyModel.DUPLICATE);
    parcels = createLoadedTable("parcels", KeyModel.UNIQUE);
    createLoadedTable("totals", KeyModel.AGGREGATE);
    busy = createLoadedTable("busy", KeyModel.DUPLICATE);
    leaveUnfinishedTransactions();
    fixture.cluster.getProcess(fixture.cluster.getNodes().get(DOWN_NODE_INDEX)).kill();
    legacy.exportManifest(manifestFile);
    legacyCommands =
        legacyTimer.scheduleWithFixedDelay(this::sendLegacyCommands, 0, 100, TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    legacyTimer.close();
  }

  void verifyRows() {
    expectedRows.forEach(
        (table, rows) -> assertThat(fixture.queryRows(table)).as(table).isEqualTo(sortRows(rows)));
  }

  List<Long> fetchChangeSequences() {
    return IntStream.range(0, DOWN_NODE_INDEX)
        .mapToObj(index -> fixture.fetchReplicas(index).getChangeSequence())
        .toList();
  }

  boolean isStaged(LegacyTransaction transaction) {
    return fixture.fetchReplicas(1).getGetReplicas().getReplicasList().stream()
        .anyMatch(replica -> replica.getStagedTxnIdsList().contains(transaction.id()));
  }

  private LegacyTable createLoadedTable(String name, KeyModel model) {
    LegacyTable table = legacy.createTable(name, model, 3, 4);
    assertThat(legacy.loadRows(table, name + "-first", fixture.createRows(table, 40), ALL_NODES))
        .isTrue();
    assertThat(
            legacy.loadRows(
                table,
                name + "-second",
                fixture.createRows(table, 40),
                Predicate.not(legacy.getNode(LAGGING_NODE_INDEX)::equals)))
        .isTrue();
    expectedRows.put(
        name, Collections.synchronizedList(new ArrayList<>(legacy.queryRows(table, ALL_NODES))));
    return table;
  }

  private void leaveUnfinishedTransactions() {
    for (String label : List.of("half-published", "unpublished")) {
      List<LegacyRow> rows = fixture.createRows(events, 10);
      LegacyTransaction transaction = fixture.stageRows(events, label, rows);
      legacy.commitTransaction(transaction);
      expectedRows.get("events").addAll(rows);
      if (label.equals("half-published")) {
        legacy.publishVersions(transaction, transaction.partitions(), legacy.getNode(1)::equals);
      }
    }
    precommittedRows = fixture.createRows(events, 10);
    precommitted = fixture.stageRows(events, "precommitted", precommittedRows);
    legacy.precommitTransaction(precommitted);
    abandoned = fixture.stageRows(events, "abandoned", fixture.createRows(events, 10));
  }

  private void sendLegacyCommands() {
    legacy.sendHeartbeats();
    List<LegacyRow> busyRows = expectedRows.get("busy");
    List<LegacyRow> rows =
        List.of(new LegacyRow(0, busyRows.size(), 1), new LegacyRow(1, busyRows.size(), 2));
    // The export must not fall between the staging and the commit.
    synchronized (fixture.legacy) {
      LegacyTransaction transaction =
          legacy.beginTransaction(busy, "busy-" + busyRows.size(), rows);
      if (legacy.stageRows(transaction, rows, ALL_NODES)) {
        legacy.commitTransaction(transaction);
        busyRows.addAll(rows);
        legacy.publishVersions(transaction, transaction.partitions(), ALL_NODES);
      }
    }
  }
}
