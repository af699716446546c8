package io.yardmaster.resultcache.view;

import static io.yardmaster.planner.expression.Expressions.createCall;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.protocol.PlanNode.Aggregate.Function;
import java.util.List;

/**
 * Plans the scan of a view with a {@link Truncation}.
 *
 * <p>Nodes have no top-N for each group, so a fragment reads its tablets twice. The first pass
 * hashes the values of the first sort key into n buckets, and takes the best value of each bucket
 * and series. The worst of those is the series' threshold: at least n distinct values reach it, and
 * on average n ln n. The second pass returns the rows that do. A series with an empty bucket has
 * about that many values at most, and is returned whole.
 *
 * <p>If several fragments share a series, each needs only its share of the rows, and the factor ln
 * n adds to them. So the first scan of a top-N uses as few buckets as almost always give enough
 * rows in total. Where they do not, the cutoffs show it, and the next scan uses all n.
 */
final class TruncatedScan {
  /** How often the threshold of one series in one fragment may come too early. */
  private static final double MAX_SHORTFALL_PROBABILITY = 1e-4;

  private TruncatedScan() {}

  static List<PlanNode> createPlan(ViewQuery query, Truncation truncation, int fragmentCount) {
    PlanWriter plan = new PlanWriter();
    query.source().writePlan(plan, query.conjuncts());
    if (query.leadingKeyCount() == 0 && truncation.limit() > 0) {
      writeTopRows(plan, query, truncation);
    } else {
      writeRowsWithinThresholds(plan, query, truncation, countBuckets(truncation, fragmentCount));
    }
    return plan.getNodes();
  }

  private static long countBuckets(Truncation truncation, int fragmentCount) {
    long rowCount = (long) truncation.limit() + truncation.reserve();
    if (fragmentCount == 1 || truncation.limit() == 0) {
      return rowCount;
    }
    // Among the best rows of a series, each bucket of a fragment has a Poisson-distributed number.
    double rowsPerFragment = (double) rowCount / fragmentCount;
    long bucketCount = 1;
    while (bucketCount < rowCount
        && StrictMath.pow(-StrictMath.expm1(-rowsPerFragment / bucketCount), (double) bucketCount)
            > MAX_SHORTFALL_PROBABILITY) {
      bucketCount++;
    }
    return bucketCount;
  }

  /** Marks no cutoff, since {@link Truncation#truncateRows} does so at the same capacity. */
  private static void writeTopRows(PlanWriter plan, ViewQuery query, Truncation truncation) {
    plan.addProject(query.keys());
    plan.addSort(truncation.listSortKeys(0), truncation.getCapacity());
    plan.addAggregate(
        Expressions.referenceColumns(Expr.getTypes(query.keys())), Truncation.MEASURES);
  }

  private static void writeRowsWithinThresholds(
      PlanWriter plan, ViewQuery query, Truncation truncation, long hashBucketCount) {
    int seriesKeyCount = query.leadingKeyCount();
    PlanNode.Sort.Key direction = truncation.order().getFirst();
    Expr bucketCount = new Expr.Constant(Types.BIGINT, hashBucketCount);
    plan.addProject(query.keys());
    int rowsIndex = plan.getLastIndex();
    writeThresholds(plan, query, direction.getDescending(), bucketCount);

    List<Expr> keys = Expressions.referenceColumns(Expr.getTypes(query.keys()));
    Expr value = keys.get(seriesKeyCount);
    Expr threshold = new Expr.ColumnReference(keys.size() + seriesKeyCount, value.type());
    Expr usedBucketCount = new Expr.ColumnReference(keys.size() + seriesKeyCount + 1, Types.BIGINT);
    Expr isWhole = createCall("less", usedBucketCount, bucketCount);
    Expr isWithinThreshold =
        createCall(
            "ifnull",
            createCall(
                direction.getDescending() ? "greater_or_equal" : "less_or_equal", value, threshold),
            Expressions.createConstant(direction.getNullsFirst()));
    PlanNode.Join.Builder join = PlanNode.Join.newBuilder().setKind(PlanNode.Join.Kind.INNER);
    for (int column = 0; column < seriesKeyCount; column++) {
      join.addKeysBuilder().setLeftColumn(column).setRightColumn(column).setNullSafe(true);
    }
    plan.addJoin(rowsIndex, join.build());
    plan.addFilter(List.of(createCall("or", isWhole, isWithinThreshold)));
    Expr isCutoff =
        createCall("and", createCall("not", isWhole), createCall("equal", value, threshold));
    plan.addAggregate(
        keys, List.of(Measure.ROW_COUNT, new Measure(Function.SUM, List.of(isCutoff))));
  }

  /** Appends nodes that return each series' keys, threshold and number of non-empty buckets. */
  private static void writeThresholds(
      PlanWriter plan, ViewQuery query, boolean isDescending, Expr bucketCount) {
    List<Expr> seriesKeys = query.keys().subList(0, query.leadingKeyCount());
    Expr value = query.keys().get(seriesKeys.size());
    Expr bucket = createCall("abs", createCall("modulo", createCall("hash64", value), bucketCount));
    query.source().writePlan(plan, query.conjuncts());
    plan.addAggregate(
        Expressions.concatLists(seriesKeys, List.of(bucket)),
        List.of(new Measure(isDescending ? Function.MAX : Function.MIN, List.of(value))));
    List<Expr> bestValue = List.of(new Expr.ColumnReference(seriesKeys.size() + 1, value.type()));
    plan.addAggregate(
        Expressions.referenceColumns(Expr.getTypes(seriesKeys)),
        List.of(
            new Measure(isDescending ? Function.MIN : Function.MAX, bestValue),
            new Measure(Function.COUNT, bestValue)));
  }
}
