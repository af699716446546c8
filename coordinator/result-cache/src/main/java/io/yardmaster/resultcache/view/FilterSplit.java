package io.yardmaster.resultcache.view;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.planner.expression.Expressions;
import java.util.List;

/**
 * A filter divided between a view and its reader.
 *
 * @param viewConjuncts filter the view's input, so their literals are part of its fingerprint
 * @param pulledUpConjuncts filter the view's rows, so their operands are among its keys
 */
record FilterSplit(List<Expr> viewConjuncts, List<Expr> pulledUpConjuncts) {
  /** Returns the conjunction of both filters. */
  FilterSplit intersect(FilterSplit other) {
    return new FilterSplit(
        Expressions.concatLists(viewConjuncts, other.viewConjuncts),
        Expressions.concatLists(pulledUpConjuncts, other.pulledUpConjuncts));
  }
}
