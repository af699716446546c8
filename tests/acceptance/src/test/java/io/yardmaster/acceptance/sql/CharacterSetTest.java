package io.yardmaster.acceptance.sql;

import static io.yardmaster.acceptance.sql.TestDatabase.executeSql;
import static io.yardmaster.acceptance.sql.TestDatabase.readRows;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A latin1 client beside a UTF-8 client. */
class CharacterSetTest {
  private final TestDatabase database = TestDatabase.create();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void convertsValuesAndRefusesAnUnmappableOne(boolean usesBinaryProtocol) throws SQLException {
    try (Connection utf8 = database.openConnection(0);
        Connection latin1 =
            database.openConnection(
                "mysql",
                "characterEncoding=Cp1252&characterSetResults=Cp1252&useServerPrepStmts="
                    + usesBinaryProtocol)) {
      executeSql(utf8, "CREATE TABLE hubs (id INT, name VARCHAR(40))");
      executeSql(utf8, "INSERT INTO hubs VALUES (1, 'Łódź')");
      PreparedStatement insert = latin1.prepareStatement("INSERT INTO hubs VALUES (2, ?)");
      insert.setString(1, "Dún Laoghaire €");

      insert.execute();

      assertThat(executeSql(utf8, "SELECT name FROM hubs WHERE id = 2"))
          .containsExactly("Dún Laoghaire €");
      TestDatabase.assertFailsWith(1366, latin1.prepareStatement("SELECT * FROM hubs")::execute);
      assertThat(
              readRows(latin1.prepareStatement("SELECT * FROM hubs WHERE id = 2").executeQuery()))
          .containsExactly("2|Dún Laoghaire €");
    }
  }
}
