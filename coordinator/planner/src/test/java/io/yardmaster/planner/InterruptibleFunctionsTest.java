package io.yardmaster.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.yardmaster.admission.Admission;
import io.yardmaster.admission.AdmissionSettings;
import io.yardmaster.admission.RequestControl;
import io.yardmaster.admission.ResourceGroup;
import io.yardmaster.common.Settings;
import io.yardmaster.common.ThreadEventLoop;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.ExpressionCompiler;
import io.yardmaster.engine.function.BuiltInFunctions;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.planner.expression.CoordinatorFunctions;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.planner.expression.InterruptibleFunctions;
import io.yardmaster.protocol.DataType;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class InterruptibleFunctionsTest {
  private static final List<DataType> TYPES = List.of(Types.STRING, Types.STRING);

  /** Only the last row needs isolation. */
  private static final Batch ROWS =
      Batch.of(
          3,
          Vector.of(Types.STRING, "a", null, "b".repeat(9_000)),
          Vector.of(Types.STRING, "a", "a", "c".repeat(9_000)));

  @AutoClose private final ThreadEventLoop clock = new ThreadEventLoop("timers");
  private final Admission admission =
      new Admission(
          Settings.DEFAULTS.with(AdmissionSettings.MAX_QUEUE_LENGTH, "0"),
          new SimpleMeterRegistry(),
          clock);

  @ParameterizedTest
  @ValueSource(strings = {"locate", "like", "regexp_like", "json_contains"})
  void isolatesOnlyLongSearchesAndReturnsTheResultsOfTheEngine(String function) {
    assertThat(evaluateFunction(InterruptibleFunctions.COMPILER, function, ROWS))
        .isEqualTo(evaluateFunction(BuiltInFunctions.COMPILER, function, ROWS));

    try (var _ = admission.getQueue(ResourceGroup.ISOLATED_CALLS).requestPermit("other", 1)) {
      assertThat(evaluateFunction(InterruptibleFunctions.COMPILER, function, ROWS.slice(0, 2)))
          .hasSize(2);
      assertThatThrownBy(() -> evaluateFunction(InterruptibleFunctions.COMPILER, function, ROWS))
          .hasMessageContaining("resource=isolated_calls");
    }
  }

  @Test
  void leavesNoQuadraticReplacementRunningAfterTheTimeout() {
    Expr call =
        Expressions.createCall(
            "regexp_replace",
            Expressions.createConstant("a".repeat(50_000)),
            Expressions.createConstant("a(.*b)?"),
            Expressions.createConstant(""));
    RequestControl control = new RequestControl(admission, "analyst", Duration.ofMillis(500));

    assertThatThrownBy(
            () ->
                control.callAsCurrent(() -> InterruptibleFunctions.COMPILER.evaluateConstant(call)))
        .isInstanceOf(YardmasterException.class);

    // This search needs the only permit for isolated calls.
    assertThat(evaluateFunction(InterruptibleFunctions.COMPILER, "locate", ROWS)).hasSize(3);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ' ',
      value = {
        "regexp_replace a(.*b)? true",
        "regexp_replace a.*b|a true",
        "regexp_replace a|(x|a{2,}b) true",
        "regexp_replace a+$|a true",
        "regexp_replace (aa)*b true",
        "regexp_like [ab]{1000}[ab]{1000}c true",
        "regexp_like a.*b|a false",
        "regexp_replace <[^>]*> false",
        "regexp_replace ([a-z]+)-(a|b)?[0-9]+ false",
        "regexp_replace a+|b[0-9]* false",
        "regexp_replace ^x+|x+$ false",
        "regexp_replace ^https?://(www[.])?([^/]+)(/.*)?$ false"
      })
  void keepsOnlySlowPatternsOffTheNodes(String function, String pattern, boolean expected) {
    Expr text = new Expr.ColumnReference(0, Types.STRING);
    Expr call =
        new Expr.Call(
            function, Types.STRING, List.of(text, Expressions.createConstant(pattern), text));

    assertThat(CoordinatorFunctions.needsCoordinator(call)).isEqualTo(expected);
  }

  @Test
  void keepsSearchForTheResultOfASearchOffTheNodes() {
    Expr text = new Expr.ColumnReference(0, Types.STRING);
    Expr pattern = Expressions.createCall("replace", text, text, text);

    assertThat(CoordinatorFunctions.needsCoordinator(pattern)).isFalse();
    assertThat(CoordinatorFunctions.needsCoordinator(Expressions.createCall("like", text, pattern)))
        .isTrue();
  }

  private List<String> evaluateFunction(ExpressionCompiler compiler, String function, Batch rows) {
    Expr call =
        BuiltInFunctions.REGISTRY.createCall(
            function,
            new Expr.ColumnReference(0, Types.STRING),
            new Expr.ColumnReference(1, Types.STRING));
    Vector result =
        new RequestControl(admission, "analyst", Duration.ofMinutes(1))
            .callAsCurrent(() -> compiler.compile(call, TYPES).evaluate(rows));
    return IntStream.range(0, result.size())
        .mapToObj(row -> String.valueOf(result.getObject(row)))
        .toList();
  }
}
