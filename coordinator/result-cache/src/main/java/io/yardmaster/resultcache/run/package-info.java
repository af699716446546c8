/** The storage format of views: immutable sorted rows, compressed and searchable in place. */
@NullMarked
package io.yardmaster.resultcache.run;

import org.jspecify.annotations.NullMarked;
