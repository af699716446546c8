package io.yardmaster.statement.write;

import io.yardmaster.engine.vector.Batch;
import io.yardmaster.ingest.lookup.TableScanner;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.query.QueryExecutor;
import io.yardmaster.query.QueryOptions;
import io.yardmaster.query.QueryResult;
import java.time.Duration;
import java.util.function.Consumer;

/** Runs the lookups of loads as queries. */
public record QueryTableScanner(QueryExecutor executor) implements TableScanner {
  /** Gives lookups a share of their own, so that no user's queued queries delay them. */
  private static final String USER = "<load lookup>";

  @Override
  public void scanRows(
      TableScanner.Scan scan, MetadataImage image, Duration timeout, Consumer<Batch> consumer) {
    LogicalPlan plan =
        new LogicalPlan.Scan(
            scan.tableId(),
            scan.partitionNames(),
            scan.columns(),
            scan.predicate(),
            Batch.TARGET_ROW_COUNT);
    try (QueryResult result =
        executor.execute(
            plan,
            image,
            new QueryOptions(
                USER, timeout, /* resultCacheEnabled= */ false, /* memoryLimitBytes= */ 0))) {
      for (Batch batch = result.nextBatch(); batch != null; batch = result.nextBatch()) {
        consumer.accept(batch);
      }
    }
  }
}
