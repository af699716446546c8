package io.yardmaster.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class GroupingSetInputTest {
  @Test
  @Tag("long")
  void computesGrandTotalFromRowsOfItsGroups() throws Exception {
    try (Connection connection = TestDatabase.create().openConnection(0)) {
      var _ =
          TestDatabase.executeSql(
              connection, "CREATE TABLE parcels (k BIGINT) DISTRIBUTED BY HASH(k) BUCKETS 12");
      var _ =
          TestDatabase.executeSql(
              connection, "INSERT INTO parcels SELECT number FROM numbers('number' = '400000')");
      String difference =
          """
          SELECT sum(if(is_total = 1, -total, total))
          FROM (SELECT grouping(hub) is_total, sum(k) total
                FROM (SELECT k, k % 7 AS hub FROM parcels
                      QUALIFY row_number() OVER (PARTITION BY k DIV 20 ORDER BY k % 3) = 1) latest
                GROUP BY ROLLUP(hub)) report
          """;

      // The order in which the nodes reply decides the ties.
      for (int attempt = 0; attempt < 30; attempt++) {
        assertThat(TestDatabase.executeSql(connection, difference)).containsExactly("0");
      }
    }
  }
}
