/** The rows that each version removes from a partition and adds to it. */
@NullMarked
package io.yardmaster.resultcache.delta;

import org.jspecify.annotations.NullMarked;
