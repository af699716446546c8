/**
 * Incrementally maintained views of one partition. Everything here is a pure computation.
 *
 * <p>{@link ViewPlanner} turns an aggregate or a top-N into {@link ViewLookup}s. A lookup names the
 * {@link ViewDefinition}s that it reads, which lack the query's varying literals, and computes the
 * query's rows from their {@link ViewState}s. A state is built by one scan, and then advanced by
 * the rows that each version removes and adds.
 */
@NullMarked
package io.yardmaster.resultcache.view;

import org.jspecify.annotations.NullMarked;
