/** Bloom filters of the distribution keys of partitions, by which look-ups skip partitions. */
@NullMarked
package io.yardmaster.resultcache.keyfilter;

import org.jspecify.annotations.NullMarked;
