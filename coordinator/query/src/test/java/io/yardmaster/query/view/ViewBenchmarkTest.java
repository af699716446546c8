package io.yardmaster.query.view;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import io.yardmaster.engine.function.BuiltInFunctions;
import io.yardmaster.engine.operator.MemoryPool;
import io.yardmaster.engine.operator.Operator;
import io.yardmaster.engine.operator.ValuesOperator;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.query.operator.LocalOperatorFactory;
import io.yardmaster.query.plan.PhysicalPlan;
import io.yardmaster.resultcache.view.Answer;
import io.yardmaster.resultcache.view.StateAggregator;
import io.yardmaster.resultcache.view.ViewLookup;
import io.yardmaster.resultcache.view.ViewState;
import io.yardmaster.resultcache.view.WorkingMemory;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Prints the CPU time and memory of views over one day of skewed rows; see journal/views.md. */
@Tag("long")
class ViewBenchmarkTest {
  private static final int ROW_COUNT = Integer.getInteger("rowCount", 12_000_000);
  private static final int TABLET_COUNT = 16;
  private static final int ROWS_PER_LOAD = 70;
  private static final int LOAD_COUNT = 3000;
  private static final int MIN_MEASURED_MICROS = 500_000;
  private static final long MIDNIGHT_SECONDS =
      Instant.parse("2026-03-01T00:00:00Z").getEpochSecond();
  private static final Vector STATUSES =
      Vector.of(
          Types.STRING,
          "booked",
          "picked_up",
          "in_transit",
          "at_hub",
          "on_vehicle",
          "delivered",
          "delayed",
          "returned");
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final ShipmentCatalog catalog = new ShipmentCatalog(KeyModel.UNIQUE, false);
  private final ViewFixture views = new ViewFixture(ViewBenchmarkTest::generateTablets);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      statuses of hub  | SELECT status, %s WHERE hub = 0 GROUP BY 1
      hubs of customer | SELECT hub, %s WHERE customer = 40 GROUP BY 1
      top customers    | SELECT customer, %s WHERE hub = 0 GROUP BY 1 ORDER BY 3 DESC LIMIT 10
      totals           | SELECT %s
      window           | SELECT hub, %s WHERE seen BETWEEN '2026-03-01 23:50:07' AND '2026-03-02 00:05:07' GROUP BY 1
      window of hub    | SELECT status, %s WHERE hub = 0 AND seen BETWEEN '2026-03-01 23:50:07' AND '2026-03-02 00:05:07' GROUP BY 1
      range of grams   | SELECT status, %s WHERE grams BETWEEN 1234 AND 56789 GROUP BY 1
      oldest by hub    | SELECT hub, MIN(seen), %s WHERE status = 'booked' GROUP BY 1
      latest rows      | SELECT id, seen, grams FROM shipments WHERE hub = 0 ORDER BY seen DESC, id LIMIT 10
      distinct, 7 days | SELECT hub, COUNT(DISTINCT customer), %s GROUP BY 1
      """)
  void measuresPanel(String name, String template) {
    assumeTrue(name.matches(System.getProperty("panel", ".*")));
    String sql = template.formatted("COUNT(*), SUM(grams), SUM(price) FROM shipments");
    PhysicalPlan plan = catalog.distributePlan(catalog.planQuery(sql));
    ViewLookup lookup = deriveLookup(plan);
    List<ViewState> builtStates = views.findStates(lookup);
    long byteCount = builtStates.stream().mapToLong(ViewState::getRetainedBytes).sum();
    long groupCount = builtStates.stream().mapToLong(ViewState::getRowCount).sum();

    double analysisMicros = measureRepetitions(_ -> deriveLookup(plan));
    double baseMicros = measureAnswer(lookup);
    double weekMicros = measureWeek(plan, lookup, !Boolean.getBoolean("hashAnswers"));
    DoubleSummaryStatistics loadMicros = measureLoads();
    double advancedMicros = measureAnswer(lookup);

    System.out.printf(
        "%-16s groups=%d bytesPerGroup=%.1f analysisMicros=%.1f microsPerChangedRow=%.2f maxLoadMicros=%.0f answerMicros=%.1f afterLoads=%.1f weekMicros=%.1f%n",
        name,
        groupCount,
        (double) byteCount / groupCount,
        analysisMicros,
        loadMicros.getAverage() / ROWS_PER_LOAD,
        loadMicros.getMax(),
        baseMicros,
        advancedMicros,
        weekMicros);
    assertThat(views.getScanCount()).isEqualTo(lookup.getViews().size());
  }

  /** Candidate 0 is one view for all filter values, and candidate 1 a view for each. */
  @ParameterizedTest
  @CsvSource({"hub,customer,0", "hub,customer,1", "customer,hub,0", "customer,hub,1"})
  void measuresPullUp(String filterColumn, String groupColumn, int candidateIndex) {
    assumeTrue("pull-up".matches(System.getProperty("panel", ".*")));
    RandomGenerator random = new SplittableRandom(1);
    for (int query = 0; query < 300; query++) {
      String sql =
          "SELECT %s, COUNT(*), SUM(grams), SUM(price) FROM shipments WHERE %s = %d GROUP BY 1"
              .formatted(groupColumn, filterColumn, generateValue(filterColumn, 0, random));
      assertThat(
              views.runThroughViews(catalog.distributePlan(catalog.planQuery(sql)), candidateIndex))
          .isNotEmpty();
    }
    long byteCount = views.getStates().stream().mapToLong(ViewState::getRetainedBytes).sum();

    System.out.printf(
        "filter=%s candidate=%d scans=%d bytes=%d microsPerChangedRow=%.2f%n",
        filterColumn,
        candidateIndex,
        views.getScanCount(),
        byteCount,
        measureLoads().getAverage() / ROWS_PER_LOAD);
  }

  /**
   * Returns the microseconds of each advance in the later half of the loads, without compactions.
   */
  private DoubleSummaryStatistics measureLoads() {
    DoubleSummaryStatistics micros = new DoubleSummaryStatistics();
    Batch noRows = generateRows(0, 1, 0);
    for (int load = 0; load < LOAD_COUNT; load++) {
      Batch rows = generateRows(ROW_COUNT + load * ROWS_PER_LOAD, 1, ROWS_PER_LOAD).compact();
      long startNanos = THREADS.getCurrentThreadCpuTime();
      views.applyChange(noRows, rows);
      if (load >= LOAD_COUNT / 2) {
        micros.accept((THREADS.getCurrentThreadCpuTime() - startNanos) / 1e3);
      }
      views.runCompactions().forEach(views::rewriteStates);
    }
    return micros;
  }

  private double measureAnswer(ViewLookup lookup) {
    List<ViewState> states = views.findStates(lookup);
    return measureRepetitions(_ -> computeRows(lookup, states).getRetainedBytes());
  }

  /** Measures the answers of a week, together with the operator above their stage. */
  private double measureWeek(PhysicalPlan plan, ViewLookup lookup, boolean mergesStates) {
    if (!(plan.getInputs().getFirst() instanceof PhysicalPlan.Gather gather)) {
      return measureWeek(plan.getInputs().getFirst(), lookup, mergesStates);
    }
    LogicalPlan consumer = ((PhysicalPlan.Operation) plan).operator();
    List<List<ViewState>> week = Collections.nCopies(7, views.findStates(lookup));
    if (mergesStates && consumer instanceof LogicalPlan.Aggregate merge) {
      return measureRepetitions(
          _ ->
              requireNonNull(
                  StateAggregator.tryMerge(
                      merge, Collections.nCopies(7, lookup), week, WorkingMemory.UNLIMITED)));
    }
    LocalOperatorFactory operators = new LocalOperatorFactory(BuiltInFunctions.COMPILER, () -> {});
    MemoryPool memory = new MemoryPool("limit", Long.MAX_VALUE);
    return measureRepetitions(
        _ -> {
          Operator answers =
              new ValuesOperator(
                  gather.getTypes(),
                  Iterators.transform(week.iterator(), states -> computeRows(lookup, states)));
          return requireNonNull(
              operators
                  .createOperator(consumer, List.of(answers), memory.createReservation())
                  .readBatch());
        });
  }

  /** Doubles the repetitions until they take {@link #MIN_MEASURED_MICROS}. */
  private static double measureRepetitions(IntFunction<Object> action) {
    for (int callCount = 8; ; callCount *= 2) {
      double micros = measureMicros(callCount, action);
      if (micros * callCount >= MIN_MEASURED_MICROS) {
        return micros;
      }
    }
  }

  private static Batch computeRows(ViewLookup lookup, List<ViewState> states) {
    return ((Answer.Rows) lookup.computeAnswer(states, WorkingMemory.UNLIMITED)).rows();
  }

  private static ViewLookup deriveLookup(PhysicalPlan plan) {
    return StageViews.analyze(
            ViewFixture.findStageRoot(plan), _ -> PlanNode.Values.getDefaultInstance())
        .listCandidates(plan.listPartitionScans().getFirst())
        .getFirst();
  }

  /** Returns the mean CPU time of the second half of {@code callCount} calls. */
  private static double measureMicros(int callCount, IntFunction<Object> action) {
    IntStream.range(0, callCount / 2).forEach(call -> requireNonNull(action.apply(call)));
    long startNanos = THREADS.getCurrentThreadCpuTime();
    IntStream.range(callCount / 2, callCount).forEach(call -> requireNonNull(action.apply(call)));
    return (THREADS.getCurrentThreadCpuTime() - startNanos) / 1e3 / (callCount / 2.0);
  }

  private static List<Iterable<Batch>> generateTablets() {
    int rowsPerRound = TABLET_COUNT * Batch.TARGET_ROW_COUNT;
    List<Integer> rounds = IntStream.range(0, ROW_COUNT / rowsPerRound).boxed().toList();
    return IntStream.range(0, TABLET_COUNT)
        .<Iterable<Batch>>mapToObj(
            tablet ->
                Lists.transform(
                    rounds,
                    round ->
                        generateRows(
                            round * rowsPerRound + tablet, TABLET_COUNT, Batch.TARGET_ROW_COUNT)))
        .toList();
  }

  /** 100 hubs and 2,000 customers follow Zipf's law. {@link #ROW_COUNT} ids span one day. */
  private static Batch generateRows(int firstId, int idStep, int rowCount) {
    List<Map.Entry<String, DataType>> columns =
        ShipmentCatalog.SHIPMENT_COLUMNS.entrySet().asList();
    return Batch.createLazy(
        rowCount,
        columns.size(),
        column -> {
          RandomGenerator random = new SplittableRandom((long) firstId * columns.size() + column);
          String name = columns.get(column).getKey();
          if (name.equals("status")) {
            return STATUSES.select(random.ints(rowCount, 0, STATUSES.size()).toArray(), rowCount);
          }
          long[] values = new long[rowCount];
          Arrays.setAll(values, row -> generateValue(name, firstId + (long) row * idStep, random));
          return Vector.wrap(columns.get(column).getValue(), values);
        });
  }

  private static long generateValue(String columnName, long id, RandomGenerator random) {
    return switch (columnName) {
      case "id" -> id;
      case "hub" -> (long) Math.pow(101, random.nextDouble()) - 1;
      case "customer" -> (long) Math.pow(2001, random.nextDouble()) - 1;
      case "seen" -> (MIDNIGHT_SECONDS + id * 86_400 / ROW_COUNT) * 1_000_000;
      default -> random.nextLong(70_000);
    };
  }
}
