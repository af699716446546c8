/** Size-tiered compaction at the configured rates (P4 to P6). */
@NullMarked
package io.yardmaster.storagenode.compaction;

import org.jspecify.annotations.NullMarked;
