package io.yardmaster.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.expression.Expr.Constant;
import io.yardmaster.engine.type.Types;
import io.yardmaster.sql.SqlText;
import io.yardmaster.sql.tree.SqlExpression;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/** Checks the lines {@code input => expected} of the example files. */
class ExampleFileTest {
  private static final PlannerFixture FIXTURE = new PlannerFixture();

  @ParameterizedTest
  @CsvFileSource(resources = "expressions.txt", delimiterString = " => ", quoteCharacter = '\0')
  void evaluatesConstantExpression(String sql, String expected) {
    SqlExpression expression = FIXTURE.parser.parseExpression(SqlText.tokenize(sql));

    Constant result = FIXTURE.planner.evaluateConstant(expression, List.of(), FIXTURE.session);

    assertThat(Types.format(result.type()) + " " + result.value()).as(sql).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvFileSource(resources = "plans.txt", delimiterString = " => ", quoteCharacter = '\0')
  void optimizesQuery(String sql, String expected) {
    assertThat(FIXTURE.describePlan(sql)).as(sql).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvFileSource(resources = "errors.txt", delimiterString = " => ", quoteCharacter = '\0')
  void refusesInvalidQuery(String sql, String expected) {
    assertThatThrownBy(() -> FIXTURE.planQuery(sql), "%s", sql)
        .isInstanceOfSatisfying(
            YardmasterException.class,
            error ->
                assertThat(error.getCode() + " " + error.getMessage())
                    .as(sql)
                    .startsWith(expected));
  }
}
