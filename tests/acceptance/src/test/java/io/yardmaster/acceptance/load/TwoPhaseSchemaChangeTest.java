package io.yardmaster.acceptance.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TwoPhaseSchemaChangeTest {
  private final LoadDatabase database = new LoadDatabase();

  /**
   * A small load is pre-committed in the journal, and a larger one in a redo log, and the largest
   * is staged.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 20_000, LoadDatabase.STREAMED_ROW_COUNT})
  void commitsRowsWithColumnsOfTheirPrecommit(int repeatCount) {
    database.executeSql(
        "CREATE TABLE $db.t (k INT, kept INT, replaced INT) UNIQUE KEY(k) DISTRIBUTED BY HASH(k) BUCKETS 2");
    database.loadRows("t", "2,20,200\n3,30,300");
    database.loadRows("t", "1,11,111\n".repeat(repeatCount), "two_phase_commit:true", "label:full");
    database.loadRows(
        "t",
        "2,22,0\n3,33,1\n".repeat(repeatCount),
        "two_phase_commit:true",
        "label:partial",
        "partial_columns:true",
        "columns:k,kept,__DORIS_DELETE_SIGN__");

    database.executeSql("ALTER TABLE $db.t DROP COLUMN replaced");
    database.executeSql("ALTER TABLE $db.t ADD COLUMN replaced VARCHAR(9) DEFAULT 'default'");
    database.executeSql("UPDATE $db.t SET replaced = 'updated' WHERE k = 2");
    database.executeSql("ALTER TABLE $db.t RENAME renamed");
    database.commitLabel("full");
    database.commitLabel("partial");

    assertThat(database.executeSql("SELECT * FROM $db.renamed ORDER BY k"))
        .containsExactly("[1, 11, default]", "[2, 22, updated]");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 20_000, LoadDatabase.STREAMED_ROW_COUNT})
  void abortsWholePrecommitWhenPartitionIsDroppedWithForce(int repeatCount) {
    database.executeSql(
        "CREATE TABLE $db.t (k INT) UNIQUE KEY(k) PARTITION BY LIST(k) (PARTITION p1 VALUES IN (1), PARTITION p2 VALUES IN (2)) DISTRIBUTED BY HASH(k) BUCKETS 1");
    database.loadRows("t", "1\n2\n".repeat(repeatCount), "two_phase_commit:true", "label:both");

    database.executeSql("ALTER TABLE $db.t DROP PARTITION p1 FORCE");
    assertThatThrownBy(() -> database.commitLabel("both"))
        .hasMessageContainingAll("ABORTED", "with FORCE");
    assertThat(database.executeSql("SELECT k FROM $db.t")).isEmpty();
    database.loadRows("t", "2", "label:both");

    assertThat(database.executeSql("SELECT k FROM $db.t")).containsExactly("[2]");
  }
}
