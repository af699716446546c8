/**
 * Resolves the names and types of a syntax tree by MySQL's rules, and builds its relational
 * algebra.
 */
@NullMarked
package io.yardmaster.planner.binder;

import org.jspecify.annotations.NullMarked;
