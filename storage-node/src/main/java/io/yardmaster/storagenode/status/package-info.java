/**
 * What the master learns about the node: heartbeats, reports and counters (sections 3, 9 and 10).
 */
@NullMarked
package io.yardmaster.storagenode.status;

import org.jspecify.annotations.NullMarked;
