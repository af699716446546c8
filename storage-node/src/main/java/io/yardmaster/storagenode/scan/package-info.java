/** Reads replicas at given versions for query fragments (Q2, Q3). */
@NullMarked
package io.yardmaster.storagenode.scan;

import org.jspecify.annotations.NullMarked;
