package io.yardmaster.acceptance.issues;

import static io.yardmaster.acceptance.issues.IssueDatabase.ONE_BUCKET;
import static io.yardmaster.acceptance.issues.IssueDatabase.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.TestCluster;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.chrome.ChromeDriver;

/** The console shows no old state as current. */
@Tag("long")
class ConsoleRefreshTest {
  /** The console refreshes several times within it. */
  private static final Duration REFRESH_TIMEOUT = Duration.ofSeconds(10);

  @AutoClose("quit")
  private final ChromeDriver browser = HeadlessBrowser.startBrowser();

  @AutoClose
  private final TestCluster testCluster =
      TestCluster.builder().setCoordinatorCount(1).setNodeCount(3).start();

  private final IssueDatabase database =
      IssueDatabase.create(testCluster.getClient(0), "CREATE TABLE scans (k INT)" + ONE_BUCKET);

  @BeforeEach
  void signIn() {
    browser.get("http://" + database.client().httpAddress());
    browser.findElement(By.cssSelector("#sign-in button")).click();
    waitForText("#tables", "scans");
  }

  @Test
  void refreshesTableWithSelectedText() {
    browser.executeScript("getSelection().selectAllChildren(document.querySelector('#tables td'))");
    database.executeSql("CREATE TABLE parcels LIKE scans");

    assertTextAppears("#tables", "parcels");
  }

  @Test
  void countsCommittedTwoPhaseLoads() {
    boolean isCounted =
        Polling.waitUntil(
            REFRESH_TIMEOUT,
            () -> {
              database.commitLoad(database.loadRows("scans", "1", "two_phase_commit:true"));
              return readText("#loads .rate").matches(".*[1-9].*");
            });

    assertThat(isCounted).as("rate=%s", readText("#loads .rate")).isTrue();
  }

  @Test
  void saysThatRowsOfLabelWereRemoved() {
    database.loadRows("scans", "1", "label:batch");
    browser.findElement(By.name("database")).sendKeys(database.name());
    browser.findElement(By.name("label")).sendKeys("batch\n");
    waitForText("#label-history", "Its rows are visible");

    database.executeSql("TRUNCATE TABLE scans");

    assertTextAppears("#label-history", "has removed its rows");
    assertThat(readText("#label-history")).doesNotContain("Its rows are visible");
  }

  @Test
  void countsLoadsWithWrongPassword() {
    CoordinatorClient client = database.client();
    CoordinatorClient outdatedClient =
        new CoordinatorClient(client.mysqlAddress(), client.httpAddress(), "root", "outdated");

    boolean isCounted =
        Polling.waitUntil(
            REFRESH_TIMEOUT,
            () -> {
              outdatedClient.sendStreamLoad(database.name(), "scans", Map.of(), "1");
              return readText("#loads .failures").matches(".*[1-9].*");
            });

    assertThat(isCounted).isTrue();
  }

  @Test
  void namesNoMasterThatIsUnconfirmed() {
    browser.executeScript(
        "const fetchOriginal = fetch; window.fetch = async (...request) => { const reply = await (await fetchOriginal(...request)).json(); reply.data.confirmed = false; return Response.json(reply); }");

    assertTextAppears("#summary", "No master");
  }

  @Test
  void refreshesStateOfLabel() {
    long transactionId = database.loadRows("scans", "1", "two_phase_commit:true", "label:batch");
    browser.findElement(By.name("database")).sendKeys(database.name());
    browser.findElement(By.name("label")).sendKeys("batch\n");
    waitForText("#label-history", "batch: PRECOMMITTED");
    database.commitLoad(transactionId);

    assertTextAppears("#label-history", "batch: VISIBLE");
  }

  @Test
  void storesNoPasswordInBrowser() {
    String storage = (String) browser.executeScript("return JSON.stringify(sessionStorage)");

    assertThat(storage).doesNotContain(database.client().formatAuthorizationHeader());
  }

  @Test
  void clearsThePageOnSignOut() {
    browser.findElement(By.id("sign-out")).click();

    assertThat(readText("main")).doesNotContain("scans");
  }

  @Test
  void namesTheReasonOfRefusedRefresh() {
    browser.executeScript(
        "window.fetch = async () => Response.json({code: 503, data: 'too many failed logins'})");

    assertTextAppears("#error", "too many failed logins");
  }

  @Test
  void countsQueriesBeyondTheLastBucket() {
    browser.executeScript(
        """
        const fetchReply = window.fetch;
        let slowCount = 0;
        window.fetch = async (...request) => {
          const envelope = await (await fetchReply(...request)).json();
          envelope.data.coordinators[0].activity.queries.count += ++slowCount;
          return Response.json(envelope);
        };""");

    assertTextAppears("#queries .p99", "over 65.5 s");
  }

  @Test
  void fitsLargeClusterAndKeepsTextAsText() {
    browser.executeScript(
        """
        const fetchReply = window.fetch;
        const markup = "<img src=x>" + "w".repeat(200);
        const createRows = (length, createRow) => Array.from({ length }, (_, index) => createRow(index));
        window.fetch = async (path, options) => {
          const envelope = await (await fetchReply(path, options)).json();
          const data = envelope.data;
          if (path.includes("overview")) {
            data.nodes = createRows(1000, (id) => ({ ...data.nodes[0], id, alive: true }));
            data.tables = createRows(3000, (id) => ({ ...data.tables[0], id, name: `${markup}_${id}_` }));
          } else {
            const latencies = { loadP99Millis: 123456, longestPhase: "transaction_backlog", queryP99Millis: 123456 };
            data.tables = createRows(50, (id) => ({ id, latencies, freshnessSeconds: 1e7, skew: 1024 }));
            data.slowNodes = createRows(30, (nodeId) => ({ nodeId, address: "node", phase: "write", ongoing: true,
              startMillis: 0, endMillis: 0, meanMillis: 90, medianNodeMillis: 3, tables: Array(100).fill(markup) }));
            data.statements = [{ text: markup, user: markup, runCount: 1e9, totalMillis: 1e9, uncachedRunCount: 1e9, uncachedReason: markup }];
          }
          return Response.json(envelope);
        };""");

    waitForText("#summary", "1000 of 1000 nodes alive, 30 slow");
    assertThat(readText("#alerts")).contains("write takes 90 ms instead of 3 ms. It affects <img");
    assertThat(browser.findElements(By.cssSelector("#nodes .slow"))).hasSize(30);
    assertThat(browser.findElements(By.tagName("img"))).isEmpty();
    assertThat(
            browser.executeScript(
                "return [...document.querySelectorAll('html, .panel')].filter((panel) => panel.scrollWidth > panel.clientWidth).length"))
        .isEqualTo(0L);

    browser.findElement(By.id("table-filter")).sendKeys("_2999_");
    waitForText("#table-count", "1 of 1 tables");
  }

  private void waitForText(String selector, String text) {
    Polling.requireWithin(TIMEOUT, text, () -> readText(selector).contains(text));
  }

  private void assertTextAppears(String selector, String text) {
    Polling.waitUntil(REFRESH_TIMEOUT, () -> readText(selector).contains(text));
    assertThat(readText(selector)).contains(text);
  }

  private String readText(String selector) {
    return (String)
        browser.executeScript("return document.querySelector(arguments[0]).textContent", selector);
  }
}
