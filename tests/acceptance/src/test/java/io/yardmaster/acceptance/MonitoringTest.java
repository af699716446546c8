package io.yardmaster.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MonitoringTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Pattern METRIC_NAME = Pattern.compile("yardmaster_\\w+|\\bdisk_\\w+_bytes");

  private static CoordinatorClient client;

  @BeforeAll
  static void loadRow() {
    client = TestCluster.getShared().getClient(0);
    client.executeSql("CREATE DATABASE monitoring");
    client.executeSql(
        "CREATE TABLE monitoring.scans (id INT) DUPLICATE KEY (id) DISTRIBUTED BY HASH (id) BUCKETS 1");
    client.sendStreamLoad("monitoring", "scans", Map.of("label", "first"), "1\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"distribution/src/conf/alerts.yml", "docs/monitoring.md"})
  void exportsEveryMetricThatFileNames(String file) throws IOException {
    String text = Files.readString(Path.of(System.getProperty("yardmaster.root"), file));

    assertThat(findMetricNames(fetchMasterMetrics())).containsAll(findMetricNames(text));
  }

  /** A new metric needs a line in {@code MetricDescriptions}. */
  @Test
  void describesEveryMetric() {
    assertThat(fetchMasterMetrics().lines())
        .filteredOn(line -> line.startsWith("# HELP "))
        .isNotEmpty()
        .allMatch(line -> line.matches("# HELP \\w+ \\S.*"));
  }

  @Test
  void reportsReadinessOnlyWithMaster() {
    assertThat(client.fetchText("/api/ready", TIMEOUT)).isEqualTo("ready\n");

    try (TestCluster stopped = TestCluster.builder().build()) {
      Member member = stopped.getCluster().getCoordinators().getFirst();
      stopped.getCluster().startMember(member);
      Polling.requireWithin(
          TIMEOUT, member + " to listen", () -> member.client().fetchHealth().isAvailable());

      assertThat(member.client().fetchText("/api/ready", TIMEOUT)).startsWith("not ready");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"/console/overview", "/console/label?database=monitoring&label=first"})
  void servesConsoleDataOnlyToAdministrators(String path) {
    client.executeSql("CREATE USER IF NOT EXISTS monitoring_analyst IDENTIFIED BY 'secret'");
    CoordinatorClient analyst =
        new CoordinatorClient(
            client.mysqlAddress(), client.httpAddress(), "monitoring_analyst", "secret");

    assertThat(client.fetchText(path, TIMEOUT)).contains("scans");
    assertThat(analyst.fetchText(path, TIMEOUT)).contains("ADMIN_PRIV").doesNotContain("scans");
    assertThatThrownBy(
            () -> URI.create("http://" + client.httpAddress() + path).toURL().openStream().close())
        .hasMessageContaining("401");
  }

  /** Only a coordinator that has been the master has all metrics. */
  private static String fetchMasterMetrics() {
    return TestCluster.getShared()
        .getCluster()
        .waitForMaster()
        .client()
        .fetchText("/metrics", TIMEOUT);
  }

  private static Set<String> findMetricNames(String text) {
    return METRIC_NAME.matcher(text).results().map(MatchResult::group).collect(Collectors.toSet());
  }
}
