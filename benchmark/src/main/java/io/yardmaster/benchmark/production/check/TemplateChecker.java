package io.yardmaster.benchmark.production.check;

import io.yardmaster.benchmark.production.check.Summary.Scope;
import io.yardmaster.benchmark.production.data.DataClock;
import io.yardmaster.benchmark.production.data.Dataset;
import io.yardmaster.benchmark.production.data.FactTable;
import io.yardmaster.benchmark.production.data.PlannedLoad;
import io.yardmaster.benchmark.production.query.QueryTemplate;
import io.yardmaster.benchmark.production.query.QueryTemplate.Source;
import io.yardmaster.benchmark.production.query.ResultForm;
import io.yardmaster.benchmark.production.query.TableQueries;
import io.yardmaster.benchmark.production.query.TrackingQueries;
import io.yardmaster.benchmark.production.query.Window;
import io.yardmaster.testing.history.CheckResult;
import io.yardmaster.testing.history.LoadRecord;
import io.yardmaster.testing.history.Violation;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Checks all answers of one template on one dataset, in one pass over the loads. It summarizes only
 * the filter values, times and groups that a remaining answer depends on. Not thread-safe.
 */
final class TemplateChecker {
  private static final long NO_GROUP = Long.MIN_VALUE;

  /** How many of the latest visible loads are tried as the cause of a violation. */
  private static final int SUSPECT_COUNT = 32;

  /** The tolerated difference between the driver's clock and a coordinator's. */
  private static final int CLOCK_SKEW_SECONDS = 1;

  private final DatasetHistory history;
  private final QueryTemplate template;
  private final FactTable table;
  private final List<RecordedAnswer> answers;
  private final List<PlannedLoad> loads;
  private final ChangeReplay replay;
  private final boolean isAudit;

  /** The ascending starts and ends of all windows. A slice is the time between two of them. */
  private final int[] sliceBounds;

  /** For each filter value, the last relevant group of each remaining answer or any later one. */
  private final Long2ObjectMap<LongArrayList> lastGroupStacks = new Long2ObjectOpenHashMap<>();

  private final Summary base = new Summary();
  private final List<SummarizedLoad> overlapping = new ArrayList<>();
  private final Deque<SummarizedLoad> suspects = new ArrayDeque<>();
  private final List<Violation> violations = new ArrayList<>();
  private long verifiedCount;
  private long undecidedCount;

  TemplateChecker(
      DatasetHistory history, QueryTemplate template, Collection<RecordedAnswer> unsortedAnswers) {
    this.history = history;
    this.template = template;
    Dataset dataset = history.getDataset();
    table =
        template.source() == Source.SCANS
            ? dataset.getTables().getLast()
            : dataset.getTables().getFirst();
    answers =
        unsortedAnswers.stream()
            .sorted(Comparator.comparingLong(RecordedAnswer::startNanos))
            .toList();
    List<PlannedLoad> allLoads = dataset.getKeys().listLoads();
    replay = new ChangeReplay(dataset, allLoads, template.source());
    loads =
        allLoads.stream()
            .filter(
                load ->
                    replay.isAffectedBy(load)
                        && history.getOutcome(load).sentNanos() != LoadRecord.NEVER)
            .toList();
    isAudit = template.equals(TableQueries.AUDIT) || template.equals(TrackingQueries.SCAN_AUDIT);
    sliceBounds =
        answers.stream()
            .flatMapToInt(this::listAnchors)
            .flatMap(
                anchor ->
                    IntStream.of(
                        template.window().getStart(anchor), template.window().getEnd(anchor)))
            .distinct()
            .sorted()
            .toArray();
    for (RecordedAnswer answer : answers.reversed()) {
      for (long filterValue : answer.query().filterValues()) {
        long lastGroup =
            Math.max(
                findLastGroup(filterValue), template.form().findLastRelevantGroup(answer.rows()));
        lastGroupStacks
            .computeIfAbsent(filterValue, (long _) -> new LongArrayList(1))
            .push(lastGroup);
      }
    }
  }

  CheckResult checkAnswers() {
    // A load can be sent long after one with a higher revision, but must be replayed before it.
    long[] earliestSentNanos = new long[loads.size() + 1];
    earliestSentNanos[loads.size()] = LoadRecord.NEVER;
    for (int index = loads.size() - 1; index >= 0; index--) {
      earliestSentNanos[index] =
          Math.min(earliestSentNanos[index + 1], history.getOutcome(loads.get(index)).sentNanos());
    }
    int nextLoadIndex = 0;
    for (RecordedAnswer answer : answers) {
      overlapping.removeIf(load -> addIfVisible(load, answer));
      while (earliestSentNanos[nextLoadIndex] < answer.endNanos()) {
        SummarizedLoad load = summarizeLoad(loads.get(nextLoadIndex++));
        if (!addIfVisible(load, answer)) {
          overlapping.add(load);
        }
      }
      checkAnswer(answer);
      answer.query().filterValues().forEach(this::releaseFilterValue);
    }
    return new CheckResult(verifiedCount, undecidedCount, violations);
  }

  private boolean addIfVisible(SummarizedLoad load, RecordedAnswer answer) {
    if (load.outcome().visibleNanos() >= answer.startNanos()) {
      return false;
    }
    base.addSummary(load.summary());
    suspects.addFirst(load);
    if (!isAudit && suspects.size() > SUSPECT_COUNT) {
      suspects.removeLast();
    }
    return true;
  }

  private SummarizedLoad summarizeLoad(PlannedLoad load) {
    Summary summary = new Summary();
    int sumFactor = template.columns() == QueryTemplate.Columns.COUNT ? 0 : 1;
    replay.replayLoad(
        load,
        (row, sign) -> {
          int slice = findSlice((int) template.window().time().getValue(row));
          if (slice < 0 || slice == sliceBounds.length - 1) {
            return;
          }
          long filterValue = template.filter().getValue(row);
          long lastGroup = findLastGroup(filterValue);
          if (lastGroup == NO_GROUP || !template.condition().test(row)) {
            return;
          }
          long group = template.computeGroup(history.getDataset(), table, row);
          if (group <= lastGroup) {
            summary.addTotals(
                filterValue,
                slice,
                group,
                sign,
                row.weightGrams * sign * sumFactor,
                row.auditCode * sign * sumFactor);
          }
        });
    return new SummarizedLoad(load, history.getOutcome(load), summary);
  }

  private int findSlice(int second) {
    int index = Arrays.binarySearch(sliceBounds, second);
    return index >= 0 ? index : -index - 2;
  }

  private long findLastGroup(long filterValue) {
    LongArrayList stack = lastGroupStacks.get(filterValue);
    return stack == null || stack.isEmpty() ? NO_GROUP : stack.topLong();
  }

  private void releaseFilterValue(long filterValue) {
    if (lastGroupStacks.get(filterValue).popLong() != findLastGroup(filterValue)) {
      base.removeGroupsAbove(filterValue, findLastGroup(filterValue));
    }
  }

  /** Returns the possible anchors of the answer's window, the likeliest first. */
  private IntStream listAnchors(RecordedAnswer answer) {
    if (template.window().anchor() != Window.Anchor.SERVER_TIME) {
      return IntStream.of(answer.query().anchorSecond());
    }
    DataClock clock = history.getDataset().getDomains().getClock();
    int first = clock.toSecond(answer.startNanos());
    return IntStream.concat(
        IntStream.rangeClosed(first, clock.toSecond(answer.endNanos()) + CLOCK_SKEW_SECONDS),
        IntStream.range(first - CLOCK_SKEW_SECONDS, first));
  }

  private void checkAnswer(RecordedAnswer answer) {
    List<SummarizedLoad> candidates =
        overlapping.stream()
            .filter(load -> load.outcome().sentNanos() < answer.endNanos())
            .toList();
    List<SnapshotMatcher> matchers = new ArrayList<>();
    for (int anchor : listAnchors(answer).toArray()) {
      Scope scope =
          new Scope(
              answer.query().filterValues(),
              findSlice(template.window().getStart(anchor)),
              findSlice(template.window().getEnd(anchor)),
              template.form().findLastRelevantGroup(answer.rows()));
      matchers.add(new SnapshotMatcher(answer, scope, base, candidates));
      Optional<SnapshotMatcher.Match> match = matchers.getLast().findMatch();
      if (match.isPresent()) {
        verifiedCount++;
        history.recordMatch(answer, match.get());
        return;
      }
    }
    if (matchers.stream().allMatch(SnapshotMatcher::wasExhaustive)) {
      violations.add(describeViolation(answer, matchers.getFirst(), candidates));
    } else {
      undecidedCount++;
      history.recordAnswer(answer);
    }
  }

  private Violation describeViolation(
      RecordedAnswer answer, SnapshotMatcher matcher, List<SummarizedLoad> candidates) {
    String description =
        "%s from %.3f to %.3f s, with %d overlapping loads, returned %.400s; without them, expected %.400s"
            .formatted(
                answer.query().formatSql(),
                answer.startNanos() / 1e9,
                answer.endNanos() / 1e9,
                candidates.size(),
                answer.rows(),
                matcher.computeBaseRows());
    if (matcher.matchesTotals()) {
      // With all groups in the answer, only the timing of the matching loads can be impossible.
      return new Violation(
          template.form() instanceof ResultForm.AllGroups
              ? Violation.Kind.STALE
              : Violation.Kind.MISRANKED,
          description);
    }
    for (SummarizedLoad load : suspects) {
      if (matcher.matchesWithCopies(load, -1)) {
        return new Violation(
            isAudit ? Violation.Kind.LOST : Violation.Kind.STALE,
            "Lacks label=%s: %s".formatted(load.load().getLabel(), description));
      }
      if (matcher.matchesWithCopies(load, 1)) {
        return new Violation(
            Violation.Kind.DUPLICATED,
            "Has label=%s twice: %s".formatted(load.load().getLabel(), description));
      }
    }
    return new Violation(Violation.Kind.PARTIAL, description);
  }
}
