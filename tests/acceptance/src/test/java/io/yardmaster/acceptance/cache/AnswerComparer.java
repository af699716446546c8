package io.yardmaster.acceptance.cache;

import static org.assertj.core.api.Assertions.fail;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import io.yardmaster.cli.cluster.Member;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.regex.Pattern;

/** Compares each coordinator's answer with that of a session which bypasses the cache. */
final class AnswerComparer implements AutoCloseable {
  private static final Pattern OTHER_SOURCE =
      Pattern.compile("cache=incremental[^\\n]*(scanned|built|singleVersion)Partitions=");

  private static final Pattern AGGREGATES_OF_NO_ROWS = Pattern.compile("(0|null|\\|)*");

  /** The totals of all comparers. */
  static final class Counters {
    final LongAdder comparisons = new LongAdder();
    final LongAdder nonEmptyComparisons = new LongAdder();
    final LongAdder samples = new LongAdder();
    final LongAdder maintainedSamples = new LongAdder();
    final LongAdder prunedSamples = new LongAdder();
    final LongAdder keyedSamples = new LongAdder();
    final LongAdder routedSamples = new LongAdder();
    final Set<Integer> answerHashes = ConcurrentHashMap.newKeySet();

    @Override
    public String toString() {
      return "comparisons=%s nonEmpty=%s distinctAnswers=%d samples=%s maintained=%s pruned=%s keyed=%s routed=%s"
          .formatted(
              comparisons,
              nonEmptyComparisons,
              answerHashes.size(),
              samples,
              maintainedSamples,
              prunedSamples,
              keyedSamples,
              routedSamples);
    }
  }

  private final Counters counters;
  private final Connection scanSession;
  private final List<Connection> cachedSessions = new ArrayList<>();

  AnswerComparer(
      List<Member> coordinators, Member scanningCoordinator, String timeZone, Counters counters)
      throws SQLException {
    this.counters = counters;
    scanSession = openSession(scanningCoordinator, timeZone, /* usesCache= */ false);
    for (Member coordinator : coordinators) {
      cachedSessions.add(openSession(coordinator, timeZone, /* usesCache= */ true));
    }
  }

  /** Counts where each coordinator takes the answer to {@code sql} from. */
  void sampleSources(String sql) {
    cachedSessions.forEach(session -> sampleSource(session, sql));
  }

  /** Requires that no write is in progress. */
  void compareAnswers(List<String> queries) {
    for (String sql : queries) {
      Multiset<String> expected = readRows(scanSession, sql);
      boolean isEmpty = expected.stream().allMatch(AGGREGATES_OF_NO_ROWS.asMatchPredicate());
      counters.answerHashes.add(expected.hashCode());
      for (Connection session : cachedSessions) {
        Multiset<String> actual = readRows(session, sql);
        if (!actual.equals(expected)) {
          fail(
              "The cached answer differs from a scan: sql=%s, missingRows=%s, unexpectedRows=%s",
              sql, Multisets.difference(expected, actual), Multisets.difference(actual, expected));
        }
        counters.comparisons.increment();
        counters.nonEmptyComparisons.add(isEmpty ? 0 : 1);
      }
    }
  }

  @Override
  public void close() throws SQLException {
    scanSession.close();
    for (Connection session : cachedSessions) {
      session.close();
    }
  }

  private void sampleSource(Connection session, String sql) {
    String plan = String.join("\n", readRows(session, "EXPLAIN ANALYZE " + sql));
    counters.samples.increment();
    counters.keyedSamples.add(plan.contains("source=maintained") ? 1 : 0);
    counters.routedSamples.add(plan.contains("Routed owner=") ? 1 : 0);
    counters.prunedSamples.add(plan.contains("prunedPartitions=") ? 1 : 0);
    if (plan.contains("maintainedPartitions=") && !OTHER_SOURCE.matcher(plan).find()) {
      counters.maintainedSamples.increment();
    }
  }

  private static Connection openSession(Member coordinator, String timeZone, boolean usesCache)
      throws SQLException {
    Connection session = coordinator.client().openConnection();
    try (Statement statement = session.createStatement()) {
      statement.execute(
          "SET time_zone = '%s', enable_result_cache = %s".formatted(timeZone, usesCache));
    }
    return session;
  }

  private static Multiset<String> readRows(Connection session, String sql) {
    try (Statement statement = session.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      Multiset<String> rows = HashMultiset.create();
      int columnCount = result.getMetaData().getColumnCount();
      while (result.next()) {
        StringJoiner row = new StringJoiner("|");
        for (int column = 1; column <= columnCount; column++) {
          // -0 and 0 tie in a sort or an extremum, so a scan may return either.
          String value = result.getString(column);
          row.add("-0".equals(value) || "-0.0".equals(value) ? value.substring(1) : value);
        }
        rows.add(row.toString());
      }
      return rows;
    } catch (SQLException e) {
      throw new AssertionError("Cannot execute sql=" + sql + ": " + e.getMessage(), e);
    }
  }
}
