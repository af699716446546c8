/**
 * The node's state. It exists twice, sharing its immutable replicas: orders validate against the
 * latest state, and everything that a caller can observe comes from the durable state (O4).
 */
@NullMarked
package io.yardmaster.storagenode.store;

import org.jspecify.annotations.NullMarked;
