package io.yardmaster.query.keyed;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.yardmaster.admission.RequestControl;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.DataType;
import io.yardmaster.query.pruning.ScanPruner;
import io.yardmaster.resultcache.store.KeyedReader;
import io.yardmaster.resultcache.store.KeyedViewStore;
import io.yardmaster.resultcache.store.ResultCache;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The subplans of one query that keyed views can answer. Confined to the query's thread. */
public final class KeyedSubplans implements AutoCloseable {
  private static final int MIN_COSTLY_MISS_COUNT = 5;

  private final @Nullable KeyedViewStore store;
  private final MetadataImage image;
  private final ScanPruner pruner;
  private final List<String> descriptions = new ArrayList<>();
  private @Nullable KeyedReader reader;
  private @Nullable String missReason;

  /** {@code cache} is null if the query may not use it. */
  public KeyedSubplans(@Nullable ResultCache cache, MetadataImage image, ScanPruner pruner) {
    this.store = cache == null ? null : cache.getKeyedViews();
    this.image = image;
    this.pruner = pruner;
  }

  /** Returns {@code plan} with the answers that the cache has in place of their subplans. */
  public LogicalPlan substituteAnswers(LogicalPlan plan, RequestControl control) {
    return rewritePlan(
        plan,
        (node, query) -> {
          reader = reader == null ? requireNonNull(store).openReader(image, control) : reader;
          Batch rows = reader.findAnswer(query.request());
          describeView(query, "incremental source=" + (rows == null ? "scanned" : "maintained"));
          if (rows == null) {
            missReason =
                "its keyed view is not built yet, is behind, or would cost more than the scans";
            return node;
          }
          return query.finisher().apply(createValues(rows, query.answerTypes()));
        });
  }

  /** Declares that the query has computed the subplans that {@link #substituteAnswers} has left. */
  public void finishScans() {
    if (reader != null) {
      reader.finishScans();
    }
  }

  /** Releases the memory of the answers. Idempotent. */
  @Override
  public void close() {
    if (reader != null) {
      reader.close();
    }
  }

  /** Returns whether a keyed view can answer a subplan of {@code plan}. */
  public boolean hasView(LogicalPlan plan) {
    List<KeyedQuery> queries = new ArrayList<>();
    var _ =
        rewritePlan(
            plan,
            (node, query) -> {
              queries.add(query);
              return node;
            });
    return !queries.isEmpty();
  }

  /** Returns the lines of EXPLAIN about the keyed subplans of {@code plan}. */
  public List<String> explainPlan(LogicalPlan plan) {
    var _ =
        rewritePlan(
            plan,
            (node, query) -> {
              long missCount = requireNonNull(store).countRecentMisses(query.request());
              describeView(
                  query,
                  missCount < MIN_COSTLY_MISS_COUNT
                      ? "incremental"
                      : "costly reason='its last %d runs on this coordinator were scanned'"
                          .formatted(missCount));
              return node;
            });
    return descriptions;
  }

  /** Returns the lines of EXPLAIN ANALYZE, after {@link #substituteAnswers}. */
  public List<String> describeExecution() {
    return descriptions;
  }

  /** Returns why {@link #substituteAnswers} has left a subplan that looks like a keyed view. */
  public Optional<String> findMissReason() {
    return Optional.ofNullable(missReason);
  }

  private LogicalPlan rewritePlan(
      LogicalPlan node, BiFunction<LogicalPlan, KeyedQuery, LogicalPlan> rewrite) {
    // Only the first reference to a shared relation runs, but each would be answered.
    if (store == null || node instanceof LogicalPlan.Shared) {
      return node;
    }
    String reason = null;
    if (KeyedQuery.isCandidate(node)) {
      try {
        KeyedQuery query =
            KeyedQuery.plan(node, new KeyedSources(image, pruner, store.getMinRowCount()));
        if (store.mayFitMemory(query.request().view(), image)) {
          return rewrite.apply(node, query);
        }
        reason = "the rows of %s do not fit the cache".formatted(query.keys());
      } catch (NotKeyedException e) {
        reason = e.getMessage();
      }
    }
    int descriptionCount = descriptions.size();
    LogicalPlan rewritten =
        node.withInputs(
            node.getInputs().stream().map(input -> rewritePlan(input, rewrite)).toList());
    if (reason != null && descriptions.size() == descriptionCount) {
      missReason = reason;
      descriptions.add("KeyedView cache=none reason='%s'".formatted(reason));
    }
    return rewritten;
  }

  private void describeView(KeyedQuery query, String mode) {
    descriptions.add("KeyedView keys=%s cache=%s".formatted(query.keys(), mode));
  }

  private static LogicalPlan createValues(Batch rows, List<DataType> types) {
    return new LogicalPlan.Values(
        types,
        Lists.transform(
            IntList.of(Batch.createRowRange(0, rows.getRowCount())),
            row ->
                IntStream.range(0, types.size())
                    .mapToObj(
                        column ->
                            new Expr.Constant(
                                types.get(column), rows.getColumn(column).getObject(row)))
                    .toList()));
  }
}
