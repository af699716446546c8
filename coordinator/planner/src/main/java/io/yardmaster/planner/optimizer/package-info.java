/** Rewrites relational algebra: predicate push-down, join order and column pruning. */
@NullMarked
package io.yardmaster.planner.optimizer;

import org.jspecify.annotations.NullMarked;
