package io.yardmaster.resultcache.view;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.PlanNode;
import java.util.List;
import org.junit.jupiter.api.Test;

class AggregateLookupTest {
  /** Partial updates of release 0.1.0 have stored NULL in such columns. */
  @Test
  void viewCountsValuesOfNotNullColumnSeparatelyFromRows() {
    Column column = Column.newBuilder().setType(Types.BIGINT).setNullable(false).build();
    Measure count =
        new Measure(
            PlanNode.Aggregate.Function.COUNT, List.of(new Expr.ColumnReference(0, Types.BIGINT)));

    AggregateLookup lookup =
        new AggregateLookup(
            new RowSource(List.of(column)),
            List.of(new FilterSplit(List.of(), List.of())),
            List.of(),
            List.of(count),
            /* isAppendOnly= */ false,
            RangeOrder.LAST);

    assertThat(lookup.getViews().getFirst().getLayout().measures())
        .containsExactly(Measure.ROW_COUNT, count);
  }
}
