package io.yardmaster.resultcache.view;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.protocol.DataType;
import io.yardmaster.resultcache.run.SortedRun;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers counts and sums over a join of facts with a dimension, where both change.
 *
 * <p>The facts have views by join key, and the dimension has a view of its rows. Each state is a
 * sum of immutable runs, so their join is the sum of the joins of all pairs of runs. Those are kept
 * in {@link DerivedData}, and together form the state of a view by the dimension's attributes,
 * which has every key that the query filters by. So a refresh joins only the runs that are new,
 * whatever its literals and versions.
 *
 * @param keyCount how many of the facts' groups, and of the dimension's columns, are join keys
 * @param attributeTypes of the dimension's other columns
 * @param unmatchedAttributes null for an inner join. For a left join, which requires unique keys in
 *     the dimension, the one row of attributes that a fact without a match gets.
 */
public record JoinLookup(
    int keyCount, List<DataType> attributeTypes, @Nullable Batch unmatchedAttributes) {

  /** The argument of {@link ViewLookup#computeAnswer} for one partition. */
  public record PartitionStates(long partitionId, ViewLookup lookup, List<ViewState> states) {}

  /** With the two runs, this determines their join. */
  private record JoinKey(
      long partitionId,
      HashCode factView,
      HashCode dimensionView,
      RunJoiner.Columns columns,
      int leadingKeyCount,
      @Nullable List<@Nullable Object> unmatchedAttributes) {}

  private record RunPair(Object factRun, @Nullable Object dimensionRun) {}

  /** The key of the future of a join that one query computes while others go on. */
  private record PendingPair(RunPair pair) {}

  private record DeferredJoin(
      CompletableFuture<Optional<SortedRun>> result, Supplier<Optional<SortedRun>> join) {}

  /**
   * Returns the attributes, the facts' other groups and the calls, with one row for each group.
   *
   * @param facts candidates of {@link ViewPlanner#forAggregate} with counts and sums only, for a
   *     table whose rows may be removed
   * @param dimension candidates of {@link ViewPlanner#forDimension}
   * @throws EngineException as {@link ViewLookup#computeAnswer} does
   */
  public Batch computeAnswer(
      List<PartitionStates> facts,
      List<PartitionStates> dimension,
      DerivedData derivedData,
      WorkingMemory memory) {
    List<ViewState> dimensionStates = Lists.transform(dimension, part -> part.states().getFirst());
    List<AggregateLookup> lookups = new ArrayList<>();
    List<List<ViewState>> states = new ArrayList<>();
    List<Object> stateKeys = new ArrayList<>();
    for (PartitionStates partition : facts) {
      AggregateLookup factLookup = (AggregateLookup) partition.lookup();
      List<Expr> joinKeys = factLookup.getGroups().subList(0, keyCount);
      List<Expr> attributes = new ArrayList<>(Expressions.referenceColumns(attributeTypes));
      attributes.replaceAll(
          attribute -> Expressions.shiftColumns(attribute, factLookup.getSourceWidth()));
      AggregateLookup joined = factLookup.replaceGroups(keyCount, attributes);
      List<ViewState> joinedStates = new ArrayList<>();
      for (ViewRead read : ViewRead.pairStates(factLookup.getReaders(), partition.states())) {
        ViewReader joinedReader = joined.getReaders().get(joinedStates.size());
        List<Expr> factKeys = read.reader().getKeys();
        RunJoiner.Columns columns =
            new RunJoiner.Columns(
                factKeys.size(),
                findIndexes(joinKeys, factKeys),
                findIndexes(joinedReader.getKeys(), Expressions.concatLists(factKeys, attributes)));
        ViewDefinition view = joinedReader.getView();
        JoinKey key =
            new JoinKey(
                partition.partitionId(),
                read.reader().getView().getFingerprint(),
                dimensionStates.getFirst().getDefinition().getFingerprint(),
                columns,
                view.getLeadingKeyCount(),
                unmatchedAttributes == null ? null : unmatchedAttributes.getRow(0));
        if (joinedStates.size() < joined.getFilterCount()) {
          stateKeys.add(key);
        }
        RunJoiner joiner = new RunJoiner(view, columns, unmatchedAttributes, memory);
        joinedStates.add(
            new ViewState(
                view, joinStates(read.state(), dimensionStates, joiner, derivedData, key)));
      }
      lookups.add(joined);
      states.add(joinedStates);
    }
    return lookups.getFirst().computeSums(lookups, states, stateKeys, derivedData, memory);
  }

  private List<SortedRun> joinStates(
      ViewState facts,
      List<ViewState> dimension,
      RunJoiner joiner,
      DerivedData derivedData,
      JoinKey key) {
    List<SortedRun> runs = new ArrayList<>();
    List<DeferredJoin> deferredJoins = new ArrayList<>();
    try {
      var _ =
          derivedData.useValues(
              key,
              values -> {
                PairJoiner pairs = new PairJoiner(values, runs, deferredJoins);
                for (SortedRun factRun : facts.getRuns()) {
                  if (unmatchedAttributes != null) {
                    pairs.addPair(factRun, null, () -> joiner.extendRun(factRun));
                  }
                  for (ViewState state : dimension) {
                    for (SortedRun run : state.getRuns()) {
                      pairs.addPair(
                          factRun, run.getIdentity(), () -> joiner.joinRuns(factRun, run));
                    }
                  }
                }
                return true;
              });
      deferredJoins.forEach(deferred -> deferred.result().complete(deferred.join().get()));
    } finally {
      deferredJoins.forEach(deferred -> deferred.result().cancel(false));
    }
    return runs;
  }

  /**
   * Adds the joins of pairs of runs to {@code output}. The join of a compacted run takes long, and
   * equals the sum of those of its parts. So queries go on with these, while the first of them
   * computes it among its {@code deferredJoins}, after its turn at the slot.
   */
  private record PairJoiner(
      DerivedData.Values values, List<SortedRun> output, List<DeferredJoin> deferredJoins) {
    void addPair(
        SortedRun factRun, @Nullable Object dimensionRun, Supplier<Optional<SortedRun>> join) {
      RunPair pair = new RunPair(factRun.getIdentity(), dimensionRun);
      List<RunPair> parts =
          Lists.transform(factRun.getPartIdentities(), part -> new RunPair(part, dimensionRun));
      if (values.containsKey(pair)
          || parts.isEmpty()
          || !Iterables.all(parts, values::containsKey)) {
        values.getOrComputeRun(pair, join).ifPresent(output::add);
        return;
      }
      CompletableFuture<Optional<SortedRun>> pending =
          values.getOrCompute(new PendingPair(pair), () -> deferJoin(join), _ -> 0);
      if (pending.isDone()) {
        values
            .getOrComputeRun(pair, pending.isCancelled() ? join : pending::join)
            .ifPresent(output::add);
        return;
      }
      for (RunPair part : parts) {
        values.getRun(part).ifPresent(output::add);
      }
    }

    private CompletableFuture<Optional<SortedRun>> deferJoin(Supplier<Optional<SortedRun>> join) {
      CompletableFuture<Optional<SortedRun>> result = new CompletableFuture<>();
      deferredJoins.add(new DeferredJoin(result, join));
      return result;
    }
  }

  private static List<Integer> findIndexes(List<Expr> expressions, List<Expr> list) {
    return List.copyOf(Lists.transform(expressions, list::indexOf));
  }
}
