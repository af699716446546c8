package io.yardmaster.acceptance.issues;

import static io.yardmaster.acceptance.issues.IssueDatabase.ONE_BUCKET;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import io.yardmaster.cli.cluster.LocalCluster;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.TestCluster;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AutoClose;

/** A cluster for one test, whose members must not exhaust their heaps. */
abstract class HeapExhaustionFixture {
  static final String CREATE_TABLE =
      "CREATE TABLE t (k INT, v STRING) DUPLICATE KEY(k)" + ONE_BUCKET;

  final TestCluster.Builder builder = TestCluster.builder().setCoordinatorCount(1).setNodeCount(3);
  @AutoClose private TestCluster testCluster;
  private LocalCluster cluster;
  IssueDatabase database;

  void startCluster(String... statements) {
    testCluster = builder.start();
    cluster = testCluster.getCluster();
    database = IssueDatabase.create(cluster.waitForMaster().client(), statements);
  }

  /** Gives the nodes the heap that {@code cluster start} chooses from 16 nodes on. */
  void startClusterWithSmallNodes(String... statements) {
    builder.addNodeJvmOption("-Xmx128m");
    startCluster(statements);
  }

  /** {@code request} may be refused, and loses its connection if the coordinator exits. */
  void assertMembersSurvive(int clientCount, Runnable request) {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Collections.nCopies(clientCount, request).forEach(executor::submit);
    }
    assertNoHeapExhaustion(Duration.ofSeconds(10));
  }

  void assertNoHeapExhaustion(Duration duration) {
    Polling.waitUntil(duration, () -> !listExhaustedMembers().isEmpty());
    assertThat(listExhaustedMembers()).as("members with an OutOfMemoryError").isEmpty();
  }

  private List<Member> listExhaustedMembers() {
    return cluster.getMembers().stream()
        .filter(
            member ->
                contentOf(member.logFile().toFile(), ISO_8859_1)
                    .contains("java.lang.OutOfMemoryError"))
        .toList();
  }

  Duration sumNodeCpuTime() {
    return cluster.getNodes().stream()
        .map(
            node ->
                cluster
                    .getProcess(node)
                    .findHandle()
                    .orElseThrow()
                    .info()
                    .totalCpuDuration()
                    .orElseThrow())
        .reduce(Duration.ZERO, Duration::plus);
  }
}
