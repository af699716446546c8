/**
 * Views over joins and groups that all include one key. Everything here is a pure computation.
 *
 * <p>A load changes the rows of such a {@link KeyedPlan} only for the loaded keys. An {@link
 * Arrangement} keeps the rows of a partition by key, so {@link KeyedState} can evaluate the plan
 * for those keys before and after the load, and advance ordinary views by the difference.
 */
@NullMarked
package io.yardmaster.resultcache.keyed;

import org.jspecify.annotations.NullMarked;
