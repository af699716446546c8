package io.yardmaster.benchmark.production.query;

import it.unimi.dsi.fastutil.HashCommon;
import java.math.BigDecimal;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Types;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Hashes all values of a row, with the same result for its loaded text and for a result set. */
final class RowHashes {
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss", Locale.ROOT);

  private RowHashes() {}

  static long hashValues(List<@Nullable String> values) {
    long hash = 0;
    for (String value : values) {
      hash = HashCommon.murmurHash3(hash + (value == null ? 1L << 32 : value.hashCode()));
    }
    return hash;
  }

  static long hashResultRow(ResultSet result) throws SQLException {
    ResultSetMetaData columns = result.getMetaData();
    List<@Nullable String> values = new ArrayList<>();
    for (int column = 1; column <= columns.getColumnCount(); column++) {
      values.add(
          result.getObject(column) == null
              ? null
              : formatValue(result, column, columns.getColumnType(column)));
    }
    return hashValues(values);
  }

  private static String formatValue(ResultSet result, int column, int type) throws SQLException {
    return switch (type) {
      case Types.BIT, Types.BOOLEAN, Types.TINYINT -> Boolean.toString(result.getBoolean(column));
      // Loads have six decimals, so a double that needs more is not the loaded value.
      case Types.DOUBLE -> {
        BigDecimal value = BigDecimal.valueOf(result.getDouble(column)).stripTrailingZeros();
        yield value.setScale(Math.max(6, value.scale())).toPlainString();
      }
      case Types.TIMESTAMP -> TIME_FORMAT.format(result.getObject(column, LocalDateTime.class));
      default -> result.getString(column);
    };
  }
}
