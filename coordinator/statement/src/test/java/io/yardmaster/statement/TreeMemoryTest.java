package io.yardmaster.statement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.yardmaster.sql.InsertRows;
import io.yardmaster.sql.SqlText;
import io.yardmaster.sql.SqlTextParser;
import io.yardmaster.sql.grammar.SqlParser.StandaloneStatementContext;
import io.yardmaster.statement.support.MemoryBudget;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TreeMemoryTest {
  private final TreeMemory memory = new TreeMemory(new MemoryBudget("parse trees", 1 << 20));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 1 IN (%s 1)",
        "INSERT INTO t VALUES (1), (%s 1)",
        "INSERT INTO t SELECT %s 1"
      })
  void refusesAStatementWhoseTreeCannotFit(String template) {
    SqlText text = SqlText.tokenize(template.formatted("1,".repeat(512)));

    assertThatThrownBy(() -> memory.runReserved(text, text::sql))
        .hasMessageContaining("limit of 1024");
  }

  @Test
  void admitsManyRowsBecauseTheirTreesAreDropped() {
    SqlText text =
        SqlText.tokenize("INSERT INTO t VALUES " + "(1 + 1, DEFAULT),".repeat(2_000) + "(-1, 'a')");

    StandaloneStatementContext statement =
        memory.runReserved(text, () -> InsertRows.parseStatement(new SqlTextParser(), text));

    assertThat(statement.writeStatement().insertStatement().insertRow())
        .hasSize(2_001)
        .allMatch(row -> row.getChildCount() == 0 && row.values.size() == 2);
  }
}
