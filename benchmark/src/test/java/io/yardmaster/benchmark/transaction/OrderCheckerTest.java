package io.yardmaster.benchmark.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.testing.history.Violation;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OrderCheckerTest {
  private final OrderChecker checker = new OrderChecker(1);

  /** The first order is visible, and the second has been sent. */
  OrderCheckerTest() {
    checker.recordVisibleOrder(0, checker.beginOrder(0));
    var _ = checker.beginOrder(0);
  }

  @ParameterizedTest
  @CsvSource({"1, 2, PARTIAL", "1.5, 1.5, PARTIAL", "3, 2, DUPLICATED", "0, 0, STALE"})
  void reportsImpossibleCounts(double first, double second, Violation.Kind expectedKind) {
    checker.checkAnswer("", checker.getVisibleCounts(), Map.of(0, List.of(first, second)));

    assertThat(checker.getResult().violations())
        .extracting(Violation::kind)
        .containsExactly(expectedKind);
  }

  @Test
  void onlyLaterQueryMustSeeWhatAnotherHasSeen() {
    long[] concurrentCounts = checker.getVisibleCounts();
    checker.checkAnswer("first", concurrentCounts, Map.of(0, List.of(2.0)));
    checker.checkAnswer("concurrent", concurrentCounts, Map.of(0, List.of(1.0)));
    checker.checkAnswer("later", checker.getVisibleCounts(), Map.of(0, List.of(1.0)));

    assertThat(checker.getResult().verifiedCount()).isEqualTo(2);
    assertThat(checker.getResult().violations())
        .extracting(Violation::description)
        .singleElement()
        .asString()
        .endsWith("later");
  }
}
