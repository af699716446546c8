package io.yardmaster.query;

import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.planner.plan.LogicalPlan;
import java.util.List;

/** Runs logical plans. Every table is read at the visible versions of one image. Thread-safe. */
public interface QueryExecutor {
  /**
   * Returns at once, without any work. The query runs as its result is read, and the caller must
   * close the result.
   */
  QueryResult execute(LogicalPlan plan, MetadataImage image, QueryOptions options);

  /** Returns the distributed plan as lines of text, without running it. */
  List<String> explain(LogicalPlan plan, MetadataImage image);
}
