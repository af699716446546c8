package io.yardmaster.benchmark.production.traffic;

import io.yardmaster.benchmark.driver.DriverClock;
import io.yardmaster.benchmark.driver.LoadOutcome;
import io.yardmaster.benchmark.production.check.DatasetHistory;
import io.yardmaster.benchmark.production.data.Dataset;
import io.yardmaster.benchmark.production.data.PlannedLoad;
import io.yardmaster.benchmark.production.query.QueryInstance;
import io.yardmaster.benchmark.production.query.QueryTemplate;
import io.yardmaster.benchmark.production.query.TableQueries;
import io.yardmaster.benchmark.production.query.TrackingQueries;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.history.LoadRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * After the traffic, records uncached totals of every table and all columns of sampled keys, and
 * finds out what became of the abandoned loads.
 */
public final class FinalAudit {
  private static final String STREAM_NAME = "audit";
  private static final int CONNECTION_COUNT = 6;
  private static final int MIN_SAMPLE_COUNT = 3;
  private static final int MAX_SAMPLE_COUNT = 200;
  private static final Duration SETTLE_TIMEOUT = Duration.ofSeconds(15);

  private final CoordinatorClient coordinator;
  private final String database;
  private final Collection<DatasetHistory> histories;

  public FinalAudit(
      CoordinatorClient coordinator, String database, Collection<DatasetHistory> histories) {
    this.coordinator = coordinator;
    this.database = database;
    this.histories = histories;
  }

  /** Returns the number of audit queries that got no answer. */
  public long runAudit(QueryTraffic queries, RandomGenerator random) {
    Polling.waitUntil(SETTLE_TIMEOUT, () -> !resolveLoads(/* isFinal= */ false));
    queries.openConnections(STREAM_NAME, CONNECTION_COUNT, "SET enable_result_cache = false");
    List<CompletableFuture<Boolean>> answers = new ArrayList<>();
    for (DatasetHistory history : histories) {
      for (QueryTemplate template : listTemplates(history.getDataset())) {
        QueryInstance query =
            QueryInstance.drawQuery(template, history.getDataset(), 0, false, random);
        answers.add(
            queries.sendQuery(
                STREAM_NAME, query, DriverClock.readNanos(), queries.getUnmeasuredLog()));
      }
    }
    long unansweredCount = answers.stream().filter(answer -> !answer.join()).count();
    resolveLoads(/* isFinal= */ true);
    return unansweredCount;
  }

  private static List<QueryTemplate> listTemplates(Dataset dataset) {
    int sampleCount =
        Math.clamp(dataset.getKeys().listLoads().size() / 5, MIN_SAMPLE_COUNT, MAX_SAMPLE_COUNT);
    List<QueryTemplate> templates = new ArrayList<>(List.of(TableQueries.AUDIT));
    if (dataset.getTables().getFirst().kind().isTracking()) {
      templates.add(TrackingQueries.SCAN_AUDIT);
      templates.addAll(Collections.nCopies(sampleCount, TrackingQueries.WHOLE_SHIPMENT));
      templates.addAll(Collections.nCopies(sampleCount, TrackingQueries.WHOLE_SCANS));
    } else {
      templates.addAll(Collections.nCopies(sampleCount, TableQueries.WHOLE_ROW));
    }
    return templates;
  }

  /**
   * Returns whether an abandoned load is still in progress. A load that is invisible after the last
   * query was invisible to every query.
   */
  private boolean resolveLoads(boolean isFinal) {
    boolean hasOpenLoads = false;
    for (DatasetHistory history : histories) {
      for (PlannedLoad load : history.getDataset().getKeys().listLoads()) {
        LoadOutcome outcome = history.getOutcome(load);
        if (!outcome.succeeded() && outcome.sentNanos() != LoadRecord.NEVER) {
          String state = coordinator.fetchLoadState(database, load.getLabel());
          hasOpenLoads |= state.equals("PREPARE") || state.equals("COMMITTED");
          if (state.equals("VISIBLE")) {
            history.recordOutcome(
                load,
                new LoadOutcome(outcome.sentNanos(), DriverClock.readNanos(), Set.of(), Map.of()));
          } else if (isFinal) {
            history.recordOutcome(load, LoadOutcome.NOT_SENT);
          }
        }
      }
    }
    return hasOpenLoads;
  }
}
