package io.yardmaster.resultcache.view;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.planner.expression.TimeLiterals;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Moves comparisons with the current time out of an aggregate's groups and calls, into its filter.
 *
 * <p>In {@code SUM(due < NOW())}, the comparison is TRUE for the rows before some time, FALSE for
 * the later ones, and NULL for those without a time. Each of these cases is an aggregate without
 * the literal, over a {@link TimeWindow}.
 */
final class TimeCases {
  /** Each case needs about two views. */
  private static final int MAX_BOUND_COUNT = 6;

  /** An aggregate of the rows that satisfy {@code conjuncts}. */
  record Case(List<Expr> conjuncts, List<Expr> groups, List<Measure> calls) {}

  private TimeCases() {}

  /** Returns disjoint cases that cover all rows. That is one case unless it removes every time. */
  static List<Case> splitAggregate(List<Expr> groups, List<Measure> calls) {
    List<Case> whole = List.of(new Case(List.of(), groups, calls));
    Map<Expr, TimeWindow> windowsByComparison = new HashMap<>();
    List<Expr> expressions = new ArrayList<>(groups);
    calls.forEach(call -> expressions.addAll(call.arguments()));
    if (!Iterables.all(expressions, expression -> addComparisons(expression, windowsByComparison))
        || windowsByComparison.isEmpty()
        // The results of MIN_BY and MAX_BY cannot be merged without their keys.
        || Iterables.any(calls, call -> call.isExtremum() && call.arguments().size() > 1)) {
      return whole;
    }
    Expr time = windowsByComparison.values().iterator().next().time();
    SortedSet<Long> ends = new TreeSet<>();
    for (TimeWindow window : windowsByComparison.values()) {
      ends.add(window.hasStart() ? window.start() : window.end());
    }
    if (ends.size() > MAX_BOUND_COUNT
        || !Iterables.all(windowsByComparison.values(), window -> window.time().equals(time))) {
      return whole;
    }
    ends.add(Long.MAX_VALUE);
    List<Case> cases = new ArrayList<>();
    long previousEnd = Long.MIN_VALUE;
    for (long end : ends) {
      long start = previousEnd;
      cases.add(
          createCase(
              TimeWindow.createBounds(time, start, end),
              whole.getFirst(),
              Maps.transformValues(
                  windowsByComparison,
                  window ->
                      Expressions.createConstant(window.start() <= start && end <= window.end()))));
      previousEnd = end;
    }
    cases.add(
        createCase(
            List.of(Expressions.createCall("is_null", time)),
            whole.getFirst(),
            Maps.transformValues(
                windowsByComparison, _ -> new Expr.Constant(Types.BOOLEAN, null))));
    return cases;
  }

  /** Returns whether the case is that of a NULL time, which one of {@code conjuncts} rejects. */
  static boolean isExcluded(List<Expr> caseConjuncts, List<Expr> conjuncts) {
    return caseConjuncts.size() == 1
        && caseConjuncts.getFirst() instanceof Expr.Call test
        && test.function().equals("is_null")
        && Iterables.any(
            conjuncts,
            conjunct -> {
              LiteralComparison comparison = LiteralComparison.tryParse(conjunct);
              return comparison != null && comparison.operand().equals(test.arguments().getFirst());
            });
  }

  /**
   * Returns false if {@code expression} uses a varying time in another way. That includes integers:
   * panes of a number that only resembles a Unix time would be about as many as the rows.
   */
  private static boolean addComparisons(Expr expression, Map<Expr, TimeWindow> output) {
    if (TimeLiterals.findVaryingTime(expression) == null) {
      return true;
    }
    TimeWindow window = TimeWindow.tryParseBound(expression);
    if (window != null) {
      output.put(expression, window);
      return window.time().type().equals(Types.DATETIME)
          && TimeLiterals.findVaryingTime(window.time()) == null;
    }
    return expression instanceof Expr.Call call
        && !Iterables.any(call.arguments(), TimeLiterals::isUnixTime)
        && Iterables.all(call.arguments(), argument -> addComparisons(argument, output));
  }

  private static Case createCase(List<Expr> conjuncts, Case whole, Map<Expr, Expr> outcomes) {
    return new Case(
        conjuncts,
        List.copyOf(
            Lists.transform(whole.groups(), group -> Expressions.replaceParts(group, outcomes))),
        List.copyOf(
            Lists.transform(
                whole.calls(),
                call -> call.mapArguments(value -> Expressions.replaceParts(value, outcomes)))));
  }
}
