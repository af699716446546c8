/** Finds the partitions and buckets that can hold the rows that satisfy a predicate. */
@NullMarked
package io.yardmaster.query.pruning;

import org.jspecify.annotations.NullMarked;
