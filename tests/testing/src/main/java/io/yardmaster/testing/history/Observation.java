package io.yardmaster.testing.history;

import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * One answer, set against the transactions that were concurrent with its query.
 *
 * <p>A correct answer is the model's answer on all transactions that were visible when the query
 * started, plus a subset of the concurrent ones. The subset must also be a snapshot: there must be
 * an instant during the query at which exactly those transactions can have been visible.
 */
final class Observation {
  private final QueryRecord record;
  private final TableModel model;
  private final List<Transaction> candidates = new ArrayList<>();
  private final List<Digest> candidateDigests = new ArrayList<>();

  /** Concurrent transactions that change no returned group, so the answer does not reveal them. */
  private final List<Transaction> undetectableTransactions = new ArrayList<>();

  /** The part of the answer that concurrent transactions must account for. */
  private final Digest remainder;

  Observation(QueryRecord record, TableModel model, List<Transaction> concurrentTransactions) {
    this.record = record;
    this.model = model;
    this.remainder = record.answer().digest().minus(model.computeDigest(record));
    for (Transaction transaction : concurrentTransactions) {
      Digest digest = computeContribution(transaction);
      if (digest.equals(Digest.EMPTY)) {
        undetectableTransactions.add(transaction);
      } else {
        candidates.add(transaction);
        candidateDigests.add(digest);
      }
    }
  }

  /** Returns the indexes of the concurrent transactions that the query saw. */
  Optional<BitSet> findSnapshot() {
    return SubsetSearch.findSubset(candidateDigests, remainder);
  }

  boolean isSearchExhaustive() {
    return candidates.size() <= SubsetSearch.EXHAUSTIVE_LIMIT;
  }

  /** Checks {@code snapshot}, and narrows the bounds of the transactions for later queries. */
  Optional<Violation> checkSnapshot(BitSet snapshot) {
    List<Transaction> seen = new ArrayList<>();
    List<Transaction> unseen = new ArrayList<>();
    for (int index = 0; index < candidates.size(); index++) {
      (snapshot.get(index) ? seen : unseen).add(candidates.get(index));
    }
    removeCancelingTransactions(seen);
    removeCancelingTransactions(unseen);
    long earliestNanos =
        seen.stream()
            .mapToLong(Transaction::getInvisibleUntilNanos)
            .reduce(record.startNanos(), Math::max);
    long latestNanos =
        unseen.stream()
            .mapToLong(Transaction::getVisibleByNanos)
            .reduce(record.endNanos(), Math::min);
    if (earliestNanos > latestNanos) {
      return Optional.of(
          createViolation(
              Violation.Kind.STALE,
              "contains %s and lacks %s, which was the state at no instant"
                  .formatted(seen, unseen)));
    }
    for (Transaction transaction : seen) {
      transaction.markVisibleAt(latestNanos);
    }
    for (Transaction transaction : unseen) {
      transaction.markInvisibleAt(earliestNanos);
    }
    return checkRanking(seen, earliestNanos, latestNanos);
  }

  /**
   * Reclassifies as undetectable those {@code transactions} that together change nothing, because
   * one moves a row into the filter and another moves it out. The answer fits all and none of them.
   */
  private void removeCancelingTransactions(List<Transaction> transactions) {
    Map<Transaction, RowChanges> canceling = new LinkedHashMap<>();
    for (Transaction transaction : transactions) {
      canceling.put(transaction, transaction.copyChanges(this::isInAnswer, new RowChanges()));
    }
    Object2IntOpenHashMap<Row> netCounts = new Object2IntOpenHashMap<>();
    Predicate<RowChanges> hasNetEffect =
        changes ->
            Stream.concat(changes.added().stream(), changes.removed().stream())
                .anyMatch(row -> netCounts.getInt(row) != 0);
    do {
      netCounts.clear();
      canceling.values().forEach(changes -> changes.forEach(netCounts::addTo));
    } while (canceling.values().removeIf(hasNetEffect));
    transactions.removeAll(canceling.keySet());
    undetectableTransactions.addAll(canceling.keySet());
  }

  private Optional<Violation> checkRanking(
      List<Transaction> seen, long earliestNanos, long latestNanos) {
    Optional<RankingIndex> index = model.findRankingIndex(record.query().shape());
    if (index.isEmpty()) {
      return Optional.empty();
    }
    RowChanges seenChanges = new RowChanges();
    seen.forEach(transaction -> transaction.copyChanges(record.query()::selectsRow, seenChanges));
    Predicate<Row> isBelowTop = row -> record.query().selectsRow(row) && !isInAnswer(row);
    List<RowChanges> optionalChanges = new ArrayList<>();
    for (Transaction transaction : undetectableTransactions) {
      if (transaction.getVisibleByNanos() < earliestNanos) {
        transaction.copyChanges(isBelowTop, seenChanges);
      } else if (transaction.getInvisibleUntilNanos() <= latestNanos) {
        optionalChanges.add(transaction.copyChanges(isBelowTop, new RowChanges()));
      }
    }
    List<RankedGroup> expected = index.get().computeRanking(record, seenChanges, optionalChanges);
    return expected.equals(record.answer().ranking())
        ? Optional.empty()
        : Optional.of(
            createViolation(
                Violation.Kind.MISRANKED,
                "is %s, expected %s".formatted(record.answer().ranking(), expected)));
  }

  /**
   * Tries to attribute an answer without a snapshot to one missing or duplicated transaction, or to
   * an older state of the table.
   *
   * @param visibleTransactions the transactions in the model, oldest first
   */
  Optional<Violation> diagnoseMismatch(List<Transaction> visibleTransactions) {
    // What remains to be explained after each prefix of the concurrent transactions.
    Set<Digest> errors = new HashSet<>(Set.of(remainder));
    Digest error = remainder;
    for (Digest digest : candidateDigests) {
      error = error.minus(digest);
      errors.add(error);
    }
    Violation.Kind absence = record.audit() ? Violation.Kind.LOST : Violation.Kind.STALE;
    Digest rollback = Digest.EMPTY;
    for (Transaction transaction : visibleTransactions.reversed()) {
      Digest digest = computeContribution(transaction);
      if (digest.equals(Digest.EMPTY)) {
        continue;
      }
      rollback = rollback.minus(digest);
      if (errors.contains(digest)) {
        return Optional.of(
            createViolation(Violation.Kind.DUPLICATED, "contains " + transaction + " twice"));
      }
      if (errors.contains(Digest.EMPTY.minus(digest))) {
        return Optional.of(createViolation(absence, "lacks " + transaction));
      }
      if (rollback.equals(remainder)) {
        return Optional.of(
            createViolation(absence, "lacks " + transaction + " and all later loads"));
      }
    }
    return Optional.empty();
  }

  Violation describeMismatch() {
    return createViolation(
        Violation.Kind.PARTIAL,
        "matches no set of whole loads: rowCount=%d, expected %d plus a subset of %s"
            .formatted(
                record.answer().digest().rowCount(),
                record.answer().digest().minus(remainder).rowCount(),
                candidateDigests.stream().map(Digest::rowCount).toList()));
  }

  private Digest computeContribution(Transaction transaction) {
    return transaction.computeDigest(this::isInAnswer, record.query().shape().getGrouping());
  }

  /** Returns whether {@code row} is selected and, for a top-N query, in a returned group. */
  private boolean isInAnswer(Row row) {
    QueryShape shape = record.query().shape();
    return record.query().selectsRow(row)
        && (!shape.isTopN()
            || record.answer().ranking().stream()
                .anyMatch(group -> group.key() == shape.getGrouping().getValue(row)));
  }

  private Violation createViolation(Violation.Kind kind, String finding) {
    return new Violation(
        kind,
        "The answer of %s to %s between %.3f s and %.3f s %s"
            .formatted(
                record.coordinator(),
                record.query(),
                record.startNanos() / 1e9,
                record.endNanos() / 1e9,
                finding));
  }
}
