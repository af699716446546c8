package io.yardmaster.benchmark.production.check;

import io.yardmaster.benchmark.production.check.Summary.Scope;
import io.yardmaster.benchmark.production.query.QueryTemplate;
import io.yardmaster.benchmark.production.query.ResultForm;
import io.yardmaster.benchmark.production.query.ResultRow;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Looks for the set of overlapping loads with which the model gives one answer. Not thread-safe.
 */
final class SnapshotMatcher {
  /** Bounds the number of expected answers that are computed for one actual answer. */
  private static final int MAX_COMPARISON_COUNT = 300;

  private static final int TOTALS_PER_ROW = 3;

  /** The loads that the answer certainly contains, and those that it certainly lacks. */
  record Match(List<SummarizedLoad> included, List<SummarizedLoad> excluded) {}

  private record Transaction(
      List<SummarizedLoad> loads, long digest, long sentNanos, long visibleNanos) {}

  private final RecordedAnswer answer;
  private final ResultForm form;
  private final Scope scope;
  private final Summary base;

  /** Those that change the totals of the answer's rows, in the order of acknowledgment. */
  private final List<Transaction> identifiable = new ArrayList<>();

  /** Those that change only groups that the answer lacks, and so perhaps its ranking. */
  private final List<Transaction> unidentifiable = new ArrayList<>();

  private final long missingDigest;
  private int comparisonCount;
  private boolean hadOnlyOneCandidate;
  private Optional<Match> match = Optional.empty();

  /**
   * {@code base} has the loads that were visible before the query, and none of {@code overlapping}.
   */
  SnapshotMatcher(
      RecordedAnswer answer, Scope scope, Summary base, List<SummarizedLoad> overlapping) {
    this.answer = answer;
    this.scope = scope;
    this.base = base;
    form = answer.query().template().form();
    overlapping.stream()
        .filter(load -> load.summary().hasGroups(scope))
        .collect(Collectors.groupingBy(SummarizedLoad::getTransactionKey))
        .values()
        .stream()
        .map(this::createTransaction)
        .sorted(
            Comparator.comparingLong(Transaction::visibleNanos)
                .thenComparingLong(Transaction::sentNanos))
        .forEach(
            transaction ->
                (transaction.digest() == 0 ? unidentifiable : identifiable).add(transaction));
    missingDigest =
        answer.rows().stream()
                .mapToLong(
                    row ->
                        digestGroup(row.group(), row.count(), row.weightGrams(), row.auditCode()))
                .sum()
            - digestSummary(base);
  }

  Optional<Match> findMatch() {
    if (!searchDigest(missingDigest, this::tryUnidentifiableSubsets)
        && !SubsetSearch.isExhaustive(identifiable.size())) {
      Optional<BitSet> candidate = solveTotals();
      hadOnlyOneCandidate = candidate.isPresent();
      candidate
          .filter(
              subset ->
                  subset.stream().mapToLong(index -> identifiable.get(index).digest()).sum()
                      == missingDigest)
          .ifPresent(this::tryUnidentifiableSubsets);
    }
    return match;
  }

  /** Returns whether a failed {@link #findMatch} has tried all subsets. */
  boolean wasExhaustive() {
    return (hadOnlyOneCandidate || SubsetSearch.isExhaustive(identifiable.size()))
        && comparisonCount < MAX_COMPARISON_COUNT;
  }

  /**
   * Returns whether the answer's totals are right with {@code factor} more copies of {@code load}.
   */
  boolean matchesWithCopies(SummarizedLoad load, int factor) {
    long digest = digestSummary(load.summary());
    return digest != 0 && searchDigest(missingDigest - factor * digest, _ -> true);
  }

  /** Returns whether some subset has the answer's totals, whatever its ranking and timing. */
  boolean matchesTotals() {
    return searchDigest(missingDigest, _ -> true);
  }

  /** Returns the expected answer without any overlapping load. */
  List<ResultRow> computeBaseRows() {
    return form.computeRows(Summary.mergeGroups(List.of(base), scope));
  }

  private boolean searchDigest(long digest, Predicate<BitSet> acceptor) {
    return SubsetSearch.findSubset(
        identifiable.stream().mapToLong(Transaction::digest).toArray(), digest, acceptor);
  }

  /** Each count and sum of the answer is one equation. */
  private Optional<BitSet> solveTotals() {
    if (identifiable.size() > TOTALS_PER_ROW * answer.rows().size()) {
      return Optional.empty();
    }
    Map<Long, Integer> offsetsByGroup = new HashMap<>();
    long[] target = new long[TOTALS_PER_ROW * answer.rows().size()];
    answer
        .rows()
        .forEach(
            row -> offsetsByGroup.putIfAbsent(row.group(), TOTALS_PER_ROW * offsetsByGroup.size()));
    answer
        .rows()
        .forEach(
            row ->
                createAdder(target, offsetsByGroup, 1)
                    .acceptGroup(row.group(), row.count(), row.weightGrams(), row.auditCode()));
    visitResultGroups(base, createAdder(target, offsetsByGroup, -1));
    List<long[]> vectors = new ArrayList<>();
    for (Transaction transaction : identifiable) {
      vectors.add(new long[target.length]);
      transaction
          .loads()
          .forEach(
              load ->
                  visitResultGroups(
                      load.summary(), createAdder(vectors.getLast(), offsetsByGroup, 1)));
    }
    return LinearSystem.findOnlyCandidate(vectors, target);
  }

  private static Summary.GroupConsumer createAdder(
      long[] vector, Map<Long, Integer> offsetsByGroup, int sign) {
    return (group, count, weight, audit) -> {
      Integer offset = offsetsByGroup.get(group);
      if (offset != null) {
        vector[offset] += sign * count;
        vector[offset + 1] += sign * weight;
        vector[offset + 2] += sign * audit;
      }
    };
  }

  /** Also returns true, without a match, to end a search that has used up its comparisons. */
  private boolean tryUnidentifiableSubsets(BitSet subset) {
    List<Transaction> included = new ArrayList<>();
    List<Transaction> excluded = new ArrayList<>();
    for (int index = 0; index < identifiable.size(); index++) {
      (subset.get(index) ? included : excluded).add(identifiable.get(index));
    }
    boolean identifiesLoads = answer.query().template().columns() != QueryTemplate.Columns.COUNT;
    if (identifiesLoads && !canCoexist(included, excluded)) {
      return false;
    }
    // Prefixes of the order of acknowledgment are the likeliest; then come all bit masks.
    int count = unidentifiable.size();
    long maskCount = count < 2 ? 0 : 1L << Math.min(count, Integer.SIZE);
    for (long step = 0; step <= count + maskCount; step++) {
      if (++comparisonCount >= MAX_COMPARISON_COUNT) {
        return true;
      }
      List<Transaction> snapshot = new ArrayList<>(included);
      for (int index = 0; index < count; index++) {
        if (step <= count
            ? index < step
            : index < Integer.SIZE && ((step - count - 1) >> index & 1) == 1) {
          snapshot.add(unidentifiable.get(index));
        }
      }
      if (givesAnswer(snapshot)) {
        // A load that follows another can undo its change, so that several subsets have one digest.
        boolean isUnique = identifiesLoads && canCoexist(identifiable, identifiable);
        match =
            Optional.of(
                isUnique
                    ? new Match(listLoads(included), listLoads(excluded))
                    : new Match(List.of(), List.of()));
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether all of {@code visible} were sent before any of {@code invisible} was
   * acknowledged.
   */
  private static boolean canCoexist(List<Transaction> visible, List<Transaction> invisible) {
    return visible.stream().mapToLong(Transaction::sentNanos).max().orElse(Long.MIN_VALUE)
        <= invisible.stream().mapToLong(Transaction::visibleNanos).min().orElse(Long.MAX_VALUE);
  }

  private boolean givesAnswer(List<Transaction> snapshot) {
    List<Summary> summaries = new ArrayList<>(List.of(base));
    listLoads(snapshot).forEach(load -> summaries.add(load.summary()));
    return form.computeRows(Summary.mergeGroups(summaries, scope)).equals(answer.rows());
  }

  private static List<SummarizedLoad> listLoads(List<Transaction> transactions) {
    return transactions.stream().flatMap(transaction -> transaction.loads().stream()).toList();
  }

  private Transaction createTransaction(List<SummarizedLoad> loads) {
    return new Transaction(
        loads,
        loads.stream().mapToLong(load -> digestSummary(load.summary())).sum(),
        loads.stream().mapToLong(load -> load.outcome().sentNanos()).max().orElseThrow(),
        loads.stream().mapToLong(load -> load.outcome().visibleNanos()).min().orElseThrow());
  }

  private long digestSummary(Summary summary) {
    long[] digest = {0};
    visitResultGroups(
        summary,
        (group, count, weight, audit) -> digest[0] += digestGroup(group, count, weight, audit));
    return digest[0];
  }

  /** Passes the totals that count in the answer's rows, under the groups of those rows. */
  private void visitResultGroups(Summary summary, Summary.GroupConsumer consumer) {
    if (form.coversAllGroups()) {
      summary.forEachGroup(
          scope,
          (group, count, weight, audit) ->
              consumer.acceptGroup(form.getResultGroup(group), count, weight, audit));
    } else {
      summary.forEachGroupOf(answer.rows(), scope, consumer);
    }
  }

  /** Linear in the totals, so that the digests of loads add up to the digest of an answer. */
  private static long digestGroup(long group, long count, long weightGrams, long auditCode) {
    return (HashCommon.murmurHash3(group) | 1)
        * (count * 0x9E3779B97F4A7C15L + weightGrams * 0xC2B2AE3D27D4EB4FL + auditCode);
  }
}
