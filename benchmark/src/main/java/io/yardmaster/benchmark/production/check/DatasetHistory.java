package io.yardmaster.benchmark.production.check;

import io.yardmaster.benchmark.driver.LoadOutcome;
import io.yardmaster.benchmark.production.data.Dataset;
import io.yardmaster.benchmark.production.data.PlannedLoad;
import io.yardmaster.benchmark.production.query.QueryTemplate;
import io.yardmaster.testing.history.CheckResult;
import io.yardmaster.testing.history.Violation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;

/** The outcomes of one dataset's loads, and the answers to its queries. Thread-safe. */
public final class DatasetHistory {
  private final Dataset dataset;
  private final Map<Integer, LoadOutcome> outcomesByRevision = new ConcurrentHashMap<>();
  private final Queue<RecordedAnswer> answers = new ConcurrentLinkedQueue<>();

  /** By label, the earliest end of a query that saw the load before its acknowledgment. */
  private final Map<String, Long> firstSeenNanos = new ConcurrentHashMap<>();

  /** By label, the latest start of a query that did not see the load. */
  private final Map<String, Long> lastMissedNanos = new ConcurrentHashMap<>();

  public DatasetHistory(Dataset dataset) {
    this.dataset = dataset;
  }

  public Dataset getDataset() {
    return dataset;
  }

  /** Replaces any earlier outcome of {@code load}, and unlocks its keys if it is visible. */
  public void recordOutcome(PlannedLoad load, LoadOutcome outcome) {
    outcomesByRevision.put(load.revision(), outcome);
    if (outcome.succeeded()) {
      dataset.getKeys().releaseKeys(load);
    }
  }

  public LoadOutcome getOutcome(PlannedLoad load) {
    return outcomesByRevision.getOrDefault(load.revision(), LoadOutcome.NOT_SENT);
  }

  public void recordAnswer(RecordedAnswer answer) {
    answers.add(answer);
  }

  /**
   * Checks all recorded answers, on all cores. No load or query may be open. Undecided answers are
   * tried again with what the verified ones have shown about the order of the loads.
   */
  public static CheckResult checkAnswers(Collection<DatasetHistory> histories) {
    CheckResult result = CheckResult.EMPTY;
    CheckResult pass;
    do {
      pass = checkUndecidedAnswers(histories);
      result = result.plus(new CheckResult(pass.verifiedCount(), 0, pass.violations()));
      histories.forEach(DatasetHistory::narrowOutcomes);
    } while (pass.undecidedCount() > 0 && pass.verifiedCount() > 0);
    List<Violation> loadViolations =
        histories.stream().flatMap(history -> history.findLoadViolations().stream()).toList();
    return result.plus(new CheckResult(0, pass.undecidedCount(), loadViolations));
  }

  /** Returns the answers that the last check has left undecided. */
  public List<RecordedAnswer> listUndecidedAnswers() {
    return List.copyOf(answers);
  }

  private static CheckResult checkUndecidedAnswers(Collection<DatasetHistory> histories) {
    List<CompletableFuture<CheckResult>> checks = new ArrayList<>();
    for (DatasetHistory history : histories) {
      Map<QueryTemplate, List<RecordedAnswer>> answersByTemplate =
          history.answers.stream()
              .collect(Collectors.groupingBy(answer -> answer.query().template()));
      history.answers.clear();
      answersByTemplate.forEach(
          (template, answers) ->
              checks.add(
                  CompletableFuture.supplyAsync(
                      () -> new TemplateChecker(history, template, answers).checkAnswers())));
    }
    return checks.stream()
        .map(CompletableFuture::join)
        .reduce(CheckResult.EMPTY, CheckResult::plus);
  }

  /**
   * A load became visible after the start of each query that missed it, and before the end of each
   * that saw it.
   */
  private void narrowOutcomes() {
    for (PlannedLoad load : dataset.getKeys().listLoads()) {
      outcomesByRevision.computeIfPresent(
          load.revision(),
          (_, outcome) ->
              new LoadOutcome(
                  Math.max(
                      outcome.sentNanos(),
                      lastMissedNanos.getOrDefault(load.getLabel(), Long.MIN_VALUE)),
                  Math.min(
                      outcome.visibleNanos(),
                      firstSeenNanos.getOrDefault(load.getLabel(), Long.MAX_VALUE)),
                  outcome.transactionIds(),
                  outcome.microsByPhase()));
    }
  }

  void recordMatch(RecordedAnswer answer, SnapshotMatcher.Match match) {
    match
        .included()
        .forEach(
            load -> firstSeenNanos.merge(load.load().getLabel(), answer.endNanos(), Math::min));
    match
        .excluded()
        .forEach(
            load -> lastMissedNanos.merge(load.load().getLabel(), answer.startNanos(), Math::max));
  }

  private List<Violation> findLoadViolations() {
    List<Violation> violations = new ArrayList<>();
    for (PlannedLoad load : dataset.getKeys().listLoads()) {
      long seenNanos = firstSeenNanos.getOrDefault(load.getLabel(), Long.MAX_VALUE);
      long missedNanos = lastMissedNanos.getOrDefault(load.getLabel(), Long.MIN_VALUE);
      if (missedNanos > seenNanos) {
        violations.add(
            new Violation(
                Violation.Kind.STALE,
                "A query saw label=%s by %.3f s, and one that started at %.3f s did not"
                    .formatted(load.getLabel(), seenNanos / 1e9, missedNanos / 1e9)));
      }
      Set<Long> transactionIds = getOutcome(load).transactionIds();
      if (transactionIds.size() > 1) {
        violations.add(
            new Violation(
                Violation.Kind.DUPLICATED,
                "label=%s succeeded with transactionIds=%s"
                    .formatted(load.getLabel(), transactionIds)));
      }
    }
    return violations;
  }
}
