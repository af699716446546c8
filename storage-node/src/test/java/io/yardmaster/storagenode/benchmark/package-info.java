/** Measures a node's process. No build runs these classes unless {@code -Dtest} names them. */
@NullMarked
package io.yardmaster.storagenode.benchmark;

import org.jspecify.annotations.NullMarked;
