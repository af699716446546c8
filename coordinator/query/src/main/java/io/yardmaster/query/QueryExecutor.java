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

  /**
   * Like {@link #execute}, but the query may run on another coordinator, and at a later image with
   * the same catalog and accounts. So it must be the statement's only read.
   *
   * @param needsProfile whether {@link QueryResult#describeExecution} must be complete even if the
   *     query is fast
   */
  default QueryResult executeOnOwner(
      LogicalPlan plan, MetadataImage image, QueryOptions options, boolean needsProfile) {
    return execute(plan, image, options);
  }

  /** Returns the distributed plan as lines of text, without running it. */
  List<String> explain(LogicalPlan plan, MetadataImage image);
}
