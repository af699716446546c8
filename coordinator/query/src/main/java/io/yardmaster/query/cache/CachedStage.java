package io.yardmaster.query.cache;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.operator.MemoryReservation;
import io.yardmaster.engine.operator.Operator;
import io.yardmaster.engine.operator.UnionAllOperator;
import io.yardmaster.engine.operator.ValuesOperator;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.query.dispatch.FragmentTemplate;
import io.yardmaster.query.pruning.PartitionScan;
import io.yardmaster.query.resource.AttemptResources;
import io.yardmaster.query.view.StageViews;
import io.yardmaster.resultcache.store.CacheReader;
import io.yardmaster.resultcache.store.EntryDefinition;
import io.yardmaster.resultcache.store.EntryState;
import io.yardmaster.resultcache.store.ResultCache;
import io.yardmaster.resultcache.store.ScanRate;
import io.yardmaster.resultcache.view.Answer;
import io.yardmaster.resultcache.view.FilterCost;
import io.yardmaster.resultcache.view.JoinLookup.PartitionStates;
import io.yardmaster.resultcache.view.StateAggregator;
import io.yardmaster.resultcache.view.ViewDefinition;
import io.yardmaster.resultcache.view.ViewLookup;
import io.yardmaster.resultcache.view.ViewState;
import io.yardmaster.resultcache.view.WorkingMemory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs one stage without exchanges through the {@link ResultCache}. Each partition is answered from
 * maintained views, else from the fragment's result at the same version, else by a scan. Whatever
 * fails in the cache ends in that scan, so one query's failure never fails another. Confined to the
 * query's thread.
 */
public final class CachedStage {
  /** The parts of the query that the stage calls. */
  public interface Caller {
    /** Starts the stage's fragment on {@code partitions}. */
    Operator scanPartitions(List<PartitionScan> partitions);

    /** Counts rows that the cache contributes. It may throw to have the query planned again. */
    void addCachedBytes(long byteCount);

    /**
     * Returns true if the stage's consumer took its result from these states, and needs no rows.
     */
    boolean tryConsumeStates(
        List<ViewLookup> lookups, List<List<ViewState>> states, WorkingMemory memory);
  }

  /** The second attempt builds the entries that a gap or an exhausted state has dropped. */
  private static final int MAX_ATTEMPT_COUNT = 2;

  private final FragmentTemplate template;
  private final @Nullable StageViews views;
  private final ScanRate scanRate;
  private final AttemptResources resources;
  private final Caller caller;
  private final CacheReader reader;
  private final MemoryReservation memory;
  private final List<PartitionRead> partitions = new ArrayList<>();
  private final List<Batch> answers = new ArrayList<>();
  private long answerBytes;
  private long workingBytes;
  private long totalWorkingBytes;
  private @Nullable PartitionScan previousScan;
  private List<List<EntryDefinition>> previousFragment = List.of();

  /** {@code views} is null if the stage cannot be maintained. The stage closes {@code reader}. */
  public CachedStage(
      CacheReader reader,
      FragmentTemplate template,
      @Nullable StageViews views,
      ScanRate scanRate,
      AttemptResources resources,
      Caller caller) {
    this.template = template;
    this.views = views;
    this.scanRate = scanRate;
    this.resources = resources;
    this.caller = caller;
    this.reader = reader;
    this.memory = resources.createReservation();
    for (PartitionScan scan : template.getPartitions()) {
      partitions.add(
          new PartitionRead(
              scan, scanRate, views == null ? List.of() : views.listCandidates(scan)));
    }
  }

  /** Waits for the cached partitions, and starts the scan of the others. Call it once. */
  public Operator openRows() {
    List<Operator> parts = new ArrayList<>();
    try (reader) {
      if (views != null) {
        reader.allowPartitionScans();
        readMaintainedViews(views, parts);
      }
      readRemainingPartitions(parts);
      if (!answers.isEmpty()) {
        parts.add(finishAnswers(requireNonNull(views)));
      }
      recordRequests();
    } catch (RuntimeException e) {
      parts.forEach(Operator::close);
      memory.release();
      throw e;
    }
    return parts.size() == 1 ? parts.getFirst() : new UnionAllOperator(template.getTypes(), parts);
  }

  /**
   * Instead of {@link #openRows}: returns the states of all partitions, or null if one lacks them.
   * It builds views as a query's miss does, but never scans for the query.
   */
  public @Nullable List<PartitionStates> readStates() {
    try (reader) {
      List<PartitionRead> pending = partitions;
      for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT && !pending.isEmpty(); attempt++) {
        pending = listMisses(awaitMaintainedViews(pending));
      }
      reader.recordAdmission();
      recordRequests();
    }
    return listMisses(partitions).isEmpty()
        ? List.copyOf(
            Lists.transform(
                partitions,
                partition ->
                    new PartitionStates(
                        partition.scan.partition().id(),
                        partition.getLookup(),
                        partition.getViewStates())))
        : null;
  }

  /** Returns the rows that {@code computation} derives from states, and reserves their memory. */
  public Batch computeRows(Function<WorkingMemory, Batch> computation) {
    Batch rows = computeWithMemory(computation);
    reserveRows(rows);
    return rows;
  }

  /** Returns what the stage has cost, after {@link #openRows} or {@link #readStates}. */
  public RefreshHistory.Cost getCost() {
    long scannedRowCount = 0;
    for (PartitionRead partition : partitions) {
      boolean isScanned =
          partition.read == null
              || (partition.read.awaitsBuild()
                  && partition.states != null
                  && partition.states.getFirst() instanceof EntryState.SingleVersion);
      scannedRowCount +=
          isScanned
              ? scanRate.estimateScannedRowCount(
                  PartitionScan.estimateRowCount(List.of(partition.scan)))
              : 0;
    }
    return new RefreshHistory.Cost(scannedRowCount, totalWorkingBytes);
  }

  /** Returns the source of each partition, after {@link #openRows}. */
  public Multiset<PartitionSource> countSources() {
    return EnumMultiset.create(
        Lists.transform(partitions, PartitionRead::getSource), PartitionSource.class);
  }

  /** The query holds no permit for this stage yet, so waiting for a build blocks no other. */
  private void readMaintainedViews(StageViews stageViews, List<Operator> parts) {
    List<PartitionRead> pending = partitions;
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT && !pending.isEmpty(); attempt++) {
      List<PartitionRead> found = awaitMaintainedViews(pending);
      skipCostlyFilters(found);
      if (tryConsumeStates(stageViews, parts)) {
        answers.clear();
        return;
      }
      computeAnswers(found);
      pending = listMisses(found);
    }
  }

  /** Returns those of {@code pending} that had entries or builds to wait for. */
  private List<PartitionRead> awaitMaintainedViews(List<PartitionRead> pending) {
    List<PartitionRead> misses = findStates(pending, PartitionRead::listCandidateDefinitions);
    boolean awaitsBuilds =
        CacheReader.shouldAwaitBuilds(Lists.transform(misses, partition -> partition.tablets));
    if (!misses.isEmpty()) {
      reader.limitSpeculativeBuilds(template.computeShape());
    }
    if (awaitsBuilds) {
      exchangeHistory(misses);
    }
    handleMisses(misses, PartitionRead::listCandidateDefinitions, awaitsBuilds);

    List<PartitionRead> found =
        pending.stream().filter(partition -> partition.read != null).toList();
    found.forEach(partition -> partition.awaitStates(resources.getControl()));
    return found;
  }

  /** Discards the reads of views on which the pulled-up filter costs more than their scans. */
  private void skipCostlyFilters(List<PartitionRead> selected) {
    List<PartitionRead> costly = new ArrayList<>();
    long totalVisitCount = 0;
    for (PartitionRead partition : selected) {
      long visitCount =
          partition.states == null
              ? 0
              : partition.getLookup().estimateVisitCount(partition.getViewStates());
      if (FilterCost.exceedsScan(visitCount, partition.tablets.estimateRowCount())) {
        costly.add(partition);
        totalVisitCount += visitCount;
      }
    }
    if (totalVisitCount > FilterCost.ALLOWED_VISIT_COUNT) {
      for (PartitionRead partition : costly) {
        reader.revokeSavings(
            partition
                .listCandidateDefinitions()
                .get(requireNonNull(partition.read).candidateIndex()),
            partition.tablets);
        partition.skipCandidate();
      }
    }
  }

  private void readRemainingPartitions(List<Operator> parts) {
    List<PartitionRead> remaining = listMisses(partitions);
    List<PartitionRead> misses = findStates(remaining, this::getFragment);
    // Before the claims, so that no query waits for one that is itself in a queue.
    resources.admitScans(listScans(misses), scanRate);
    reader.recordAdmission();
    // While the query was queued, the entries that were missing may have been built.
    var _ = findStates(misses, PartitionRead::listCandidateDefinitions);
    misses.forEach(partition -> partition.awaitStates(resources.getControl()));
    skipCostlyFilters(misses);
    misses.forEach(this::computeAnswer);
    remaining = remaining.stream().filter(partition -> partition.states == null).toList();
    misses = listMisses(misses);
    handleMisses(misses, this::getFragment, /* awaitsBuilds= */ true);

    List<PartitionRead> found =
        remaining.stream().filter(partition -> partition.read != null).toList();
    scanPartitions(listMisses(misses), parts);
    List<Batch> batches = new ArrayList<>();
    for (PartitionRead partition : found) {
      partition.awaitStates(resources.getControl());
      if (partition.states != null
          && partition.states.getFirst() instanceof EntryState.SingleVersion state) {
        caller.addCachedBytes(state.getRetainedBytes());
        batches.add(state.rows());
      }
    }
    scanPartitions(listMisses(found), parts);
    if (!batches.isEmpty()) {
      parts.add(new ValuesOperator(template.getTypes(), batches.iterator()));
    }
  }

  /** Looks each of {@code selected} up, and returns the misses. */
  private List<PartitionRead> findStates(
      List<PartitionRead> selected,
      Function<PartitionRead, List<List<EntryDefinition>>> candidates) {
    for (PartitionRead partition : selected) {
      resources.getControl().checkRunning();
      partition.read = reader.findStates(candidates.apply(partition), partition.tablets);
    }
    return listMisses(selected);
  }

  private void exchangeHistory(List<PartitionRead> misses) {
    PartitionRead largest =
        Collections.max(misses, Comparator.comparingLong(miss -> miss.scan.partition().rowCount()));
    if (!largest.candidates.isEmpty()) {
      var _ =
          resources
              .getControl()
              .awaitResult(
                  reader.exchangeHistory(
                      largest.listCandidateDefinitions().getFirst(), largest.tablets));
    }
  }

  private void handleMisses(
      List<PartitionRead> misses,
      Function<PartitionRead, List<List<EntryDefinition>>> candidates,
      boolean awaitsBuilds) {
    for (PartitionRead partition : misses) {
      partition.read =
          reader.handleMiss(candidates.apply(partition), partition.tablets, awaitsBuilds);
    }
    reader.startBuilds();
  }

  /**
   * Lets the aggregate above the views, in this stage or its consumer, read the states directly.
   */
  private boolean tryConsumeStates(StageViews stageViews, List<Operator> parts) {
    if (Iterables.any(partitions, partition -> partition.states == null)) {
      return false;
    }
    List<ViewLookup> lookups = Lists.transform(partitions, PartitionRead::getLookup);
    List<List<ViewState>> states = Lists.transform(partitions, PartitionRead::getViewStates);
    LogicalPlan.Aggregate merge = stageViews.getDistinctMerge();
    if (merge == null) {
      return !stageViews.hasUpperOperators()
          && computeWithMemory(working -> caller.tryConsumeStates(lookups, states, working));
    }
    Batch rows =
        this.<@Nullable Batch>computeWithMemory(
            working -> StateAggregator.tryMerge(merge, lookups, states, working));
    if (rows != null) {
      reserveRows(rows);
      parts.add(
          stageViews.finishMergedRows(
              new ValuesOperator(merge.types(), Iterators.singletonIterator(rows)),
              resources.getOperatorFactory(),
              resources::createReservation));
    }
    return rows != null;
  }

  /** One answer for all partitions has each group once, which spares the operators above. */
  private void computeAnswers(List<PartitionRead> found) {
    List<PartitionRead> hits = new ArrayList<>(found);
    hits.removeIf(partition -> partition.states == null);
    Batch rows =
        hits.size() < 2
            ? null
            : this.<@Nullable Batch>computeWithMemory(
                working ->
                    StateAggregator.tryCombineAnswers(
                        Lists.transform(hits, PartitionRead::getLookup),
                        Lists.transform(hits, PartitionRead::getViewStates),
                        working));
    if (rows == null || !tryAddAnswer(rows)) {
      hits.forEach(this::computeAnswer);
    }
  }

  /** Adds the answer of the partition's maintained views, or else discards its read. */
  private void computeAnswer(PartitionRead partition) {
    partition.awaitStates(resources.getControl());
    if (partition.states == null) {
      return;
    }
    Answer answer;
    try {
      answer =
          computeWithMemory(
              working -> partition.getLookup().computeAnswer(partition.getViewStates(), working));
    } catch (EngineException _) {
      answer = new Answer.Unavailable(); // Only the query's own scan decides whether it fails.
    }
    switch (answer) {
      case Answer.Rows(Batch rows) -> {
        if (!tryAddAnswer(rows)) {
          partition.skipCandidate();
        }
      }
      case Answer.Unavailable _ -> partition.skipCandidate();
      case Answer.Rebuild(List<ViewDefinition> newViews) -> {
        newViews.forEach(view -> reader.replaceView(view, partition.tablets));
        partition.discardRead();
      }
    }
  }

  private <T extends @Nullable Object> T computeWithMemory(Function<WorkingMemory, T> computation) {
    resources.beginDecodingCachedRows();
    try {
      return computation.apply(
          byteCount -> {
            workingBytes += byteCount;
            totalWorkingBytes += byteCount;
            memory.resize(answerBytes + workingBytes);
            resources.checkCanContinue();
          });
    } finally {
      workingBytes = 0;
      memory.resize(answerBytes);
    }
  }

  /** A query that has returned rows cannot start again without the cache if its memory runs out. */
  private boolean tryAddAnswer(Batch rows) {
    if (!resources.canRestart()
        && answerBytes + rows.getRetainedBytes() > resources.getBufferBytes()) {
      return false;
    }
    reserveRows(rows);
    answers.add(rows);
    return true;
  }

  private void reserveRows(Batch rows) {
    long byteCount = rows.getRetainedBytes();
    caller.addCachedBytes(byteCount);
    answerBytes += byteCount;
    memory.resize(answerBytes);
    resources.checkCanContinue();
  }

  private Operator finishAnswers(StageViews stageViews) {
    return stageViews.finishRows(
        new ValuesOperator(stageViews.getAnswerTypes(), answers.iterator()),
        resources.getOperatorFactory(),
        resources::createReservation);
  }

  private void scanPartitions(List<PartitionRead> selected, List<Operator> parts) {
    if (!selected.isEmpty()) {
      parts.add(caller.scanPartitions(listScans(selected)));
    }
  }

  /** Neighboring partitions mostly have the same fragment, which is then encoded once. */
  private List<List<EntryDefinition>> getFragment(PartitionRead partition) {
    PartitionScan scan = partition.scan;
    if (previousScan == null
        || !previousScan.conjuncts().equals(scan.conjuncts())
        || !previousScan.buckets().equals(scan.buckets())) {
      previousScan = scan;
      previousFragment = List.of(List.of(new FragmentDefinition(template, scan)));
    }
    return previousFragment;
  }

  private void recordRequests() {
    int hitCount = 0;
    for (PartitionRead partition : partitions) {
      hitCount += partition.read != null && !partition.read.awaitsBuild() ? 1 : 0;
    }
    reader.recordRequests(hitCount, partitions.size() - hitCount);
  }

  private static List<PartitionRead> listMisses(List<PartitionRead> selected) {
    return selected.stream().filter(partition -> partition.read == null).toList();
  }

  private static List<PartitionScan> listScans(List<PartitionRead> selected) {
    return List.copyOf(Lists.transform(selected, partition -> partition.scan));
  }
}
