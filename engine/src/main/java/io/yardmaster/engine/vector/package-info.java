/** Rows in columnar form: in memory, in the batch encoding, and as keys of hashes. */
@NullMarked
package io.yardmaster.engine.vector;

import org.jspecify.annotations.NullMarked;
