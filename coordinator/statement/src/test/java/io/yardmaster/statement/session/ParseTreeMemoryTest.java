package io.yardmaster.statement.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.yardmaster.admission.Admission;
import io.yardmaster.admission.Budget;
import io.yardmaster.admission.MemoryShare;
import io.yardmaster.admission.RejectedException;
import io.yardmaster.admission.RequestControl;
import io.yardmaster.admission.ResourceGroup;
import io.yardmaster.common.Settings;
import io.yardmaster.common.ThreadEventLoop;
import io.yardmaster.sql.InsertRows;
import io.yardmaster.sql.SqlText;
import io.yardmaster.sql.SqlTextParser;
import io.yardmaster.sql.grammar.SqlParser.StandaloneStatementContext;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParseTreeMemoryTest {
  @AutoClose private final ThreadEventLoop clock = new ThreadEventLoop("timers");
  private final Admission admission =
      new Admission(Settings.DEFAULTS, new SimpleMeterRegistry(), clock, /* heapBytes= */ 4 << 20);
  private final ParseTreeMemory memory =
      new ParseTreeMemory(
          admission, new RequestControl(admission, "analyst", Duration.ofMinutes(1)));

  @Test
  void isRejectedInsteadOfWaitingWithMuchMemory() {
    Budget budget = admission.getMemory(MemoryShare.PARSE_TREES);
    budget.reserve(500 << 10);
    SqlText text = SqlText.tokenize("SELECT %s 1".formatted("1,".repeat(150)));

    assertThatThrownBy(
            () ->
                memory.runReserved(
                    ResourceGroup.PARSE_TREES,
                    text,
                    () -> memory.runReserved(ResourceGroup.PARSE_TREES, text, text::sql)))
        .isInstanceOf(RejectedException.class);
    assertThat(budget.getUsedAmount()).isEqualTo(500 << 10);
  }

  @ParameterizedTest
  @ValueSource(longs = {1 << 10, 300 << 10})
  void reservesFetchedResultUntilItIsReleased(long resultBytes) {
    Budget budget = admission.getMemory(MemoryShare.PARSE_TREES);

    var _ =
        memory.runScoped(() -> memory.fetchReserved(100 << 10, () -> resultBytes, Long::longValue));

    assertThat(budget.getUsedAmount()).isEqualTo(resultBytes);
    memory.releaseResults();
    assertThat(budget.getUsedAmount()).isZero();
  }

  @Test
  void rejectsFetchedResultThatExceedsTheFreeMemory() {
    Budget budget = admission.getMemory(MemoryShare.PARSE_TREES);
    budget.reserve(500 << 10);

    assertThatThrownBy(() -> memory.fetchReserved(100 << 10, () -> 700L << 10, Long::longValue))
        .isInstanceOf(RejectedException.class);

    memory.releaseResults();
    assertThat(budget.getUsedAmount()).isEqualTo(500 << 10);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 1 IN (%s 1)",
        "INSERT INTO t VALUES (1), (%s 1)",
        "INSERT INTO t SELECT %s 1"
      })
  void refusesAStatementWhoseTreeCannotFit(String template) {
    SqlText text = SqlText.tokenize(template.formatted("1,".repeat(512)));

    assertThatThrownBy(() -> memory.runReserved(ResourceGroup.PARSE_TREES, text, text::sql))
        .hasMessageContaining("limit of 1024");
  }

  @Test
  void admitsManyRowsBecauseTheirTreesAreDropped() {
    SqlText text =
        SqlText.tokenize("INSERT INTO t VALUES " + "(1 + 1, DEFAULT),".repeat(2_000) + "(-1, 'a')");

    StandaloneStatementContext statement =
        memory.runReserved(
            ResourceGroup.PARSE_TREES,
            text,
            () -> InsertRows.parseStatement(new SqlTextParser(), text));

    assertThat(statement.writeStatement().insertStatement().insertRow())
        .hasSize(2_001)
        .allMatch(row -> row.getChildCount() == 0 && row.values.size() == 2);
  }
}
