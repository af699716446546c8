package io.yardmaster.acceptance.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.cli.cluster.Polling;
import java.time.Duration;

/** Starts the rewrites of table {@code t}, and decides when they switch. */
record RewrittenTable(LoadDatabase database) {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** The job copies and applies its logs, but a temporary partition keeps it from switching. */
  void startWithoutSwitch(String change) {
    database.executeSql("ALTER TABLE $db.t ADD TEMPORARY PARTITION obstacle VALUES IN (99)");
    database.executeSql("ALTER TABLE $db.t " + change);
    waitForMessage("temporary partitions");
  }

  void allowSwitch() {
    database.executeSql("ALTER TABLE $db.t DROP TEMPORARY PARTITION obstacle");
  }

  void rewrite(String change) {
    database.executeSql("ALTER TABLE $db.t " + change);
    waitUntilFinished();
  }

  void waitUntilFinished() {
    assertThat(waitForEnd()).contains("FINISHED");
  }

  /** Returns the last row of SHOW ALTER TABLE COLUMN. */
  String waitForEnd() {
    Polling.requireWithin(TIMEOUT, "the end of the rewrite", () -> !isRunning());
    return fetchLastJob();
  }

  void waitForMessage(String text) {
    Polling.requireWithin(TIMEOUT, text, () -> fetchLastJob().contains(text) || !isRunning());
    assertThat(fetchLastJob()).contains("RUNNING");
  }

  boolean isRunning() {
    return fetchLastJob().contains("RUNNING");
  }

  private String fetchLastJob() {
    return database
        .executeSql(
            "SHOW ALTER TABLE COLUMN FROM $db WHERE TableName = 't' ORDER BY JobId DESC LIMIT 1")
        .getFirst();
  }
}
