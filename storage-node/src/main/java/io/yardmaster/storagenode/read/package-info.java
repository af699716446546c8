/** Computes the contents (R4) of a list of rowset parts, for scans and for compaction. */
@NullMarked
package io.yardmaster.storagenode.read;

import org.jspecify.annotations.NullMarked;
