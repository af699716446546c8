package io.yardmaster.acceptance.reference;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import java.util.random.RandomGenerator;

/** The types of generated columns and expressions. Their domains are small, so that joins match. */
enum ValueType {
  INTEGER("BIGINT"),
  DECIMAL("DECIMAL(9,2)"),
  STRING("VARCHAR(16)"),
  DATE("DATE"),
  BOOLEAN("BOOLEAN"),
  /** Values are multiples of 0.25, so that their sums and products are exact. */
  DOUBLE("DOUBLE"),
  DATETIME("DATETIME(6)");

  private static final List<String> STRINGS = List.of("", "a", "A", "ab", "b ", "b", "é", "货运");

  private static final List<String> TIMES =
      List.of("00:00:00", "12:00:00", "12:00:00.5", "23:59:59.999999");

  private final String sqlName;

  ValueType(String sqlName) {
    this.sqlName = sqlName;
  }

  String getSqlName() {
    return sqlName;
  }

  String generateLiteral(RandomGenerator random) {
    return switch (this) {
      case INTEGER -> "(" + random.nextInt(-2, 7) + ")";
      case DECIMAL -> "(" + BigDecimal.valueOf(25L * random.nextInt(-4, 16), 2) + ")";
      case STRING -> "'" + STRINGS.get(random.nextInt(STRINGS.size())) + "'";
      case DATE -> "DATE '%s'".formatted(LocalDate.of(2024, 2, 26).plusDays(random.nextInt(7)));
      case BOOLEAN -> random.nextBoolean() ? "TRUE" : "FALSE";
      case DOUBLE -> "(" + 0.25 * random.nextInt(-6, 12) + "e0)";
      case DATETIME ->
          "TIMESTAMP '%s %s'"
              .formatted(
                  LocalDate.of(2024, 2, 28).plusDays(random.nextInt(3)),
                  TIMES.get(random.nextInt(TIMES.size())));
    };
  }
}
