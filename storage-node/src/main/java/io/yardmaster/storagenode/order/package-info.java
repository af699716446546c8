/** The orders of sections 5 to 7: replicas, writes and publishes. */
@NullMarked
package io.yardmaster.storagenode.order;

import org.jspecify.annotations.NullMarked;
