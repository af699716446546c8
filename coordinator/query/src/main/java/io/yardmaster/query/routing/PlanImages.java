package io.yardmaster.query.routing;

import com.google.common.collect.Iterables;
import io.yardmaster.metadata.Catalog;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Table;
import io.yardmaster.planner.plan.LogicalPlan;

/** Decides whether a plan may read a later image than the one at which it was authorized. */
final class PlanImages {
  private PlanImages() {}

  /**
   * Returns whether planning the statement again at {@code later} would give {@code plan}. Other
   * tables may have changed, and so may the logs and index segments of its own, which loads add all
   * the time. Replay leaves the objects that it does not change, so identity is a sufficient test.
   */
  @SuppressWarnings("ReferenceEquality")
  static boolean isValidAt(LogicalPlan plan, MetadataImage planned, MetadataImage later) {
    return planned.accounts() == later.accounts()
        && planned.catalog().databaseIds() == later.catalog().databaseIds()
        && planned.catalog().databases() == later.catalog().databases()
        && hasSameTables(plan, planned.catalog(), later.catalog());
  }

  @SuppressWarnings("ReferenceEquality")
  private static boolean hasSameTables(LogicalPlan plan, Catalog planned, Catalog later) {
    if (plan instanceof LogicalPlan.Scan scan) {
      Table before = planned.tables().get(scan.tableId());
      Table after = later.tables().get(scan.tableId());
      return before != null
          && after != null
          && before.definition() == after.definition()
          && before.partitions() == after.partitions();
    }
    return Iterables.all(plan.getInputs(), input -> hasSameTables(input, planned, later));
  }
}
