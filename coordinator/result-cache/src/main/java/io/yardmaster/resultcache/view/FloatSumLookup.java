package io.yardmaster.resultcache.view;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.collect.Lists;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.KeyTable;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorBuilder;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.protocol.PlanNode;
import java.util.ArrayList;
import java.util.List;

/**
 * Computes a floating-point sum where rows can be retracted, from the sums of its {@link
 * FixedPoint} digits. Each sum has views of its own, so the bins of several do not multiply.
 */
final class FloatSumLookup {
  private static final int MAX_ARGUMENT_COUNT = 1_000;

  /** A {@link FixedPoint.Sum} and its integer. */
  private static final long WORKING_BYTES_PER_GROUP = 128;

  /** Resolving the functions of a decomposition takes longer than most answers. */
  private static final LoadingCache<Expr, Decomposition> DECOMPOSITIONS =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(MAX_ARGUMENT_COUNT)
          .softValues()
          .build(FloatSumLookup::decomposeValue);

  private record Decomposition(Expr bin, List<Measure> digitSums) {}

  private final Measure call;

  /** By bin and then by the groups, so that a rollup keeps the bin. */
  private final MeasureReader reader;

  private final List<Measure> digitSums;

  FloatSumLookup(
      RowSource source,
      List<FilterSplit> filters,
      List<Expr> groups,
      Measure call,
      RangeOrder order) {
    this.call = call;
    Decomposition decomposition = DECOMPOSITIONS.get(call.arguments().getFirst());
    digitSums = decomposition.digitSums();
    reader =
        new MeasureReader(
            source,
            filters,
            Expressions.concatLists(List.of(decomposition.bin()), groups),
            digitSums,
            order);
  }

  Measure getCall() {
    return call;
  }

  MeasureReader getReader() {
    return reader;
  }

  /** Returns the sum for each row of the distinct {@code groups}. */
  Vector computeSums(List<ViewRead> reads, Batch groups, WorkingMemory memory) {
    int groupCount = groups.getColumnCount();
    Batch rows =
        reader.mergeMeasures(ViewRead.selectRows(reads, groupCount + 1), groupCount + 1, memory);
    memory.reserveBytes(WORKING_BYTES_PER_GROUP * groups.getRowCount());
    int[] groupIds =
        RowLayout.createKeyTable(groups)
            .findKeys(rows.selectColumns(RowLayout.listIndexes(1, groupCount + 1)));
    Vector bins = rows.getColumn(0);
    List<Vector> digitColumns =
        List.copyOf(Lists.transform(digitSums, measure -> reader.getMeasureColumn(rows, measure)));
    FixedPoint.Sum[] sums = new FixedPoint.Sum[groups.getRowCount()];
    long[] digits = new long[FixedPoint.DIGIT_COUNT];
    for (int row = 0; row < groupIds.length; row++) {
      int group = groupIds[row];
      if (group != KeyTable.ABSENT && !bins.isNull(row)) {
        for (int digit = 0; digit < digits.length; digit++) {
          digits[digit] = digitColumns.get(digit).getLong(row);
        }
        if (sums[group] == null) {
          sums[group] = new FixedPoint.Sum();
        }
        sums[group].addBin(bins.getLong(row), digits);
      }
    }
    VectorBuilder results = new VectorBuilder(Types.DOUBLE, sums.length);
    for (FixedPoint.Sum sum : sums) {
      if (sum == null) {
        results.appendNull();
      } else {
        results.appendDouble(sum.roundToDouble());
      }
    }
    return results.build();
  }

  private static Decomposition decomposeValue(Expr argument) {
    Expr value = argument.castTo(Types.DOUBLE);
    List<Measure> digitSums = new ArrayList<>();
    for (Expr digit : FixedPoint.createDigits(value)) {
      digitSums.add(new Measure(PlanNode.Aggregate.Function.SUM, List.of(digit)));
    }
    return new Decomposition(FixedPoint.createBin(value), digitSums);
  }
}
