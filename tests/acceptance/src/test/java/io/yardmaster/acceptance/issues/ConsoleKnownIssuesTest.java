package io.yardmaster.acceptance.issues;

import static io.yardmaster.acceptance.issues.IssueDatabase.ONE_BUCKET;
import static io.yardmaster.acceptance.issues.IssueDatabase.TIMEOUT;
import static io.yardmaster.acceptance.issues.KnownIssueError.assertCorrectBehavior;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.TestCluster;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.openqa.selenium.By;
import org.openqa.selenium.chrome.ChromeDriver;

/** Open bugs of the console. */
@Tag("long")
class ConsoleKnownIssuesTest {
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
  @ExpectedToFail(
      value = "CONSOLE-1: selected text freezes its table without a notice",
      withExceptions = KnownIssueError.class)
  void refreshesTableWithSelectedText() {
    browser.executeScript("getSelection().selectAllChildren(document.querySelector('#tables td'))");
    database.executeSql("CREATE TABLE parcels LIKE scans");

    assertTextAppears("#tables", "parcels");
  }

  @Test
  @ExpectedToFail(
      value = "CONSOLE-2: the rate of visible loads omits two-phase loads",
      withExceptions = KnownIssueError.class)
  void countsCommittedTwoPhaseLoads() {
    boolean isCounted =
        Polling.waitUntil(
            REFRESH_TIMEOUT,
            () -> {
              database.commitLoad(database.loadRows("scans", "1", "two_phase_commit:true"));
              return readText("#loads .rate").matches(".*[1-9].*");
            });

    assertCorrectBehavior(
        () -> assertThat(isCounted).as("rate=%s", readText("#loads .rate")).isTrue());
  }

  @Test
  @ExpectedToFail(
      value = "CONSOLE-3: a label that was looked up keeps its outdated state",
      withExceptions = KnownIssueError.class)
  void refreshesStateOfLabel() {
    long transactionId = database.loadRows("scans", "1", "two_phase_commit:true", "label:batch");
    browser.findElement(By.name("database")).sendKeys(database.name());
    browser.findElement(By.name("label")).sendKeys("batch\n");
    waitForText("#label-history", "batch: PRECOMMITTED");
    database.commitLoad(transactionId);

    assertTextAppears("#label-history", "batch: VISIBLE");
  }

  @Test
  @ExpectedToFail(
      value = "RD4: the console keeps the administrator's password in sessionStorage",
      withExceptions = KnownIssueError.class)
  void storesNoPasswordInBrowser() {
    String storage = (String) browser.executeScript("return JSON.stringify(sessionStorage)");

    assertCorrectBehavior(
        () -> assertThat(storage).doesNotContain(database.client().formatAuthorizationHeader()));
  }

  private void waitForText(String selector, String text) {
    Polling.requireWithin(TIMEOUT, text, () -> readText(selector).contains(text));
  }

  private void assertTextAppears(String selector, String text) {
    Polling.waitUntil(REFRESH_TIMEOUT, () -> readText(selector).contains(text));
    assertCorrectBehavior(() -> assertThat(readText(selector)).contains(text));
  }

  private String readText(String selector) {
    return browser.findElement(By.cssSelector(selector)).getText();
  }
}
