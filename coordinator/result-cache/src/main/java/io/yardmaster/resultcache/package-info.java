/** Cached query results that advance with the rows of each commit (S13). */
@NullMarked
package io.yardmaster.resultcache;

import org.jspecify.annotations.NullMarked;
