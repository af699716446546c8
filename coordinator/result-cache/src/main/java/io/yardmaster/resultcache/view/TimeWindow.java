package io.yardmaster.resultcache.view;

import com.google.common.math.LongMath;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.type.Values;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.planner.expression.TimeLiterals;
import io.yardmaster.resultcache.run.KeyComparison;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The conjuncts that limit a DATETIME, or an integer Unix time, to [{@code start}, {@code end}).
 *
 * <p>A view by exact time would be nearly as large as its partition. So the time axis is divided
 * into fixed <i>panes</i>. A pane that the window covers in part is a view of its own, by exact
 * time; whole panes are the groups of one other view. While the window slides, it reads the same
 * views until an edge enters another pane. An integer that is mistaken for a time still gets exact
 * answers.
 *
 * @param start {@link Long#MIN_VALUE} without a lower bound
 * @param end {@link Long#MAX_VALUE} without an upper bound
 */
record TimeWindow(List<Expr> conjuncts, Expr time, long unitsPerSecond, long start, long end) {

  /**
   * A window within this many panes reads them all by exact time. Each would become an edge soon,
   * and the fine time buckets of such a window would make a view of whole panes no smaller.
   */
  private static final int MAX_EXACT_PANE_COUNT = 5;

  private static final Expr EPOCH =
      new Expr.Constant(Types.DATETIME, LocalDate.EPOCH.atStartOfDay());

  /** Returns the window on the first time that {@code conjuncts} limit, or null. */
  static @Nullable TimeWindow find(List<Expr> conjuncts) {
    TimeWindow window = null;
    for (Expr conjunct : conjuncts) {
      TimeWindow bound = tryParseBound(conjunct);
      if (window == null) {
        window = bound;
      } else if (bound != null
          && bound.time.equals(window.time)
          && bound.unitsPerSecond == window.unitsPerSecond) {
        window =
            new TimeWindow(
                Expressions.concatLists(window.conjuncts, bound.conjuncts),
                window.time,
                window.unitsPerSecond,
                Math.max(window.start, bound.start),
                Math.min(window.end, bound.end));
      }
    }
    return window;
  }

  /** Returns one or more disjoint filters whose union is this window. */
  List<FilterSplit> splitIntoPanes(Duration paneDuration) {
    long paneWidth = paneDuration.toSeconds() * unitsPerSecond;
    long firstPane = start / paneWidth;
    long lastPane = Math.max(start, end - 1) / paneWidth;
    if (hasStart() && hasEnd() && lastPane - firstPane < MAX_EXACT_PANE_COUNT) {
      return LongStream.rangeClosed(firstPane, lastPane)
          .mapToObj(pane -> selectExactTimes(pane, paneWidth))
          .toList();
    }
    List<FilterSplit> parts = new ArrayList<>(List.of(selectWholePanes(paneWidth)));
    if (hasStart() && start % paneWidth != 0) {
      parts.add(selectExactTimes(firstPane, paneWidth));
    }
    if (hasEnd() && end % paneWidth != 0) {
      parts.add(selectExactTimes(lastPane, paneWidth));
    }
    return List.copyOf(parts);
  }

  /** Returns a view's {@code conjuncts} for the next pane, or null unless they select one pane. */
  static @Nullable List<Expr> shiftToNextPane(List<Expr> conjuncts, Duration paneDuration) {
    TimeWindow pane = find(conjuncts);
    if (pane == null || !pane.hasStart() || !pane.hasEnd()) {
      return null;
    }
    long paneWidth = paneDuration.toSeconds() * pane.unitsPerSecond;
    List<Expr> bounds = createBounds(pane.time, pane.start, pane.end);
    int index = Collections.indexOfSubList(conjuncts, bounds);
    if (index < 0 || pane.start % paneWidth != 0 || pane.end - pane.start != paneWidth) {
      return null;
    }
    List<Expr> shifted = new ArrayList<>(conjuncts);
    shifted.subList(index, index + bounds.size()).clear();
    shifted.addAll(index, createBounds(pane.time, pane.end, pane.end + paneWidth));
    return shifted;
  }

  static @Nullable TimeWindow tryParseBound(Expr conjunct) {
    LiteralComparison comparison = LiteralComparison.tryParse(conjunct);
    if (comparison == null || !comparison.isRange()) {
      return null;
    }
    Expr time = comparison.operand();
    boolean isInteger = Types.isInteger(time.type());
    if (!isInteger && !time.type().equals(Types.DATETIME)) {
      return null;
    }
    long literal = comparison.encodeLiterals().getLong(0);
    long unit = TimeLiterals.findUnitsPerSecond(literal).orElse(0);
    if (unit == 0
        || (!isInteger && unit != TimeLiterals.MICROS_PER_SECOND)
        || literal == Types.getMaxLong(time.type())) {
      return null;
    }
    boolean isBeforeBound =
        comparison.kind() == KeyComparison.Kind.GREATER
            || comparison.kind() == KeyComparison.Kind.LESS_OR_EQUAL;
    long bound = isBeforeBound ? literal + 1 : literal;
    return comparison.isLowerBound()
        ? new TimeWindow(List.of(conjunct), time, unit, bound, Long.MAX_VALUE)
        : new TimeWindow(List.of(conjunct), time, unit, Long.MIN_VALUE, bound);
  }

  boolean hasStart() {
    return start != Long.MIN_VALUE;
  }

  private boolean hasEnd() {
    return end != Long.MAX_VALUE;
  }

  private FilterSplit selectExactTimes(long pane, long paneWidth) {
    return new FilterSplit(createBounds(time, pane * paneWidth, (pane + 1) * paneWidth), conjuncts);
  }

  /**
   * The view covers two aligned spans that are each at least as long as the window, so its size
   * follows the window's and not the partition's. With one bound, a span is a day.
   */
  private FilterSplit selectWholePanes(long paneWidth) {
    long span = Duration.ofDays(1).toSeconds() * unitsPerSecond;
    long viewEnd = Long.MAX_VALUE;
    if (hasStart() && hasEnd()) {
      span = paneWidth * LongMath.ceilingPowerOfTwo((end - start) / paneWidth + 2);
      viewEnd = (start / span + 2) * span;
    }
    Expr units =
        Types.isInteger(time.type())
            ? time
            : Expressions.createCall(
                "timestampdiff", Expressions.createConstant("microsecond"), EPOCH, time);
    // The division rounds negative times up, which leaves them below every bound.
    Expr pane =
        Expressions.createCall("int_divide", units, new Expr.Constant(Types.BIGINT, paneWidth));
    return new FilterSplit(
        createBounds(time, hasStart() ? start / span * span : start, viewEnd),
        createBounds(
            pane,
            hasStart() ? Math.ceilDiv(start, paneWidth) : start,
            hasEnd() ? end / paneWidth : end));
  }

  /** Returns the conjuncts for [{@code low}, {@code high}), without those that the type implies. */
  static List<Expr> createBounds(Expr operand, long low, long high) {
    List<Expr> bounds = new ArrayList<>(2);
    if (low != Long.MIN_VALUE) {
      bounds.add(createComparison("greater_or_equal", operand, low));
    }
    if (high != Long.MAX_VALUE && high <= Types.getMaxLong(operand.type())) {
      bounds.add(createComparison("less", operand, high));
    }
    return bounds;
  }

  private static Expr createComparison(String function, Expr operand, long bound) {
    Expr literal =
        new Expr.Constant(operand.type(), Values.fromLong(bound, operand.type().getKind()));
    return new Expr.Call(function, Types.BOOLEAN, List.of(operand, literal));
  }
}
