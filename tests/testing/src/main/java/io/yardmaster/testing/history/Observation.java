package io.yardmaster.testing.history;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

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
    this.remainder =
        record
            .answer()
            .digest()
            .minus(model.computeDigest(record.query(), record.answer().ranking()));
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
    long earliestNanos = record.startNanos();
    long latestNanos = record.endNanos();
    for (int index = 0; index < candidates.size(); index++) {
      Transaction transaction = candidates.get(index);
      if (snapshot.get(index)) {
        seen.add(transaction);
        earliestNanos = Math.max(earliestNanos, transaction.getInvisibleUntilNanos());
      } else {
        unseen.add(transaction);
        latestNanos = Math.min(latestNanos, transaction.getVisibleByNanos());
      }
    }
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

  private Optional<Violation> checkRanking(
      List<Transaction> seen, long earliestNanos, long latestNanos) {
    if (record.query().shape() != QueryShape.TOP_CUSTOMERS_OF_HUB) {
      return Optional.empty();
    }
    List<Transaction> included = new ArrayList<>(seen);
    List<Transaction> optional = new ArrayList<>();
    for (Transaction transaction : undetectableTransactions) {
      if (transaction.getVisibleByNanos() < earliestNanos) {
        included.add(transaction);
      } else if (transaction.getInvisibleUntilNanos() <= latestNanos) {
        optional.add(transaction);
      }
    }
    List<RankedGroup> expected = model.computeRanking(record.query(), included, optional);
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
    Query query = record.query();
    Dimension grouping = query.shape().getGrouping();
    Predicate<Row> selection = query::selectsRow;
    if (query.shape() == QueryShape.TOP_CUSTOMERS_OF_HUB) {
      selection =
          selection.and(
              row ->
                  record.answer().ranking().stream()
                      .anyMatch(group -> group.key() == grouping.getValue(row)));
    }
    return transaction.computeDigest(selection, grouping);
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
