/** Turns subqueries into joins while their enclosing query is bound. */
@NullMarked
package io.yardmaster.planner.subquery;

import org.jspecify.annotations.NullMarked;
