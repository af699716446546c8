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
  DATE("DATE");

  private static final List<String> STRINGS = List.of("", "a", "A", "ab", "b ", "b", "é", "货运");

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
      case DATE -> "DATE '" + LocalDate.of(2024, 2, 26).plusDays(random.nextInt(7)) + "'";
    };
  }
}
