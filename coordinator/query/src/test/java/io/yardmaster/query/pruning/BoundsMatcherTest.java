package io.yardmaster.query.pruning;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.type.Values;
import io.yardmaster.metadata.proto.PartitionDefinition;
import io.yardmaster.query.testing.Plans;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BoundsMatcherTest {
  private static final Expr EVENT_TIME = new Expr.ColumnReference(0, Types.DATETIME);

  @ParameterizedTest
  @CsvSource({
    "2026-03-04, 2026-03-05, NONE",
    "2026-03-05, 2026-03-06, ALL",
    "2026-03-01, 2026-04-01, UNKNOWN",
    "2026-03-06, 2026-03-07, NONE"
  })
  void matchesTheDateOfADateTimeColumn(LocalDate start, LocalDate end, Match expected) {
    Expr day = new Expr.Constant(Types.DATE, LocalDate.of(2026, 3, 5));

    assertThat(
            matchRange(
                Plans.createCall("equal", Plans.createCall("date", EVENT_TIME), day), start, end))
        .isEqualTo(expected);
    assertThat(matchRange(Plans.createCall("in", EVENT_TIME.castTo(Types.DATE), day), start, end))
        .isEqualTo(expected);
  }

  @Test
  void doesNotPruneByAFunctionThatWrapsAround() {
    Expr isJune =
        Plans.createCall(
            "equal", Plans.createCall("month", EVENT_TIME), new Expr.Constant(Types.INT, 6L));

    assertThat(matchRange(isJune, LocalDate.of(2025, 1, 1), LocalDate.of(2026, 1, 2)))
        .isEqualTo(Match.UNKNOWN);
  }

  @Test
  void doesNotPruneWhereTheFunctionFailsAtABound() {
    Expr week = Plans.createCall("date_trunc", EVENT_TIME, new Expr.Constant(Types.STRING, "week"));

    assertThat(
            matchRange(
                Plans.createCall("is_null", week), LocalDate.of(0, 1, 1), LocalDate.of(2026, 1, 1)))
        .isEqualTo(Match.UNKNOWN);
  }

  private static Match matchRange(Expr predicate, LocalDate start, LocalDate end) {
    PartitionDefinition.Builder range = PartitionDefinition.newBuilder();
    range.getLowerBoundBuilder().addValues(Values.toLiteral(start.atStartOfDay(), Types.DATETIME));
    range.getUpperBoundBuilder().addValues(Values.toLiteral(end.atStartOfDay(), Types.DATETIME));
    return BoundsMatcher.compile(predicate, List.of(0))
        .matchAlternatives(ColumnBounds.fromDefinition(range.build(), List.of(Types.DATETIME)));
  }
}
