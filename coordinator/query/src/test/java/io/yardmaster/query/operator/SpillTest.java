package io.yardmaster.query.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.yardmaster.admission.Admission;
import io.yardmaster.admission.AdmissionSettings;
import io.yardmaster.admission.RequestControl;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Settings;
import io.yardmaster.engine.function.BuiltInFunctions;
import io.yardmaster.engine.operator.Accumulator;
import io.yardmaster.engine.operator.MemoryPool;
import io.yardmaster.engine.operator.Operator;
import io.yardmaster.engine.operator.RowOrder;
import io.yardmaster.engine.operator.ValuesOperator;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.planner.plan.AggregateCall;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.planner.plan.WindowCall;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.query.spill.WorkspaceContext;
import io.yardmaster.query.testing.ManualEventLoop;
import io.yardmaster.sql.tree.WindowDefinition.Frame;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares operators whose buffers hold a few dozen rows with the engine's, and with unlimited
 * buffers.
 */
class SpillTest {
  private static final int ROW_COUNT = 5_000;
  private static final long SMALL_BUFFER_BYTES = 16 << 10;
  private static final int ID = 0;
  private static final int HUB = 1;
  private static final int SHIPMENT = 2;
  private static final int NOTE = 3;
  private static final int WEIGHT = 4;
  private static final int AMOUNT = 5;
  private static final int OFFSET = 6;
  private static final int FRACTION = 7;
  private static final int SEPARATOR = 8;
  private static final List<DataType> TYPES =
      List.of(
          Types.BIGINT,
          Types.BIGINT,
          Types.BIGINT,
          Types.STRING,
          Types.DOUBLE,
          Types.createDecimal(38, 0),
          Types.BIGINT,
          Types.DOUBLE,
          Types.STRING);
  private static final LogicalPlan INPUT = new LogicalPlan.Values(TYPES, List.of());

  private final Random random = new Random(1);
  private final Batch rows = createRows();
  private final MeterRegistry registry = new SimpleMeterRegistry();
  private final MemoryPool pool = new MemoryPool("limit", Long.MAX_VALUE);
  private final List<Thread> workers = new ArrayList<>();
  private @TempDir Path directory;
  private Admission admission;

  @BeforeEach
  void setUp() {
    admission = createAdmission("1GiB", registry);
  }

  @AfterEach
  void assertNothingLeaked() {
    assertThat(pool.getReservedBytes()).isZero();
    assertThat(
            registry
                .get("yardmaster.admission.used")
                .tag("resource", "spill_space")
                .gauge()
                .value())
        .isZero();
    assertThat(directory).isEmptyDirectory();
    assertThat(workers).noneMatch(Thread::isAlive);
  }

  @ParameterizedTest
  @ValueSource(ints = {HUB, SHIPMENT, NOTE, WEIGHT, AMOUNT})
  void sortsStablyLikeTheEngine(int firstColumn) {
    for (int variant = 0; variant < 4; variant++) {
      List<PlanNode.Sort.Key> keys =
          List.of(
              createKey(firstColumn, variant),
              createKey(random.nextInt(HUB, OFFSET), random.nextInt(4)));
      List<String> expected =
          Arrays.stream(new RowOrder(keys).sortRows(rows))
              .mapToObj(row -> rows.getRow(row).toString())
              .toList();
      LogicalPlan sort = new LogicalPlan.Sort(INPUT, keys, 0, OptionalLong.empty());

      assertThat(runPlan(sort, SMALL_BUFFER_BYTES)).isEqualTo(expected);
      assertThat(runPlan(sort, Long.MAX_VALUE)).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {HUB, SHIPMENT, OFFSET})
  void computesWindowsOverPartitionsLargerThanTheBuffer(int partitionColumn) {
    Frame running = new Frame(false, Frame.UNBOUNDED_PRECEDING, 0);
    Frame whole = new Frame(true, Frame.UNBOUNDED_PRECEDING, Frame.UNBOUNDED_FOLLOWING);
    List<WindowCall> calls =
        List.of(
            new WindowCall.Analytic(WindowCall.Kind.DENSE_RANK, List.of(), running, Types.BIGINT),
            new WindowCall.Analytic(WindowCall.Kind.CUME_DIST, List.of(), running, Types.DOUBLE),
            new WindowCall.Analytic(
                WindowCall.Kind.LAG, List.of(NOTE, OFFSET, SEPARATOR), running, Types.STRING),
            new WindowCall.Analytic(WindowCall.Kind.LAST_VALUE, List.of(NOTE), whole, Types.STRING),
            new WindowCall.Aggregation(
                createCall(AggregateCall.Kind.SUM, Types.BIGINT, ID), running),
            new WindowCall.Aggregation(
                createCall(AggregateCall.Kind.COUNT, Types.BIGINT, NOTE), new Frame(false, 2, 40)),
            new WindowCall.Aggregation(
                createCall(AggregateCall.Kind.GROUP_CONCAT, Types.STRING, NOTE, SEPARATOR),
                new Frame(true, -2, 1)),
            new WindowCall.Aggregation(
                createCall(AggregateCall.Kind.PERCENTILE, Types.DOUBLE, WEIGHT, FRACTION), whole));

    assertSameRowsWhenSpilled(
        new LogicalPlan.Window(
            INPUT, List.of(partitionColumn), List.of(createKey(SHIPMENT, 0)), calls));
    assertThat(workers).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {ID, HUB, SHIPMENT, OFFSET})
  void aggregatesManyGroupsAndLargeGroups(int groupColumn) {
    List<AggregateCall> calls =
        List.of(
            createCall(AggregateCall.Kind.SUM, Types.BIGINT, ID),
            new AggregateCall(
                AggregateCall.Kind.COUNT, List.of(NOTE), true, List.of(), Types.BIGINT),
            createCall(AggregateCall.Kind.PERCENTILE, Types.DOUBLE, WEIGHT, FRACTION),
            new AggregateCall(
                AggregateCall.Kind.GROUP_CONCAT,
                List.of(NOTE, SEPARATOR),
                false,
                List.of(createKey(AMOUNT, 1)),
                Types.STRING));

    assertSameRowsWhenSpilled(new LogicalPlan.Aggregate(INPUT, List.of(groupColumn), calls, 1));
    assertSameRowsWhenSpilled(
        new LogicalPlan.Aggregate(INPUT, List.of(groupColumn), calls.subList(0, 3), 1));
  }

  @Test
  void countsMoreDistinctValuesThanFitInTheBuffer() {
    List<AggregateCall> calls =
        List.of(
            new AggregateCall(
                AggregateCall.Kind.COUNT,
                List.of(WEIGHT, NOTE, HUB),
                true,
                List.of(),
                Types.BIGINT),
            new AggregateCall(
                AggregateCall.Kind.SUM, List.of(SHIPMENT), true, List.of(), Types.BIGINT));

    assertSameRowsWhenSpilled(new LogicalPlan.Aggregate(INPUT, List.of(), calls, 1));
  }

  /** The rows with a NULL key exceed the buffer at every depth of partitioning. */
  @ParameterizedTest
  @EnumSource(names = {"INNER", "LEFT", "RIGHT", "FULL", "SEMI", "ANTI"})
  void joinsARightInputLargerThanTheBuffer(PlanNode.Join.Kind kind) {
    PlanNode.Join.Key manyToOne =
        PlanNode.Join.Key.newBuilder().setLeftColumn(ID).setRightColumn(SHIPMENT).build();
    PlanNode.Join.Key nullable =
        PlanNode.Join.Key.newBuilder().setLeftColumn(AMOUNT).setRightColumn(AMOUNT).build();

    assertSameRowsWhenSpilled(
        new LogicalPlan.Join(kind, INPUT, INPUT, List.of(manyToOne), null, 1));
    assertSameRowsWhenSpilled(new LogicalPlan.Join(kind, INPUT, INPUT, List.of(nullable), null, 1));
  }

  @Test
  void namesTheSettingWhenTheSpillSpaceIsTooSmall() {
    admission = createAdmission("64KiB", new SimpleMeterRegistry());
    LogicalPlan sort =
        new LogicalPlan.Sort(INPUT, List.of(createKey(NOTE, 0)), 0, OptionalLong.empty());
    LogicalPlan parallelAggregate =
        new LogicalPlan.Aggregate(
            INPUT,
            List.of(ID),
            List.of(createCall(AggregateCall.Kind.PERCENTILE, Types.DOUBLE, WEIGHT, FRACTION)),
            1);

    // A second failure would be a rejection if the first had kept its space.
    for (LogicalPlan plan : List.of(sort, parallelAggregate, sort)) {
      assertThatThrownBy(() -> runPlan(plan, SMALL_BUFFER_BYTES))
          .hasFieldOrPropertyWithValue("code", ErrorCode.MEMORY_LIMIT)
          .hasMessageContaining("query_max_spill_bytes=65536");
    }
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.01, 0.5, 0.95, 0.999, 1})
  void estimatesAPercentileWithinHalfAPercentOfItsRank(double fraction) {
    double[] values = DoubleStream.generate(random::nextExponential).limit(200_000).toArray();
    Accumulator accumulator = new DigestAccumulator();
    accumulator.growTo(1);

    accumulator.addRows(
        new int[values.length],
        Batch.of(
            values.length,
            Vector.of(Types.DOUBLE, Arrays.stream(values).boxed().toArray()),
            Vector.of(Types.DOUBLE, fraction).repeat(0, values.length)));

    double estimate = accumulator.finish(1).getDouble(0);
    assertThat(
            (double) Arrays.stream(values).filter(value -> value <= estimate).count()
                / values.length)
        .isCloseTo(fraction, within(0.005));
    assertThat(accumulator.getRetainedBytes()).isLessThan(100_000);
  }

  private void assertSameRowsWhenSpilled(LogicalPlan plan) {
    Counter spilledBytes = registry.get("yardmaster.query.spilled").counter();
    double initialBytes = spilledBytes.count();
    List<String> expected = runPlan(plan, Long.MAX_VALUE).stream().sorted().toList();
    assertThat(spilledBytes.count()).isEqualTo(initialBytes);

    assertThat(runPlan(plan, 4 * SMALL_BUFFER_BYTES).stream().sorted().toList())
        .isEqualTo(expected);
    assertThat(spilledBytes.count()).isGreaterThan(initialBytes);
  }

  private List<String> runPlan(LogicalPlan plan, long bufferBytes) {

    List<String> result = new ArrayList<>();
    try (Operator operator =
        new LocalOperatorFactory(
                BuiltInFunctions.COMPILER,
                new WorkspaceContext(
                    () -> {},
                    bufferBytes,
                    pool::createReservation,
                    admission.getSpillSpace().new QueryFiles()::createFile,
                    this::startWorkers))
            .createOperator(
                plan,
                plan.getInputs().stream().map(_ -> createInput()).toList(),
                pool.createReservation())) {
      for (Batch batch = operator.readBatch(); batch != null; batch = operator.readBatch()) {
        for (int row = 0; row < batch.getRowCount(); row++) {
          result.add(batch.getRow(row).toString());
        }
      }
    }
    return result;
  }

  private Operator createInput() {
    return new ValuesOperator(
        TYPES,
        IntStream.range(0, ROW_COUNT / 500)
            .mapToObj(index -> rows.slice(index * 500, (index + 1) * 500))
            .iterator());
  }

  private List<Thread> startWorkers(List<Consumer<Runnable>> tasks) {
    List<Thread> threads =
        admission
            .getWorkerThreads()
            .tryStartTasks(new RequestControl(admission, "analyst", Duration.ofHours(1)), tasks);
    workers.addAll(threads);
    return threads;
  }

  private Admission createAdmission(String maxBytes, MeterRegistry meterRegistry) {
    Settings settings =
        Settings.DEFAULTS
            .with(AdmissionSettings.SPILL_DIRECTORY, directory.toString())
            .with(AdmissionSettings.WORKER_THREAD_COUNT, "4")
            .with(AdmissionSettings.MAX_SPILL_BYTES, maxBytes);
    return new Admission(settings, meterRegistry, new ManualEventLoop());
  }

  /** The values include those that share a sort prefix with another value or with NULL. */
  private Batch createRows() {
    BatchBuilder builder = new BatchBuilder(TYPES);
    for (long id = 0; id < ROW_COUNT; id++) {
      builder.appendValues(
          id,
          drawValue(null, Long.MIN_VALUE, Long.MAX_VALUE, 0L, 0L),
          (long) random.nextInt(1_000),
          drawValue(
              null,
              "",
              "\0",
              "a",
              "a\0",
              "é",
              "1234567",
              "12345678",
              "1234567" + random.nextInt(50)),
          drawValue(
              null,
              0.0,
              -0.0,
              Double.NaN,
              Double.NEGATIVE_INFINITY,
              random.nextGaussian(),
              random.nextDouble() + 1,
              random.nextDouble() + 1),
          drawValue(
              null,
              BigDecimal.valueOf(random.nextInt()),
              BigDecimal.valueOf(random.nextInt()).movePointRight(20)),
          70L,
          0.7,
          ";");
    }
    return builder.build();
  }

  private @Nullable Object drawValue(@Nullable Object... values) {
    return values[random.nextInt(values.length)];
  }

  private static PlanNode.Sort.Key createKey(int column, int variant) {
    return PlanNode.Sort.Key.newBuilder()
        .setColumn(column)
        .setDescending(variant % 2 == 1)
        .setNullsFirst(variant >= 2)
        .build();
  }

  private static AggregateCall createCall(
      AggregateCall.Kind kind, DataType type, Integer... arguments) {
    return new AggregateCall(kind, List.of(arguments), false, List.of(), type);
  }
}
