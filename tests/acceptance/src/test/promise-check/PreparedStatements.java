import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.LocalDateTime;
import java.util.Arrays;

/**
 * Writes and reads rows in the binary protocol, and prints whether each one came back unchanged.
 */
final class PreparedStatements {
  private static final Object[][] ROWS = {
    {
      Long.MIN_VALUE,
      "'\\\0é😀?",
      new BigDecimal("-99999999999999999999.001"),
      LocalDateTime.parse("9999-12-31T23:59:59.999999"),
      Double.MIN_VALUE
    },
    {Long.MAX_VALUE, "", new BigDecimal("0.000"), LocalDateTime.parse("1970-01-01T00:00"), 0.1},
    {0L, null, null, null, null}
  };

  public static void main(String[] arguments) throws SQLException {
    try (Connection connection = DriverManager.getConnection(arguments[0])) {
      connection
          .createStatement()
          .execute(
              "CREATE TABLE prepared (k BIGINT, s STRING, n DECIMAL(23,3), t DATETIME(6), f DOUBLE)"
                  + " UNIQUE KEY(k)");
      PreparedStatement insert =
          connection.prepareStatement("INSERT INTO prepared VALUES (?, ?, ?, ?, ?)");
      PreparedStatement select =
          connection.prepareStatement(
              "SELECT * FROM prepared WHERE k = ? AND s <=> ? AND n <=> ? AND t <=> ? AND f <=> ?");
      System.out.println(select.getClass().getSimpleName());
      for (Object[] row : ROWS) {
        for (int index = 0; index < row.length; index++) {
          insert.setObject(index + 1, row[index]);
          select.setObject(index + 1, row[index]);
        }
        boolean wasAbsent = !select.executeQuery().next();
        insert.executeUpdate();
        ResultSet result = select.executeQuery();
        result.next();
        Object[] actual = new Object[row.length];
        for (int index = 0; index < row.length; index++) {
          actual[index] = result.getObject(index + 1);
        }
        System.out.println(wasAbsent && Arrays.equals(actual, row));
      }
    }
  }
}
