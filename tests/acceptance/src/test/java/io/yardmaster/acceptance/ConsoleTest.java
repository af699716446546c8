package io.yardmaster.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.net.HostAndPort;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.LocalCluster;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.ProgramResult;
import io.yardmaster.testing.TestCluster;
import java.io.File;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Takes the console through an incident. Needs the packages chromium and chromium-driver. */
@Tag("long")
class ConsoleTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(40);

  private final TestCluster testCluster = TestCluster.builder().setNodeCount(2).start();
  private final LocalCluster cluster = testCluster.getCluster();
  private final Member master = cluster.waitForMaster();
  private final List<Member> followers =
      cluster.getCoordinators().stream().filter(member -> !member.equals(master)).toList();
  private final CoordinatorClient client = followers.getFirst().client();
  private final ChromeDriver browser = startBrowser();

  @AfterEach
  void stopProcesses() {
    try (testCluster) {
      browser.quit();
    }
  }

  @Test
  void explainsEachStageOfAnIncident() throws IOException {
    client.executeSql("CREATE DATABASE freight");
    client.executeSql(
        "CREATE TABLE freight.scans (id INT) DISTRIBUTED BY HASH(id) BUCKETS 4 PROPERTIES ('replication_num' = '1')");
    browser.get("http://" + master.client().httpAddress());

    checkSignIn();
    checkLabels();
    checkTraffic();
    checkSelection();
    checkFailedLoadSurvivesRestart();
    checkDeadNode();
    checkLostMaster();
    checkLostCoordinator();
  }

  @Test
  void resumedMasterDoesNotShowItsOldStateAsCurrent() throws IOException {
    Polling.requireWithin(
        TIMEOUT, "two live nodes", () -> master.client().fetchHealth().onlineNodeCount() == 2);
    master.client().executeSql("SELECT 1");
    HostAndPort address = HostAndPort.fromString(master.client().httpAddress());
    try (Socket socket = new Socket(address.getHost(), address.getPort())) {
      cluster.getProcess(master).pause();
      cluster.getProcess(cluster.getNodes().getFirst()).kill();
      Polling.requireWithin(
          TIMEOUT,
          "a new master that misses the node",
          () -> client.fetchHealth().onlineNodeCount() == 1);
      socket
          .getOutputStream()
          .write(
              "GET /console/overview HTTP/1.1\r\nHost: test\r\nAuthorization: %s\r\nConnection: close\r\n\r\n"
                  .formatted(client.formatAuthorizationHeader())
                  .getBytes(UTF_8));

      cluster.getProcess(master).resume();

      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .containsAnyOf("\"alive\":false", "\"confirmed\":false", "NO_LEADER");
    }
  }

  private void checkSignIn() {
    browser.findElement(By.cssSelector("#sign-in button")).click();
    waitForText("#summary", "2 of 2 nodes alive");
    browser.navigate().refresh();
    browser.findElement(By.cssSelector("#sign-in button")).click();
    waitForText("#summary", "2 of 2 nodes alive");
    browser.findElement(By.id("sign-out")).click();

    client.executeSql("CREATE USER operator IDENTIFIED BY 'first'");
    client.executeSql("GRANT ADMIN_PRIV ON *.* TO operator");
    fillField("user", "operator");
    fillField("password", "first\n");
    waitForText("#summary", "Master " + master.name());
    client.executeSql("ALTER USER operator IDENTIFIED BY 'second'");
    waitForText("#error", "Access denied");
    fillField("password", "second\n");
    waitForText("#summary", "Master " + master.name());
  }

  private void checkLabels() throws IOException {
    sendLoad(Map.of("label", "good"), "1");
    sendLoad(Map.of("label", "bad"), "<b>seven</b>");
    fillField("database", "freight");
    lookUpLabel("good ", "good: VISIBLE");
    lookUpLabel("bad", "bad: FAILED");
    assertThat(readText("#label-history")).contains("root at 127.0.0.1", "<b>seven</b>");
    waitForText("#failed-loads", "<b>seven</b>");
    lookUpLabel("unsent", "unsent: UNKNOWN");

    HostAndPort address = HostAndPort.fromString(client.httpAddress());
    try (Socket socket = new Socket(address.getHost(), address.getPort())) {
      socket
          .getOutputStream()
          .write(
              "PUT /api/freight/scans/_stream_load HTTP/1.1\r\nHost: test\r\nAuthorization: %s\r\nlabel: slow\r\nExpect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n1\n\r\n"
                  .formatted(client.formatAuthorizationHeader())
                  .getBytes(UTF_8));
      assertThat(socket.getInputStream().readNBytes(12)).asString(UTF_8).endsWith("100");
      lookUpLabel("slow", "slow: RUNNING");
    }
  }

  private void checkTraffic() {
    Polling.requireWithin(
        TIMEOUT,
        "failure and pre-commit rates",
        () -> {
          sendLoad(Map.of(), "seven");
          client.finishTwoPhaseLoad(
              "freight",
              sendLoad(Map.of("two_phase_commit", "true"), "1").path("TxnId").asLong(),
              "abort");
          assertThatThrownBy(() -> client.executeSql("SELECT missing")).isNotNull();
          return browser.findElements(By.cssSelector(".failing")).size() == 2
              && !readText("#precommits").startsWith("0 ")
              && readText("#loads .rate").equals("0")
              && !readText("#tables td:nth-child(2)").equals("0");
        });
  }

  private void checkSelection() {
    Object selection =
        browser.executeScript(
            "getSelection().selectAllChildren(document.querySelector('#failed-loads td')); return getSelection().toString()");
    String caption = readText("#loads .caption");
    Polling.requireWithin(TIMEOUT, "a refresh", () -> !readText("#loads .caption").equals(caption));
    assertThat(browser.executeScript("return getSelection().toString()"))
        .isEqualTo(selection)
        .isNotEqualTo("");
    browser.executeScript("getSelection().empty()");
  }

  private void checkFailedLoadSurvivesRestart() {
    cluster.getProcess(followers.getFirst()).kill();
    waitForText("#alerts", followers.getFirst().name() + " is unreachable");
    cluster.startMember(followers.getFirst());
    Polling.requireWithin(
        TIMEOUT,
        "the failed load",
        () ->
            master.client().executeSql("SHOW STREAM LOAD FROM freight WHERE Label = 'bad'").size()
                == 1);
  }

  private void checkDeadNode() {
    cluster.getNodes().forEach(node -> cluster.getProcess(node).kill());
    waitForText("#alerts", "freight.scans: 4 lack a replica, 4 refuse loads, 4 are unreadable");
    browser.findElement(By.cssSelector("#nodes .dead")).click();
    assertThat(readText("#node-details")).contains("is dead").doesNotContain("netty", "Exception");
  }

  private void checkLostMaster() throws IOException {
    lookUpLabel("good", "good: VISIBLE");
    followers.forEach(follower -> cluster.getProcess(follower).kill());
    waitForText("#summary", "No master");
    assertThat(readText("#alerts")).contains("NO_LEADER", "s old");
    fillField("label", "unsent\n");
    assertThat(readText("#label-history")).startsWith("unsent: ").doesNotContain("VISIBLE");
    saveScreenshot(1_280);
    saveScreenshot(390);
  }

  private void checkLostCoordinator() {
    cluster.getProcess(master).pause();
    waitForText("#error", master.name() + " has not answered since");
    assertThat(readText("#summary")).isEqualTo("Disconnected");
    assertThat(browser.findElements(By.cssSelector("#error a, main.outdated"))).hasSize(3);
  }

  /** Also checks that the page fits {@code width}. */
  private void saveScreenshot(int width) throws IOException {
    browser.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", width, "height", 2_000, "deviceScaleFactor", 1, "mobile", false));
    Files.write(
        Path.of("target", "console-%d.png".formatted(width)),
        browser.getScreenshotAs(OutputType.BYTES));
    assertThat((Long) browser.executeScript("return document.documentElement.scrollWidth"))
        .isLessThanOrEqualTo(width);
  }

  @CanIgnoreReturnValue
  private JsonNode sendLoad(Map<String, String> headers, String body) {
    return client.sendStreamLoad("freight", "scans", headers, body);
  }

  private void lookUpLabel(String label, String expectedText) {
    fillField("label", label + "\n");
    waitForText("#label-history", expectedText);
  }

  private void fillField(String name, String text) {
    browser.findElement(By.name(name)).clear();
    browser.findElement(By.name(name)).sendKeys(text);
  }

  private void waitForText(String selector, String text) {
    var _ = Polling.waitUntil(TIMEOUT, () -> readText(selector).contains(text));
    assertThat(readText(selector)).contains(text);
  }

  /** One call, because a refresh can replace the element between two. */
  private String readText(String selector) {
    return (String)
        browser.executeScript("return document.querySelector(arguments[0]).textContent", selector);
  }

  private static ChromeDriver startBrowser() {
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(findExecutable("chromium"))
            .addArguments(
                "--headless",
                "--window-size=1280,2000",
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
}
