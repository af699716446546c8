package io.yardmaster.adoption;

import static io.yardmaster.adoption.CutOverFixture.TIMEOUT;
import static io.yardmaster.adoption.CutOverFixture.assertRefused;
import static io.yardmaster.adoption.CutOverFixture.assertStatus;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.yardmaster.adoption.legacy.LegacyRow;
import io.yardmaster.cli.cluster.ClusterException;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.MemberKind;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.ProgramResult;
import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Loses two of three coordinator disks under concurrent loads, and follows docs/recovery.md. */
@Tag("long")
class LostJournalTest {
  private static final int CLIENT_COUNT = 6;
  private static final int PARTITION_COUNT = 3;
  private static final int ROWS_PER_LOAD = 12;
  private static final String ADD_LATE_PARTITION =
      "ALTER TABLE freight.events ADD PARTITION late VALUES [('2'), ('3'))";

  private final AtomicLong nextLoadNumber = new AtomicLong();
  private final Set<Long> acknowledgedLoads = ConcurrentHashMap.newKeySet();
  private CutOverFixture fixture;
  private Path manifestFile;

  @BeforeEach
  void createTableAndBackup() throws IOException {
    fixture = new CutOverFixture(TestCluster.builder().setNodeCount(4));
    manifestFile = fixture.resolveFile("backup.jsonl");
    fixture.legacy.exportManifest(manifestFile);
    fixture.runCommand("adopt fence --manifest " + manifestFile).requireSuccess();
    fixture.runCommand("adopt run --manifest " + manifestFile).requireSuccess();
    fixture
        .getClient()
        .executeSql(
            """
        CREATE TABLE freight.events (shift INT, parcel BIGINT, amount BIGINT) DUPLICATE KEY(shift)
        PARTITION BY RANGE(shift) (FROM (0) TO (2) INTERVAL 1) DISTRIBUTED BY HASH(parcel) BUCKETS 4
        """);
    assertStatus(fixture.loadRows("events", "before-backup", List.of()), "Success");
    fixture.runCommand("export --output " + manifestFile).requireSuccess();
    fixture.getClient().executeSql(ADD_LATE_PARTITION);
  }

  @AfterEach
  void stopProcesses() throws IOException {
    fixture.close();
  }

  @Test
  void recoversFromTheSurvivingCoordinator() {
    // Each load then spans both layouts of version counters.
    Stream.of(
            "ALTER SYSTEM FINALIZE CUTOVER",
            "ALTER TABLE freight.events DROP PARTITION late",
            ADD_LATE_PARTITION)
        .forEach(fixture.getClient()::executeSql);
    Member survivor = fixture.cluster.getCoordinators().getFirst();
    loseMajorityUnderLoad(
        () -> {
          ProgramResult result = fixture.exportDisk(survivor, manifestFile);
          // A follower can lack the last entries, and the runbook then adds this option.
          if (result.output().contains("replicas have later loads")) {
            result = fixture.exportDisk(survivor, manifestFile, "--allow-outdated");
          }
          result.requireSuccess();
        });
    fixture.runCommand("adopt fence --manifest " + manifestFile).requireSuccess();

    fixture.runCommand("adopt run --recover --manifest " + manifestFile).requireSuccess();

    verifyLoads();
    assertStatus(sendLoad(Collections.min(acknowledgedLoads)), "Label Already Exists");
  }

  @Test
  void recoversFromABackupThatLacksANodeAndAPartition() throws IOException {
    String options = " --manifest %s --node %s".formatted(manifestFile, replaceNode().address());
    loseMajorityUnderLoad(() -> {});
    fixture.runCommand("adopt fence" + options).requireSuccess();
    ProgramResult refusal = fixture.runCommand("adopt run --recover" + options);
    assertRefused(refusal, "Found 1 UNKNOWN_PARTITION;");
    ManifestEditor editor = ManifestEditor.readFile(manifestFile);
    editor.addUnknownPartition(refusal.output(), "[('2'), ('3'))");
    editor.writeFile(manifestFile);

    fixture.runCommand("adopt run --recover" + options).requireSuccess();

    verifyLoads();
    assertThat(
            fixture
                .getClient()
                .fetchLoadState("freight", "load-" + Collections.min(acknowledgedLoads)))
        .isEqualTo("UNKNOWN");
  }

  private Member replaceNode() {
    Member node = fixture.cluster.getDirectory().addMember(MemberKind.STORAGE_NODE, Map.of());
    fixture.cluster.startMember(node);
    fixture.getClient().executeSql("ALTER SYSTEM ADD BACKEND '%s'".formatted(node.address()));
    fixture.decommissionFirstNode();
    return node;
  }

  /** Runs {@code onSurvivor} while only a follower is left, and then replaces all coordinators. */
  private void loseMajorityUnderLoad(Runnable onSurvivor) {
    List<Member> coordinators = fixture.cluster.getCoordinators();
    fixture
        .getClient()
        .executeSql(
            "ALTER SYSTEM TRANSFER MASTER TO '%s'".formatted(coordinators.get(1).address()));
    try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        IntStream.range(0, CLIENT_COUNT)
            .forEach(_ -> clients.execute(this::sendLoadsUntilDisconnected));
        Polling.requireWithin(TIMEOUT, "200 loads", () -> acknowledgedLoads.size() >= 200);
        coordinators.subList(1, 3).forEach(fixture.testCluster::destroyDisk);
        onSurvivor.run();
      } finally {
        fixture.testCluster.destroyDisk(coordinators.getFirst());
      }
    }
    fixture.testCluster.replaceCoordinators();
  }

  private void sendLoadsUntilDisconnected() {
    try {
      while (true) {
        long loadNumber = nextLoadNumber.getAndIncrement();
        if (sendLoad(loadNumber).path("Status").asText().equals("Success")) {
          acknowledgedLoads.add(loadNumber);
        }
      }
    } catch (ClusterException e) {
      // The coordinator was killed.
    }
  }

  private JsonNode sendLoad(long loadNumber) {
    return fixture.loadRows(
        "events",
        "load-" + loadNumber,
        IntStream.range(0, ROWS_PER_LOAD)
            .mapToObj(row -> new LegacyRow(row % PARTITION_COUNT, row, loadNumber))
            .toList());
  }

  private void verifyLoads() {
    assertStatus(sendLoad(nextLoadNumber.getAndIncrement()), "Success");
    Map<Long, Long> rowCountsByLoad =
        fixture.queryRows("events").stream()
            .collect(Collectors.groupingBy(LegacyRow::amount, Collectors.counting()));
    assertThat(rowCountsByLoad.keySet()).containsAll(acknowledgedLoads);
    assertThat(rowCountsByLoad.values()).containsOnly((long) ROWS_PER_LOAD);
    assertThat(fixture.getClient().fetchLoadState("freight", "before-backup")).isEqualTo("VISIBLE");
    fixture.verifyRepair();
  }
}
