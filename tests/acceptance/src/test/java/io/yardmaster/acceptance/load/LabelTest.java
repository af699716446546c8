package io.yardmaster.acceptance.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a used label means after DDL, and how it is released (S7). */
class LabelTest {
  private static final String LIST_LABELS = "SHOW TRANSACTION FROM $db WHERE label LIKE 'day%'";

  private final LoadDatabase database = new LoadDatabase();

  @BeforeEach
  void loadFirstDay() {
    createTable("t");
    database.loadRows("t", "1", "label:day-1");
  }

  @Test
  void labelOfAnotherTableFailsLoad() {
    createTable("u");

    database.assertLoadFails("was used for table 't'", "u", "1", "label:day-1");
    assertThatThrownBy(() -> database.executeSql("INSERT INTO $db.u WITH LABEL `day-1` VALUES (1)"))
        .hasMessageContaining("was used for table 't'");
  }

  @Test
  void precommittedLabelOfAnotherTableGetsNoAdviceToCleanIt() {
    createTable("u");
    database.loadRows("t", "2", "label:day-2", "two_phase_commit:true");

    database.assertLoadFails("That load is unfinished", "u", "2", "label:day-2");
    database.commitLabel("day-2");
  }

  @Test
  void labelOfPurgedTableFailsLoadUntilItIsCleaned() {
    createTable("u");
    database.loadRows("u", "1", "label:kept");
    database.executeSql("DROP TABLE $db.t FORCE");
    createTable("t");

    database.assertLoadFails("was used for a dropped table", "t", "2", "label:day-1");
    assertThat(database.executeSql(LIST_LABELS)).isEmpty();
    database.executeSql("CLEAN LABEL FROM $db");
    database.loadRows("t", "2", "label:day-1");

    assertThat(retryFinishedLabel("t", "day-1")).endsWith("status [VISIBLE].");
    assertThat(retryFinishedLabel("u", "kept")).endsWith("status [VISIBLE].");
    assertThat(database.executeSql("SELECT * FROM $db.t")).containsExactly("[2]");
  }

  @Test
  void replyAfterTruncateHasStatementThatReleasesLabel() {
    database.loadRows("t", "", "label:day-without-rows");
    database.executeSql("TRUNCATE TABLE $db.t");

    String message = retryFinishedLabel("t", "day-1");

    assertThat(message).contains("Its rows were removed");
    assertThat(database.executeSql(LIST_LABELS)).isEmpty();
    assertThatThrownBy(() -> database.executeSql("CLEAN LABEL `day-1` FROM $db"))
        .hasMessageContaining("FORCE");
    database.executeSql(message.substring(message.indexOf("CLEAN LABEL")));
    database.loadRows("t", "1", "label:day-1");
    assertThat(database.executeSql("SELECT * FROM $db.t")).containsExactly("[1]");
  }

  @Test
  void replacementTableKeepsLabels() {
    for (String swap : List.of("true", "false")) {
      String staging = "staging_" + swap;
      createTable(staging);
      database.executeSql("TRUNCATE TABLE $db." + staging);
      database.executeSql(
          "ALTER TABLE $db.t REPLACE WITH TABLE %s PROPERTIES ('swap'='%s')"
              .formatted(staging, swap));

      assertThat(retryFinishedLabel("t", "day-1")).endsWith("status [VISIBLE].");
      assertThat(database.executeSql(LIST_LABELS)).hasSize(1);
    }
    database.loadRows("t", "2", "label:day-2");
    database.assertLoadFails("was used for table 't'", "staging_true", "2", "label:day-2");
  }

  @Test
  void messageHasPrefixThatSeaTunnelRequires() {
    assertThat(retryFinishedLabel("t", "day-1"))
        .startsWith(
            "errCode = 2, detailMessage = Label [day-1] has already been used, relate to txn [");
  }

  private void createTable(String name) {
    database.executeSql(
        "CREATE TABLE $db.%s (id INT) DISTRIBUTED BY HASH(id) BUCKETS 1".formatted(name));
  }

  /** Returns the reply's message. */
  private String retryFinishedLabel(String table, String label) {
    JsonNode reply = database.sendLoad(table, "9", "label:" + label);
    assertThat(reply.path("ExistingJobStatus").asText()).as("%s", reply).isEqualTo("FINISHED");
    return reply.get("Message").asText();
  }
}
