package io.yardmaster.planner.binder;

import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.Table;
import io.yardmaster.planner.context.CatalogRelation;
import io.yardmaster.planner.context.PlanningContext;

/**
 * A name that a plan resolved, with the relation that it denoted and that relation's row count.
 *
 * @param hidden whether the plan suits a user who may read the relation only through a view
 */
public record RelationDependency(
    String database,
    String name,
    boolean insideView,
    boolean hidden,
    CatalogRelation relation,
    long rowCount) {

  /** Below this, the size of a table makes no difference to a plan. */
  private static final long SMALL_ROW_COUNT = 1_000;

  static RelationDependency resolve(
      PlanningContext context, String database, String name, boolean insideView) {
    CatalogRelation relation = context.resolveRelation(database, name, insideView);
    long rowCount =
        relation instanceof CatalogRelation.StoredTable(Table table)
            ? countRows(table, context)
            : 0;
    boolean hidden = insideView && context.isHidden(database, name);
    return new RelationDependency(database, name, insideView, hidden, relation, rowCount);
  }

  /**
   * Resolves the name again, which also checks the user's privileges, and returns whether it still
   * denotes the same relation.
   *
   * @param compareRowCounts whether a table that has doubled or halved counts as changed
   */
  public boolean isUnchanged(PlanningContext context, boolean compareRowCounts) {
    CatalogRelation current = context.resolveRelation(database, name, insideView);
    if (insideView && !hidden && context.isHidden(database, name)) {
      return false;
    }
    if (relation instanceof CatalogRelation.StoredTable(Table planned)
        && current instanceof CatalogRelation.StoredTable(Table table)) {
      return table.id() == planned.id()
          && table.definition().equals(planned.definition())
          && (!compareRowCounts || isSimilarRowCount(countRows(table, context)));
    }
    return current.equals(relation);
  }

  private boolean isSimilarRowCount(long currentRowCount) {
    long smaller = Math.max(Math.min(rowCount, currentRowCount), SMALL_ROW_COUNT);
    return Math.max(rowCount, currentRowCount) <= 2 * smaller;
  }

  private static long countRows(Table table, PlanningContext context) {
    MetadataImage image = context.getImage();
    long rowCount = 0;
    for (PartitionIndex.Entry partition : table.partitions().getEntries()) {
      rowCount += image.getPartition(partition.id()).rowCount();
    }
    return rowCount;
  }
}
