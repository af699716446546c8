package io.yardmaster.acceptance.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes that stay open during a rewrite and during another change of the table. */
class RewritePrecommitTest {
  private static final String ROW = "1,2027-01-02 10:00:00\n";

  private final LoadDatabase database = new LoadDatabase();
  private final RewrittenTable table = new RewrittenTable(database);

  @BeforeEach
  void createTable() {
    database.executeSql(
        "CREATE TABLE $db.t (id INT, scanned DATETIME) DUPLICATE KEY (id) DISTRIBUTED BY HASH (id) BUCKETS 2");
  }

  /** The larger count exceeds max_journaled_load_bytes. */
  @ParameterizedTest
  @ValueSource(ints = {1, 20_000})
  void precommitThatLacksTheNewDistributionColumnCommits(int rowCount) {
    precommitRows(ROW.repeat(rowCount));
    database.executeSql("ALTER TABLE $db.t ADD COLUMN hub INT DEFAULT '7'");
    table.rewrite("DISTRIBUTED BY HASH (hub) BUCKETS 5");

    database.commitLabel("open");

    assertThat(database.executeSql("SELECT count(*) FROM $db.t WHERE hub = 7"))
        .containsExactly("[" + rowCount + "]");
  }

  @Test
  void oneStatementAddsAColumnAndDistributesByIt() {
    database.loadRows("t", ROW);

    table.rewrite("ADD COLUMN hub INT DEFAULT '7', DISTRIBUTED BY HASH (hub) BUCKETS 5");

    assertThat(database.executeSql("SELECT id FROM $db.t WHERE hub = 7")).containsExactly("[1]");
  }

  @Test
  void precommitThatLacksANotNullColumnFailsTheJob() {
    precommitRows(ROW);
    database.executeSql("ALTER TABLE $db.t ADD COLUMN hub INT");

    database.executeSql("ALTER TABLE $db.t MODIFY COLUMN hub INT NOT NULL");

    assertThat(table.waitForEnd()).contains("CANCELLED", "id=1", "column hub is NOT NULL");
    database.commitLabel("open");
    assertThat(database.executeSql("SELECT id, hub FROM $db.t")).containsExactly("[1, NULL]");
  }

  @Test
  void openLoadStoresNoNullInANotNullColumn() throws IOException {
    JsonNode reply =
        database.sendLoadAroundActions(
            "t",
            List.of(ROW, ROW),
            List.of(
                () -> {
                  database.executeSql("ALTER TABLE $db.t ADD COLUMN hub INT");
                  table.rewrite("MODIFY COLUMN hub INT NOT NULL");
                }),
            "column_separator:,");

    assertThat(reply.path("Message").asText()).contains("column hub is NOT NULL");
    assertThat(database.executeSql("SELECT id FROM $db.t")).isEmpty();
  }

  @Test
  void wideningWaitsForAPrecommitFromBeforeTheRewrite() {
    precommitRows(ROW);
    table.rewrite("MODIFY COLUMN scanned DATE");
    String widening = "ALTER TABLE $db.t MODIFY COLUMN scanned VARCHAR(10)";

    assertThatThrownBy(() -> database.executeSql(widening)).hasMessageContaining("label=open");

    database.commitLabel("open");
    database.executeSql(widening);
    assertThat(database.executeSql("SELECT scanned FROM $db.t")).containsExactly("[2027-01-02]");
  }

  @Test
  void precommitBetweenARewriteAndAWideningKeepsItsValue() {
    table.rewrite("MODIFY COLUMN scanned DATE NOT NULL");
    precommitRows("1,2027-01-02");
    database.executeSql("ALTER TABLE $db.t MODIFY COLUMN scanned DATETIME NOT NULL");
    table.rewrite("DISTRIBUTED BY HASH (id) BUCKETS 5");

    database.commitLabel("open");

    assertThat(database.executeSql("SELECT id FROM $db.t WHERE scanned = '2027-01-02'"))
        .containsExactly("[1]");
  }

  private void precommitRows(String lines) {
    database.loadRows("t", lines, "label:open", "two_phase_commit:true");
  }
}
