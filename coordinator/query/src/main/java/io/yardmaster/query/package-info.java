/** Runs an optimized logical plan on the storage nodes and streams its result. */
@NullMarked
package io.yardmaster.query;

import org.jspecify.annotations.NullMarked;
