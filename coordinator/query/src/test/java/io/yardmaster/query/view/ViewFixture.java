package io.yardmaster.query.view;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.yardmaster.admission.Admission;
import io.yardmaster.admission.MemoryShare;
import io.yardmaster.common.Settings;
import io.yardmaster.engine.function.BuiltInFunctions;
import io.yardmaster.engine.operator.FilterOperator;
import io.yardmaster.engine.operator.MemoryPool;
import io.yardmaster.engine.operator.Operator;
import io.yardmaster.engine.operator.ValuesOperator;
import io.yardmaster.engine.plan.ExecutionContext;
import io.yardmaster.engine.plan.PlanExecution;
import io.yardmaster.engine.plan.SourceFactory;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.Plan;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.protocol.ScanReplicas;
import io.yardmaster.query.operator.LocalOperatorFactory;
import io.yardmaster.query.plan.PhysicalPlan;
import io.yardmaster.query.testing.ManualEventLoop;
import io.yardmaster.query.testing.Plans;
import io.yardmaster.resultcache.view.Answer;
import io.yardmaster.resultcache.view.BuildPlan;
import io.yardmaster.resultcache.view.Compaction;
import io.yardmaster.resultcache.view.DerivedData;
import io.yardmaster.resultcache.view.JoinLookup.PartitionStates;
import io.yardmaster.resultcache.view.StateAggregator;
import io.yardmaster.resultcache.view.ViewBuilder;
import io.yardmaster.resultcache.view.ViewDefinition;
import io.yardmaster.resultcache.view.ViewLookup;
import io.yardmaster.resultcache.view.ViewState;
import io.yardmaster.resultcache.view.WorkingMemory;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs plans over a {@link ShipmentCatalog} through views, or directly over all rows. */
final class ViewFixture {
  private static final LocalOperatorFactory OPERATORS =
      new LocalOperatorFactory(BuiltInFunctions.COMPILER, () -> {});

  /** Hub 1 has two rows, and hub 3 none. */
  private static final Batch HUBS =
      Batch.of(
          5,
          Vector.of(Types.INT, 0L, 1L, 1L, 2L, null),
          Vector.of(Types.INT, 7L, 7L, 8L, null, 9L));

  private final MemoryPool memory = new MemoryPool("limit", Long.MAX_VALUE);
  private final Supplier<List<Iterable<Batch>>> tablets;
  private final Map<HashCode, ViewState> states = new LinkedHashMap<>();
  private final List<AnsweredLookup> recentLookups = new ArrayList<>();
  private final DerivedData derivedData =
      new DerivedData(
          new Admission(Settings.DEFAULTS, new SimpleMeterRegistry(), new ManualEventLoop())
              .getMemory(MemoryShare.RESULT_CACHE));
  private @Nullable ViewFixture owners;
  private long joinWorkingBytes;
  private boolean repeatsOnePlan;
  private int scanCount;

  private record AnsweredLookup(ViewLookup lookup, List<ViewState> states, Batch rows) {}

  private int fragmentCount;

  /** {@code tablets} returns the current rows of {@code shipments}. */
  ViewFixture(Supplier<List<Iterable<Batch>>> tablets) {
    this.tablets = tablets;
  }

  /** Returns the root of the leftmost stage. */
  static PhysicalPlan findStageRoot(PhysicalPlan plan) {
    return plan instanceof PhysicalPlan.Gather gather
        ? gather.input()
        : findStageRoot(plan.getInputs().getFirst());
  }

  /** Also checks {@link StateAggregator}. The later plans must differ only in literals. */
  void expectOnePlan() {
    repeatsOnePlan = true;
  }

  void setOwners(ViewFixture fixture) {
    owners = fixture;
  }

  /** Returns the working memory that joins of views have reserved since the last call. */
  long takeJoinWorkingBytes() {
    long byteCount = joinWorkingBytes;
    joinWorkingBytes = 0;
    return byteCount;
  }

  int getScanCount() {
    return scanCount;
  }

  Collection<ViewState> getStates() {
    return states.values();
  }

  void applyChange(Batch removedRows, Batch addedRows) {
    for (HashCode fingerprint : List.copyOf(states.keySet())) {
      states.computeIfPresent(
          fingerprint, (_, state) -> advanceState(state, removedRows, addedRows));
    }
  }

  private static @Nullable ViewState advanceState(
      ViewState state, Batch removedRows, Batch addedRows) {
    List<Integer> columns =
        Lists.transform(state.getDefinition().getInputColumns(), Column::getColumnId);
    return state.advance(
        List.of(removedRows.selectColumns(columns)),
        List.of(addedRows.selectColumns(columns)),
        new MemoryPool("test", Long.MAX_VALUE));
  }

  /** Runs the compactions that are due, and returns what substitutes their results. */
  List<UnaryOperator<ViewState>> runCompactions() {
    return states.values().stream()
        .flatMap(state -> state.findCompaction(Long.MAX_VALUE).stream())
        .map(Compaction::mergeRuns)
        .toList();
  }

  void rewriteStates(UnaryOperator<ViewState> rewrite) {
    states.replaceAll((_, state) -> rewrite.apply(state));
  }

  /** Runs one fragment for each tablet, of which every fifth streams its rows. */
  ViewState buildState(ViewDefinition view) {
    ViewBuilder builder = view.createBuilder();
    List<Iterable<Batch>> tabletRows = tablets.get();
    for (Iterable<Batch> tablet : tabletRows) {
      BuildPlan build =
          ++fragmentCount % 5 == 0
              ? view.createStreamingPlan()
              : new BuildPlan(view.getBuildPlan(tabletRows.size()), view.getBuildTypes());
      Plan plan =
          Plan.newBuilder()
              .addAllNodes(build.nodes())
              .addScanReplicas(ScanReplicas.getDefaultInstance())
              .build();
      ExecutionContext context =
          new ExecutionContext(
              BuiltInFunctions.COMPILER, new TabletSource(tablet), memory, () -> {}, () -> 0);
      try (Operator fragment = PlanExecution.open(plan, context)) {
        assertThat(fragment.getTypes()).isEqualTo(build.types());
        builder.addBatch(build.conversion().apply(readAllRows(fragment)));
      }
    }
    return builder.finish();
  }

  List<ViewState> findStates(ViewLookup lookup) {
    lookup.getViews().stream()
        .filter(view -> !states.containsKey(view.getFingerprint()))
        .forEach(this::scanView);
    return lookup.getViews().stream()
        .map(view -> requireNonNull(states.get(view.getFingerprint())))
        .toList();
  }

  /** Each stage starts at its candidate with {@code candidateIndex} modulo their number. */
  List<String> runThroughViews(PhysicalPlan plan, int candidateIndex) {
    return Plans.readSortedRows(createOperator(plan, candidateIndex)::readBatch);
  }

  List<String> computeExpectedRows(LogicalPlan plan) {
    return Plans.readSortedRows(createReferenceOperator(plan)::readBatch);
  }

  private Operator createReferenceOperator(LogicalPlan plan) {
    if (!(plan instanceof LogicalPlan.Scan scan)) {
      return OPERATORS.createOperator(
          plan,
          plan.getInputs().stream().map(this::createReferenceOperator).toList(),
          memory.createReservation());
    }
    Operator rows =
        new TabletSource(
                scan.tableId() == ShipmentCatalog.HUBS_ID
                    ? List.of(HUBS)
                    : Iterables.concat(
                        (scan.tableId() == ShipmentCatalog.OWNERS_ID
                                ? requireNonNull(owners)
                                : this)
                            .tablets.get()))
            .readColumns(scan.columns());
    return scan.predicate() == null
        ? rows
        : new FilterOperator(
            rows, BuiltInFunctions.COMPILER.compileFilter(scan.predicate(), scan.types()));
  }

  private Operator createOperator(PhysicalPlan node, int candidateIndex) {
    if (node instanceof PhysicalPlan.TableScan scan) {
      assertThat(scan.table().id())
          .as("table that is read without a view")
          .isEqualTo(ShipmentCatalog.HUBS_ID);
      return createReferenceOperator(scan.scan());
    }
    if (node instanceof PhysicalPlan.ViewJoin join) {
      return wrapRows(node.getTypes(), joinViews(join, candidateIndex));
    }
    StageViews stage = findViews(node);
    if (stage != null) {
      Batch rows = computeRows(listCandidates(node, stage, candidateIndex));
      return stage.finishRows(
          wrapRows(stage.getAnswerTypes(), rows), OPERATORS, memory::createReservation);
    }
    List<Operator> inputs =
        node.getInputs().stream().map(input -> createOperator(input, candidateIndex)).toList();
    if (!(node instanceof PhysicalPlan.Operation operation)) {
      return inputs.getFirst();
    }
    Batch rows =
        readAllRows(
            OPERATORS.createOperator(operation.operator(), inputs, memory.createReservation()));
    if (operation.operator() instanceof LogicalPlan.Aggregate merge) {
      assertStateAggregatorAgrees(merge, operation.inputs().getFirst(), candidateIndex);
    }
    return wrapRows(node.getTypes(), rows);
  }

  /** The last runs of the plan, with other literals and at other versions, stand for partitions. */
  private void assertStateAggregatorAgrees(
      LogicalPlan.Aggregate merge, PhysicalPlan input, int candidateIndex) {
    StageViews stage = findViews(input);
    if (!repeatsOnePlan || stage == null || stage.hasUpperOperators()) {
      return;
    }
    ViewLookup lookup = listCandidates(input, stage, candidateIndex).getFirst();
    // Literals decide whether a plan has time cases, on which the partitions of one query agree.
    recentLookups.removeIf(recent -> !recent.lookup().getClass().equals(lookup.getClass()));
    recentLookups.add(new AnsweredLookup(lookup, findStates(lookup), computeRows(List.of(lookup))));
    List<AnsweredLookup> partitions =
        recentLookups.reversed().subList(0, 1 + (recentLookups.size() - 1) % 3);
    List<ViewLookup> lookups = Lists.transform(partitions, AnsweredLookup::lookup);
    List<List<ViewState>> partitionStates = Lists.transform(partitions, AnsweredLookup::states);
    List<String> expected = mergeAnswers(merge, Lists.transform(partitions, AnsweredLookup::rows));

    Batch merged =
        StateAggregator.tryMerge(merge, lookups, partitionStates, WorkingMemory.UNLIMITED);
    Batch combined =
        StateAggregator.tryCombineAnswers(lookups, partitionStates, WorkingMemory.UNLIMITED);

    if (merged != null) {
      assertThat(Plans.readSortedRows(wrapRows(merge.types(), merged)::readBatch))
          .isEqualTo(expected);
    }
    // The cutoff of a group without rows in one partition can precede its rows in another.
    if (combined != null || (partitions.size() == 1 && merged != null)) {
      assertThat(mergeAnswers(merge, List.of(requireNonNull(combined)))).isEqualTo(expected);
    }
  }

  private List<String> mergeAnswers(LogicalPlan.Aggregate merge, List<Batch> answers) {
    Operator input = new ValuesOperator(merge.input().types(), answers.iterator());
    return Plans.readSortedRows(
        OPERATORS.createOperator(merge, List.of(input), memory.createReservation())::readBatch);
  }

  private @Nullable StageViews findViews(PhysicalPlan node) {
    if (!(node instanceof PhysicalPlan.Gather gather)
        || node.listPartitionScans().getFirst().partition().id() == ShipmentCatalog.HUBS_ID) {
      return null;
    }
    StageViews stage = StageViews.analyze(gather.input(), this::computeBroadcast);
    assertThat(stage.getUnsupportedReason()).isNull();
    return stage;
  }

  private PlanNode.Values computeBroadcast(PhysicalPlan.Broadcast broadcast) {
    return PlanNode.Values.newBuilder()
        .addAllTypes(broadcast.getTypes())
        .addBatches(BatchCodec.encode(readAllRows(createOperator(broadcast, 0))))
        .build();
  }

  private Batch joinViews(PhysicalPlan.ViewJoin join, int candidateIndex) {
    JoinedStages stages = JoinedStages.analyze(join, this::computeBroadcast);
    ViewLookup facts = listCandidates(join.facts(), stages.facts(), candidateIndex).getFirst();
    ViewLookup dimension = listCandidates(join.dimension(), stages.dimension(), 0).getFirst();
    return stages.computeRows(
        List.of(new PartitionStates(ShipmentCatalog.SHIPMENTS_ID, facts, findStates(facts))),
        List.of(
            new PartitionStates(
                ShipmentCatalog.OWNERS_ID,
                dimension,
                requireNonNull(owners).findStates(dimension))),
        derivedData,
        byteCount -> joinWorkingBytes += byteCount);
  }

  private static List<ViewLookup> listCandidates(
      PhysicalPlan gather, StageViews stage, int firstIndex) {
    List<ViewLookup> candidates = stage.listCandidates(gather.listPartitionScans().getFirst());
    return candidates.subList(firstIndex % candidates.size(), candidates.size());
  }

  private Batch computeRows(List<ViewLookup> candidates) {
    for (ViewLookup lookup : candidates) {
      Answer answer = lookup.computeAnswer(findStates(lookup), WorkingMemory.UNLIMITED);
      Set<HashCode> rebuiltViews = new HashSet<>();
      while (answer instanceof Answer.Rebuild(List<ViewDefinition> views)) {
        assertThat(rebuiltViews.addAll(Lists.transform(views, ViewDefinition::getFingerprint)))
            .as("first rebuild of a view")
            .isTrue();
        views.forEach(this::scanView);
        answer = lookup.computeAnswer(findStates(lookup), WorkingMemory.UNLIMITED);
      }
      if (answer instanceof Answer.Rows(Batch rows)) {
        return rows;
      }
    }
    throw new AssertionError("No candidate has an answer");
  }

  private void scanView(ViewDefinition view) {
    scanCount++;
    states.put(view.getFingerprint(), buildState(view));
  }

  private static Operator wrapRows(List<DataType> types, Batch rows) {
    assertThat(
            IntStream.range(0, rows.getColumnCount())
                .mapToObj(column -> rows.getColumn(column).getType()))
        .containsExactlyElementsOf(types);
    return new ValuesOperator(types, List.of(rows).iterator());
  }

  private static Batch readAllRows(Operator source) {
    BatchBuilder rows = new BatchBuilder(source.getTypes());
    Stream.generate(source::readBatch).takeWhile(Objects::nonNull).forEach(rows::appendAll);
    return rows.build();
  }

  private record TabletSource(Iterable<Batch> batches) implements SourceFactory {
    Operator readColumns(List<Column> columns) {
      List<Integer> indexes = Lists.transform(columns, Column::getColumnId);
      return new ValuesOperator(
          Lists.transform(columns, Column::getType),
          Iterators.transform(batches.iterator(), batch -> batch.selectColumns(indexes)));
    }

    @Override
    public Operator openScan(PlanNode.Scan scan, ScanReplicas replicas, List<DataType> types) {
      return readColumns(scan.getColumnsList());
    }

    @Override
    public Operator openExchange(PlanNode.Exchange exchange) {
      throw new AssertionError("A build plan has an Exchange");
    }
  }
}
