package io.yardmaster.resultcache.view;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.protocol.PlanNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lists the ways to answer one aggregate or top-N from views.
 *
 * <p>They differ in which conjuncts they pull up. Pulling up {@code hub = 7} makes {@code hub} a
 * key of the view, which is then larger but serves every hub. The caller chooses by the sizes that
 * it observes.
 */
public final class ViewPlanner {
  public static final int MAX_TOP_ROW_COUNT = 10_000;

  static final Duration PANE_DURATION = Duration.ofMinutes(15);

  /** For tables with too many distinct times in {@link #PANE_DURATION}. */
  private static final Duration SHORT_PANE_DURATION = Duration.ofMinutes(1);

  /** Which conjuncts to pull up, from the most general view to the most specific. */
  private static final ImmutableList<Predicate<Expr>> PULL_UP_POLICIES =
      ImmutableList.of(
          _ -> true,
          LiteralComparison::isEquality,
          conjunct -> !LiteralComparison.isEquality(conjunct),
          _ -> false);

  private interface LookupFactory {
    ViewLookup createLookup(List<FilterSplit> filters, List<Expr> sortKeyBounds);
  }

  /** The rows that satisfy {@code conjuncts}, and how views answer for them. */
  private record Branch(List<Expr> conjuncts, LookupFactory factory) {}

  private final ViewInput input;
  private final @Nullable Expr firstSortKey;

  /** Several only for {@link TimeCases}. */
  private final List<Branch> branches;

  private final boolean pullsUpConjuncts;

  private ViewPlanner(
      ViewInput input,
      @Nullable Expr firstSortKey,
      List<Branch> branches,
      boolean pullsUpConjuncts) {
    this.pullsUpConjuncts = pullsUpConjuncts;
    this.input = input;
    this.firstSortKey = firstSortKey;
    this.branches = branches;
  }

  /**
   * Plans an aggregate, whose expressions come from {@link ViewInput#selectOutputs}.
   *
   * @param isAppendOnly whether rows are removed so rarely that each removal may cost a scan
   */
  public static ViewPlanner forAggregate(
      ViewInput input, List<Expr> groups, List<Measure> calls, boolean isAppendOnly) {
    return forAggregate(input, groups, calls, isAppendOnly, RangeOrder.LAST);
  }

  /** Plans an aggregate whose views sort the keys of ranges by {@code order}. */
  public static ViewPlanner forAggregate(
      ViewInput input,
      List<Expr> groups,
      List<Measure> calls,
      boolean isAppendOnly,
      RangeOrder order) {
    List<Branch> branches = new ArrayList<>();
    for (TimeCases.Case timeCase : TimeCases.splitAggregate(groups, calls)) {
      branches.add(
          new Branch(
              timeCase.conjuncts(),
              (filters, _) ->
                  new AggregateLookup(
                      input.getSource(),
                      filters,
                      timeCase.groups(),
                      timeCase.calls(),
                      isAppendOnly,
                      order)));
    }
    return new ViewPlanner(input, null, branches, /* pullsUpConjuncts= */ true);
  }

  /**
   * Plans the dimension of a {@link JoinLookup}, whose {@code columns} start with {@code keyCount}
   * join keys. It has one candidate, which answers with the count of each distinct row.
   */
  public static ViewPlanner forDimension(ViewInput input, List<Expr> columns, int keyCount) {
    LookupFactory factory =
        (filters, _) ->
            new DimensionLookup(
                input.getSource(), filters.getFirst().viewConjuncts(), columns, keyCount);
    return new ViewPlanner(
        input, null, List.of(new Branch(List.of(), factory)), /* pullsUpConjuncts= */ false);
  }

  /**
   * Plans a top-N with at least one of {@code sortKeys} and a {@code limit} from 1 to {@link
   * #MAX_TOP_ROW_COUNT}.
   */
  public static ViewPlanner forTopRows(
      ViewInput input, List<PlanNode.Sort.Key> sortKeys, int limit) {
    return new ViewPlanner(
        input,
        input.getOutputs().get(sortKeys.getFirst().getColumn()),
        List.of(
            new Branch(
                List.of(),
                (filters, bounds) -> new TopRowsLookup(input, filters, sortKeys, limit, bounds))),
        /* pullsUpConjuncts= */ true);
  }

  /** Returns whether the groups and calls had times from a clock, which the views do not have. */
  public boolean hasTimeCases() {
    return branches.size() > 1;
  }

  /**
   * Returns one or more lookups, from the most general to the most specific. Each is created on
   * first access. Both arguments together are the scan's predicate.
   *
   * @param fixedConjuncts stay in every view, because they let nodes read fewer rows
   */
  public List<ViewLookup> listCandidates(List<Expr> fixedConjuncts, List<Expr> otherConjuncts) {
    List<Expr> conjuncts = Expressions.concatLists(otherConjuncts, input.getConjuncts());
    if (!pullsUpConjuncts) {
      return listCandidates(
          Expressions.concatLists(fixedConjuncts, conjuncts),
          List.of(),
          branches.getFirst().factory());
    }
    List<List<ViewLookup>> candidatesByBranch = new ArrayList<>();
    for (Branch branch : branches) {
      if (!TimeCases.isExcluded(branch.conjuncts(), conjuncts)) {
        candidatesByBranch.add(
            listCandidates(
                fixedConjuncts,
                Expressions.concatLists(conjuncts, branch.conjuncts()),
                branch.factory()));
      }
    }
    return hasTimeCases()
        ? UnionLookup.combineCandidates(candidatesByBranch)
        : candidatesByBranch.getFirst();
  }

  private List<ViewLookup> listCandidates(
      List<Expr> fixedConjuncts, List<Expr> otherConjuncts, LookupFactory factory) {
    List<Expr> conjuncts = new ArrayList<>();
    List<Expr> sortKeyBounds = new ArrayList<>();
    for (Expr conjunct : otherConjuncts) {
      LiteralComparison comparison = LiteralComparison.tryParse(conjunct);
      boolean isSortKeyBound =
          comparison != null && comparison.isRange() && comparison.operand().equals(firstSortKey);
      (isSortKeyBound ? sortKeyBounds : conjuncts).add(conjunct);
    }
    List<Expr> allConjuncts =
        ImmutableList.copyOf(Iterables.concat(fixedConjuncts, conjuncts, sortKeyBounds));
    TimeWindow window = TimeWindow.find(conjuncts);
    if (window != null) {
      conjuncts.removeAll(window.conjuncts());
    }
    List<FilterSplit> splits = listSplits(fixedConjuncts, conjuncts);
    List<Supplier<ViewLookup>> candidates = new ArrayList<>();
    splits.forEach(
        split -> candidates.add(deferLookup(factory, split, window, PANE_DURATION, sortKeyBounds)));
    if (window != null) {
      candidates.add(
          deferLookup(factory, splits.getLast(), window, SHORT_PANE_DURATION, sortKeyBounds));
    }
    if (window != null || !sortKeyBounds.isEmpty()) {
      candidates.add(
          deferLookup(
              factory, new FilterSplit(allConjuncts, List.of()), null, PANE_DURATION, List.of()));
    }
    return Lists.transform(candidates, Supplier::get);
  }

  /** Returns the part of {@code conjunct} that even the most general view evaluates. */
  public static Optional<Expr> findViewPart(Expr conjunct) {
    return canPullUp(conjunct)
        ? Optional.ofNullable(LiteralComparison.tryParse(conjunct)).map(LiteralComparison::operand)
        : Optional.of(conjunct);
  }

  private static Supplier<ViewLookup> deferLookup(
      LookupFactory factory,
      FilterSplit split,
      @Nullable TimeWindow window,
      Duration paneDuration,
      List<Expr> sortKeyBounds) {
    return Suppliers.memoize(
        () ->
            factory.createLookup(
                window == null
                    ? List.of(split)
                    : Lists.transform(window.splitIntoPanes(paneDuration), split::intersect),
                sortKeyBounds));
  }

  private static List<FilterSplit> listSplits(List<Expr> fixedConjuncts, List<Expr> conjuncts) {
    List<FilterSplit> splits = new ArrayList<>();
    for (Predicate<Expr> policy : PULL_UP_POLICIES) {
      List<Expr> viewConjuncts = new ArrayList<>(fixedConjuncts);
      List<Expr> pulledUpConjuncts = new ArrayList<>();
      for (Expr conjunct : conjuncts) {
        (policy.test(conjunct) && canPullUp(conjunct) ? pulledUpConjuncts : viewConjuncts)
            .add(conjunct);
      }
      FilterSplit split = new FilterSplit(viewConjuncts, pulledUpConjuncts);
      if (!splits.contains(split)) {
        splits.add(split);
      }
    }
    return splits;
  }

  /** A conjunct that is not a comparison might tell -0 from 0, which form one group. */
  private static boolean canPullUp(Expr conjunct) {
    return LiteralComparison.tryParse(conjunct) != null
        || (FilterOperands.hasVaryingLiteral(conjunct)
            && !Iterables.any(
                FilterOperands.listOperands(conjunct),
                operand -> Types.isFloatingPoint(operand.type())));
  }
}
