package io.yardmaster.resultcache.view;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.Plan;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.resultcache.run.RunMerger;
import io.yardmaster.resultcache.run.SortedRun;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A {@link ViewQuery}, possibly with a {@link Truncation}, whose states follow changed rows. */
public final class ViewDefinition {
  private static final long HEAP_BYTES_PER_PLAN_BYTE = 28;

  /** With fewer rows in a group, a node's hash table costs more than it saves. */
  private static final long MIN_ROWS_PER_GROUP = 8;

  /**
   * The same for the two passes of a {@link TruncatedScan}, which also spare the builder's sort.
   */
  private static final long MIN_ROWS_PER_KEPT_ROW = 2;

  /** Interns the definitions that states use, so that a query neither encodes nor hashes a plan. */
  private static final LoadingCache<Key, ViewDefinition> INSTANCES =
      Caffeine.newBuilder()
          .weakValues()
          .executor(Runnable::run)
          .build(
              key ->
                  new ViewDefinition(
                      key.query(), key.truncation(), key.isCumulative(), key.filterKeys()));

  private record Key(
      ViewQuery query,
      @Nullable Truncation truncation,
      boolean isCumulative,
      FilterCost.@Nullable Keys filterKeys) {}

  private final ViewQuery query;
  private final @Nullable Truncation truncation;

  /** The truncation that queries ask for, before its reserve has grown. */
  private final @Nullable Truncation initialTruncation;

  /** Whether a scan must return the whole reserve, because an earlier state could not answer. */
  private final boolean guaranteesReserve;

  private final boolean isCumulative;

  /** Null unless the view's readers evaluate a filter for each value. */
  private final FilterCost.@Nullable Keys filterKeys;

  private final RowLayout layout;
  private final List<PlanNode> queryPlan;
  private final HashCode fingerprint;

  private ViewDefinition(
      ViewQuery query,
      @Nullable Truncation truncation,
      boolean isCumulative,
      FilterCost.@Nullable Keys filterKeys) {
    this.filterKeys = filterKeys;
    this.isCumulative = isCumulative;
    this.query = query.pruneColumns();
    this.truncation = truncation;
    this.initialTruncation = truncation;
    this.guaranteesReserve = false;
    layout = RowLayout.create(this.query.keys(), this.query.measures());
    queryPlan = this.query.createPlan();
    Hasher hasher =
        Hashing.sha256()
            .newHasher()
            .putInt(query.leadingKeyCount())
            .putBoolean(isCumulative)
            .putBoolean(truncation != null);
    if (truncation != null) {
      hasher
          .putInt(truncation.limit())
          .putInt(truncation.reserve())
          .putInt(truncation.order().size());
      truncation
          .order()
          .forEach(key -> hasher.putBoolean(key.getDescending()).putBoolean(key.getNullsFirst()));
    }
    if (filterKeys != null) {
      // The same rows may be too many for this filter, and a good index for an equality.
      for (List<Integer> keys : List.of(filterKeys.equalityKeys(), filterKeys.operandKeys())) {
        hasher.putInt(keys.size());
        keys.forEach(hasher::putInt);
      }
    }
    fingerprint =
        hasher.putBytes(Plan.newBuilder().addAllNodes(queryPlan).build().toByteArray()).hash();
  }

  /** Keeps the fingerprint, because a state with any reserve serves the same lookups. */
  private ViewDefinition(
      ViewDefinition original, Truncation truncation, boolean guaranteesReserve) {
    this.guaranteesReserve = guaranteesReserve;
    this.query = original.query;
    this.truncation = truncation;
    this.initialTruncation = original.initialTruncation;
    this.layout = original.layout;
    this.queryPlan = original.queryPlan;
    this.fingerprint = original.fingerprint;
    this.isCumulative = original.isCumulative;
    this.filterKeys = original.filterKeys;
  }

  /** Returns a view that ignores removed rows, as that of a {@link ValueRange} does. */
  static ViewDefinition createCumulative(ViewQuery query) {
    return INSTANCES.get(new Key(query, null, /* isCumulative= */ true, null));
  }

  static ViewDefinition of(ViewQuery query, @Nullable Truncation truncation) {
    return of(query, truncation, null);
  }

  static ViewDefinition of(
      ViewQuery query, @Nullable Truncation truncation, FilterCost.@Nullable Keys filterKeys) {
    return INSTANCES.get(new Key(query, truncation, /* isCumulative= */ false, filterKeys));
  }

  /** Identifies the view among those of one partition. */
  public HashCode getFingerprint() {
    return fingerprint;
  }

  /** Returns the fragment for any share of the tablets. Its scans all have replicas_index 0. */
  public List<PlanNode> getBuildPlan() {
    return getBuildPlan(1);
  }

  /**
   * Like {@link #getBuildPlan()}, if at least {@code fragmentCount} fragments share the tablets.
   */
  public List<PlanNode> getBuildPlan(int fragmentCount) {
    return truncation == null
        ? queryPlan
        : TruncatedScan.createPlan(query, truncation, guaranteesReserve ? 1 : fragmentCount);
  }

  /** Returns an alternative to {@link #getBuildPlan}. One builder can take the rows of both. */
  public BuildPlan createStreamingPlan() {
    return StreamingScan.createPlan(query);
  }

  /**
   * Returns whether {@link #createStreamingPlan} is the cheaper plan, given how many rows {@link
   * #getBuildPlan} has read and returned.
   */
  public boolean prefersStreaming(long scannedRowCount, long returnedRowCount) {
    return returnedRowCount * (truncation == null ? MIN_ROWS_PER_GROUP : MIN_ROWS_PER_KEPT_ROW)
        > scannedRowCount;
  }

  /** Returns the types of the rows of {@link #getBuildPlan}. */
  public List<DataType> getBuildTypes() {
    return layout.types();
  }

  /** Returns the columns of the batches that {@link ViewState#advance} takes. */
  public List<Column> getInputColumns() {
    return query.source().columns();
  }

  /** Returns the view that a sliding window reads after this one, if this is one of its panes. */
  public Optional<ViewDefinition> findNextPane() {
    return Optional.ofNullable(
            TimeWindow.shiftToNextPane(query.conjuncts(), ViewPlanner.PANE_DURATION))
        .map(
            conjuncts ->
                of(
                    new ViewQuery(
                        query.source(),
                        conjuncts,
                        query.keys(),
                        query.leadingKeyCount(),
                        query.measures()),
                    initialTruncation,
                    filterKeys));
  }

  public ViewBuilder createBuilder() {
    return new ViewBuilder(this, null);
  }

  /** Returns a builder that also supports {@link ViewBuilder#isFilterTooCostly}. */
  public ViewBuilder createCountingBuilder() {
    return new ViewBuilder(
        this, filterKeys == null ? null : new FilterCost.Counter(filterKeys, layout.types()));
  }

  /** Reads what {@link ViewState#encode} returned for the same fingerprint in the same release. */
  public ViewState decodeState(ByteBuffer encoded) {
    ByteBuffer input = encoded.slice();
    ViewDefinition definition =
        truncation == null
            ? this
            : new ViewDefinition(this, truncation.withReserve(input.getInt()), guaranteesReserve);
    List<SortedRun> runs = new ArrayList<>();
    for (int runCount = input.getInt(); runs.size() < runCount; ) {
      runs.add(SortedRun.readFrom(input, layout.types()));
    }
    return new ViewState(definition, runs);
  }

  ViewDefinition growReserve(int seriesCount) {
    return new ViewDefinition(
        this, requireNonNull(truncation).growReserve(seriesCount), /* guaranteesReserve= */ true);
  }

  boolean isCumulative() {
    return isCumulative;
  }

  ViewQuery getQuery() {
    return query;
  }

  RowLayout getLayout() {
    return layout;
  }

  int getLeadingKeyCount() {
    return query.leadingKeyCount();
  }

  @Nullable Truncation getTruncation() {
    return truncation;
  }

  /** Returns the view's plan without truncation. */
  List<PlanNode> getQueryPlan() {
    return queryPlan;
  }

  /** Applies the truncation, if there is one, to {@code rows}, which have distinct keys. */
  Batch truncateRows(Batch rows) {
    return truncation == null ? rows : truncation.truncateRows(rows, query.leadingKeyCount());
  }

  /**
   * Returns the run of {@code rows}, which have distinct keys, unless all their measures are 0.
   * Only a base is truncated, since changes may retract any of its rows.
   */
  Optional<SortedRun> createRun(Batch rows, boolean isBase) {
    Batch normalized = layout.normalizeRows(isBase ? truncateRows(rows) : rows);
    if (normalized.getRowCount() == 0) {
      return Optional.empty();
    }
    List<PlanNode.Sort.Key> orderKeys = listOrderKeys();
    return Optional.of(
        SortedRun.create(
            normalized, getLeadingKeyCount(), layout.getKeyCount() - orderKeys.size(), orderKeys));
  }

  /** Returns what {@link #createRun} does for the sum of {@code runs}. */
  Optional<SortedRun> mergeRuns(List<SortedRun> runs, boolean isBase) {
    int keyCount = layout.getKeyCount();
    List<PlanNode.Sort.Key> orderKeys = listOrderKeys();
    RunMerger merger =
        new RunMerger(
            runs, layout.types(), getLeadingKeyCount(), keyCount - orderKeys.size(), orderKeys);
    RowLayout numberedLayout =
        RowLayout.create(List.of(new Expr.ColumnReference(0, Types.BIGINT)), layout.measures());
    Batch rows = layout.isInvertible() ? merger.tryAddRows() : null;
    if (rows == null) {
      rows = numberedLayout.mergeRows(List.of(merger.readNumberedRows()));
    }
    if (isBase && truncation != null) {
      Batch truncated =
          truncation.truncateSortedRows(
              merger.decodeKeys(rows).appendColumns(rows),
              getLeadingKeyCount(),
              Batch.createRowRange(0, rows.getRowCount()));
      rows = truncated.selectColumns(RowLayout.listIndexes(keyCount, truncated.getColumnCount()));
    }
    Batch normalized = numberedLayout.normalizeRows(rows);
    return normalized.getRowCount() == 0
        ? Optional.empty()
        : Optional.of(merger.createRun(normalized));
  }

  private List<PlanNode.Sort.Key> listOrderKeys() {
    return truncation == null ? List.of() : truncation.listSortKeys(getLeadingKeyCount());
  }

  /** Estimates the objects of a plan as a multiple of its encoding, except for constant rows. */
  long estimateRetainedBytes() {
    long byteCount = 0;
    for (PlanNode node : queryPlan) {
      byteCount += node.getSerializedSize() * (node.hasValues() ? 1 : HEAP_BYTES_PER_PLAN_BYTE);
    }
    return byteCount;
  }
}
