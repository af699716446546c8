package io.yardmaster.resultcache.view;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.resultcache.run.SortedRun;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Compares {@link ViewDefinition#mergeRuns} with a run that is created from the decoded rows. */
class MergeRunsTest {
  private static final List<DataType> KEY_TYPES =
      List.of(Types.BIGINT, Types.STRING, Types.DOUBLE, Types.createDecimal(30, 2));

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void equalsARunOfTheSummedRows() {
    for (int round = 0; round < 3_000; round++) {
      ViewDefinition view = generateView();
      int valueCount = 1 << random.nextInt(1, 9);
      List<SortedRun> runs = new ArrayList<>();
      for (int runCount = random.nextInt(1, 5); runs.size() < runCount; ) {
        generateRun(view, random.nextInt(1, 200), valueCount).ifPresent(runs::add);
      }
      int keyCount = view.getLayout().getKeyCount();
      boolean isBase = random.nextBoolean();

      Optional<SortedRun> merged = view.mergeRuns(runs, isBase);

      assertThat(merged.map(run -> describeRun(run, keyCount)))
          .as("round=%d", round)
          .isEqualTo(
              view.createRun(view.getLayout().mergeRows(SortedRun.readAllRows(runs)), isBase)
                  .map(run -> describeRun(run, keyCount)));
    }
  }

  private ViewDefinition generateView() {
    List<Column> columns = new ArrayList<>();
    for (int keyCount = random.nextInt(5); columns.size() < keyCount; ) {
      columns.add(
          Column.newBuilder().setType(KEY_TYPES.get(random.nextInt(KEY_TYPES.size()))).build());
    }
    RowSource source = new RowSource(columns);
    List<Expr> keys = Expressions.referenceColumns(source.types());
    int leadingKeyCount = random.nextInt(keys.size() + 1);
    List<PlanNode.Sort.Key> order = new ArrayList<>();
    while (order.size() < keys.size() - leadingKeyCount) {
      order.add(
          PlanNode.Sort.Key.newBuilder()
              .setDescending(random.nextBoolean())
              .setNullsFirst(random.nextBoolean())
              .build());
    }
    return ViewDefinition.of(
        new ViewQuery(source, List.of(), keys, leadingKeyCount, Truncation.MEASURES),
        order.isEmpty() || random.nextBoolean() ? null : new Truncation(order, 5, 5));
  }

  private Optional<SortedRun> generateRun(ViewDefinition view, int rowCount, int valueCount) {
    RowLayout layout = view.getLayout();
    BatchBuilder rows = new BatchBuilder(layout.types());
    while (rows.getRowCount() < rowCount) {
      List<@Nullable Object> row =
          new ArrayList<>(
              Lists.transform(
                  layout.types().subList(0, layout.getKeyCount()),
                  type -> generateKey(type, valueCount)));
      row.add(random.nextLong(-1, 2));
      row.add(random.nextInt(50) == 0 ? 1L : 0L);
      rows.appendValues(row.toArray());
    }
    return view.createRun(layout.mergeRows(List.of(rows.build())), /* isBase= */ false);
  }

  private @Nullable Object generateKey(DataType type, int valueCount) {
    long value = random.nextLong(-valueCount / 2, valueCount / 2);
    if (random.nextInt(20) == 0) {
      return null;
    }
    return switch (type.getKind()) {
      case STRING -> value == 0 ? "" : "é, a long prefix " + value;
      case DOUBLE -> value == 1 ? Double.NaN : value * (random.nextBoolean() ? 0.5 : -0.5);
      case DECIMAL -> BigDecimal.valueOf(value, -20).setScale(2);
      default -> (Object) value;
    };
  }

  /** Returns the rows, and the sizes that depend on the dictionaries. */
  private static List<String> describeRun(SortedRun run, int keyCount) {
    List<String> lines = new ArrayList<>();
    for (Batch rows : SortedRun.readAllRows(List.of(run))) {
      IntStream.range(0, rows.getRowCount()).forEach(row -> lines.add(rows.getRow(row).toString()));
    }
    lines.add("workingBytes=" + run.estimateWorkingBytes(run.getRowCount()));
    if (lines.stream().anyMatch(line -> line.contains("-0.0"))) {
      lines.sort(null); // A dictionary has -0 and 0 in either order.
    }
    for (int key = 0; key < keyCount; key++) {
      lines.add("cardinality=" + run.getKey(key).getCardinality());
    }
    return lines;
  }
}
