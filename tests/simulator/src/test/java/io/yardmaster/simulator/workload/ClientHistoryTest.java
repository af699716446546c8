package io.yardmaster.simulator.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.yardmaster.simulator.runtime.Rule;
import io.yardmaster.simulator.runtime.Scheduler;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The history check must be able to fail. */
class ClientHistoryTest {
  private static final Set<Long> PARTITION_IDS = Set.of(1L, 2L);

  private final Scheduler scheduler = new Scheduler(1, null);
  private final ClientHistory history = new ClientHistory(scheduler);
  private final ClientHistory.LabeledLoad load = history.addLoad(false);
  private final ClientHistory.Attempt attempt = history.addAttempt(load);
  private final long firstRow = history.addRow(attempt, 1);
  private final long secondRow = history.addRow(attempt, 2);

  @Test
  void acceptsQueryThatStartedBeforeAcknowledgment() {
    long startTime = history.startQuery();
    history.recordVisibility(load);
    history.checkQuery(startTime, PARTITION_IDS, new long[0]);

    assertThat(catchThrowable(() -> scheduler.runFor(Duration.ZERO))).isNull();
  }

  @Test
  void findsLostLoad() {
    history.recordVisibility(load);
    assertQueryViolates(Rule.PROMISE_1);
  }

  @Test
  void findsLoadThatAnEarlierQuerySaw() {
    history.checkQuery(history.startQuery(), PARTITION_IDS, new long[] {firstRow, secondRow});
    assertQueryViolates(Rule.PROMISE_1);
  }

  @Test
  void findsDuplicatedRow() {
    assertQueryViolates(Rule.PROMISE_2, firstRow, secondRow, firstRow);
  }

  @Test
  void findsSecondAttemptOfLabel() {
    assertQueryViolates(
        Rule.PROMISE_2, firstRow, secondRow, history.addRow(history.addAttempt(load), 1));
  }

  @Test
  void findsPartialLoad() {
    assertQueryViolates(Rule.PROMISE_3, firstRow);
  }

  @Test
  void findsRowsOfRefusedAttempt() {
    history.recordRefusal(attempt);
    assertQueryViolates(Rule.S5, firstRow, secondRow);
  }

  private void assertQueryViolates(Rule rule, long... values) {
    history.checkQuery(history.startQuery(), PARTITION_IDS, values);
    assertThatThrownBy(() -> scheduler.runFor(Duration.ZERO))
        .hasMessageStartingWith("[" + rule + "]");
  }
}
