/**
 * Snapshots of cached states and the deltas since, on the local disk, from which a restarted
 * coordinator fills its cache. They are derived state: losing them costs only scans (S13). See
 * journal/cache-on-disk.md.
 */
@NullMarked
package io.yardmaster.resultcache.disk;

import org.jspecify.annotations.NullMarked;
