package io.yardmaster.adoption;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Transactions over several tables, through an export and a recovery. */
class TransactionRecoveryTest {
  private static final List<String> TABLES = List.of("orders", "items");

  @Test
  void keepsAllTablesAndAnswersExportedLabelForEach() throws IOException, SQLException {
    try (CutOverFixture fixture =
        new CutOverFixture(TestCluster.builder().setCoordinatorCount(1).setNodeCount(3))) {
      fixture.adoptTier();
      fixture.getClient().executeSql("ALTER SYSTEM FINALIZE CUTOVER");
      for (String table : TABLES) {
        fixture
            .getClient()
            .executeSql(
                "CREATE TABLE freight.%s (id INT) DISTRIBUTED BY HASH (id) BUCKETS 2"
                    .formatted(table));
      }
      commitOrder(fixture, 1, TABLES);
      Path manifestFile = fixture.resolveFile("backup.jsonl");
      fixture.runCommand("export --output " + manifestFile).requireSuccess();
      commitOrder(fixture, 2, TABLES);

      fixture.testCluster.replaceCoordinators();
      fixture.runCommand("adopt fence --manifest " + manifestFile).requireSuccess();
      fixture.runCommand("adopt run --recover --manifest " + manifestFile).requireSuccess();

      commitOrder(fixture, 3, TABLES);
      for (String table : TABLES) {
        assertThatThrownBy(() -> commitOrder(fixture, 1, List.of(table)))
            .hasMessageContaining("[order_1] has already been used");
        assertThat(fixture.getClient().executeSql("SELECT sum(id) AS total FROM freight." + table))
            .containsExactly(Map.of("total", "6"));
      }
    }
  }

  private static void commitOrder(CutOverFixture fixture, int id, List<String> tables)
      throws SQLException {
    try (Connection connection = fixture.getClient().openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("BEGIN WITH LABEL order_" + id);
      for (String table : tables) {
        statement.execute("INSERT INTO freight.%s VALUES (%d)".formatted(table, id));
      }
      statement.execute("COMMIT");
    }
  }
}
