package io.yardmaster.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.ProgramResult;
import io.yardmaster.testing.TestCluster;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.By;
import org.openqa.selenium.WebDriver;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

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

  /** Needs the packages chromium and chromium-driver. */
  @Test
  @Tag("long")
  void showsClusterAndLabelInBrowser() {
    WebDriver browser = startBrowser();
    try {
      browser.get("http://" + client.httpAddress());
      browser.findElement(By.cssSelector("#sign-in button")).click();
      waitForText(browser, "summary", "5 of 5 nodes alive");
      assertThat(browser.findElements(By.cssSelector("#nodes button"))).hasSize(5);

      browser.findElement(By.name("database")).sendKeys("monitoring");
      browser.findElement(By.name("label")).sendKeys("first\n");
      waitForText(browser, "label-history", "VISIBLE");

      browser.findElement(By.name("database")).sendKeys("<b>markup</b>\n");
      waitForText(browser, "label-history", "monitoring<b>markup</b>");
    } finally {
      browser.quit();
    }
  }

  private static WebDriver startBrowser() {
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(findExecutable("chromium"))
            .addArguments(
                "--headless",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    return new ChromeDriver(
        new ChromeDriverService.Builder()
            .usingDriverExecutable(findExecutable("chromedriver"))
            .build(),
        options);
  }

  private static File findExecutable(String name) {
    return new File(ProgramResult.runProgram("", List.of("which", name)).requireSuccess().strip());
  }

  private static void waitForText(WebDriver browser, String elementId, String text) {
    Polling.requireWithin(
        TIMEOUT, text, () -> browser.findElement(By.id(elementId)).getText().contains(text));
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
