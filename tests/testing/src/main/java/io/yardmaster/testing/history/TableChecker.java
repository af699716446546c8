package io.yardmaster.testing.history;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Checks the history of one table by visiting its queries in the order of their start. A
 * transaction enters the model once an acknowledgment or an answer has shown it to be visible, and
 * every query that starts later must then contain it. Not thread-safe.
 */
final class TableChecker {
  /** A diagnosis reads all rows of the table, so a broken run gets only this many. */
  private static final int MAX_DIAGNOSIS_COUNT = 20;

  private final List<Transaction> visibleTransactions = new ArrayList<>();

  /** The transactions outside the model, in the order in which they were sent. */
  private final Set<Transaction> pendingTransactions = new LinkedHashSet<>();

  private final List<LoadRecord> newLoads = new ArrayList<>();
  private final List<QueryRecord> newQueries = new ArrayList<>();
  private int diagnosisCount;

  void addLoad(LoadRecord load) {
    newLoads.add(load);
  }

  void addQuery(QueryRecord query) {
    newQueries.add(query);
  }

  /** Checks the records that were added since the previous call. */
  CheckResult checkRecords() {
    List<Violation> violations = new ArrayList<>(findRepeatedLabels());
    pendingTransactions.addAll(groupNewLoads());
    newQueries.sort(Comparator.comparingLong(QueryRecord::startNanos));
    TableModel model = new TableModel(newQueries);
    model.applyTransactions(visibleTransactions);
    long verifiedCount = 0;
    long undecidedCount = 0;
    for (QueryRecord query : newQueries) {
      Observation observation = new Observation(query, model, advanceModel(model, query));
      Optional<BitSet> snapshot = observation.findSnapshot();
      Optional<Violation> violation =
          snapshot.isPresent()
              ? observation.checkSnapshot(snapshot.get())
              : explainMismatch(query, observation);
      if (violation.isPresent()) {
        violations.add(violation.get());
      } else if (snapshot.isPresent()) {
        verifiedCount++;
      } else {
        undecidedCount++;
      }
    }
    newLoads.clear();
    newQueries.clear();
    return new CheckResult(verifiedCount, undecidedCount, violations);
  }

  private List<Violation> findRepeatedLabels() {
    return newLoads.stream()
        .filter(load -> load.transactionIds().size() > 1)
        .map(
            load ->
                new Violation(
                    Violation.Kind.DUPLICATED,
                    "label=%s succeeded in the transactions %s"
                        .formatted(load.label(), load.transactionIds())))
        .toList();
  }

  /** Leaves out the loads of which every attempt was refused: no answer may contain them. */
  private List<Transaction> groupNewLoads() {
    Map<Long, Transaction> transactionsById = new HashMap<>();
    Set<Transaction> transactions = new LinkedHashSet<>();
    for (LoadRecord load : newLoads) {
      if (load.sentNanos() != LoadRecord.NEVER) {
        Transaction transaction =
            load.transactionIds().isEmpty()
                ? new Transaction()
                : transactionsById.computeIfAbsent(
                    Collections.min(load.transactionIds()), _ -> new Transaction());
        transaction.addLoad(load);
        transactions.add(transaction);
      }
    }
    return transactions.stream()
        .sorted(Comparator.comparingLong(Transaction::getSentNanos))
        .toList();
  }

  /**
   * Applies the transactions that were visible before {@code query} started, and returns those that
   * were concurrent with it, in the order in which they became known to be visible.
   */
  private List<Transaction> advanceModel(TableModel model, QueryRecord query) {
    int appliedCount = visibleTransactions.size();
    List<Transaction> concurrentTransactions = new ArrayList<>();
    for (Iterator<Transaction> iterator = pendingTransactions.iterator(); iterator.hasNext(); ) {
      Transaction transaction = iterator.next();
      if (transaction.getSentNanos() > query.endNanos()) {
        break;
      }
      if (transaction.getVisibleByNanos() < query.startNanos()) {
        iterator.remove();
        visibleTransactions.add(transaction);
      } else {
        concurrentTransactions.add(transaction);
      }
    }
    model.applyTransactions(visibleTransactions.subList(appliedCount, visibleTransactions.size()));
    concurrentTransactions.sort(Comparator.comparingLong(Transaction::getVisibleByNanos));
    return concurrentTransactions;
  }

  private Optional<Violation> explainMismatch(QueryRecord query, Observation observation) {
    Optional<Violation> diagnosis =
        query.audit() || diagnosisCount++ < MAX_DIAGNOSIS_COUNT
            ? observation.diagnoseMismatch(visibleTransactions)
            : Optional.empty();
    return diagnosis.isEmpty() && observation.isSearchExhaustive()
        ? Optional.of(observation.describeMismatch())
        : diagnosis;
  }
}
