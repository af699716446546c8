/** Starts nodes and speaks the storage protocol to them, for tests of any implementation. */
@NullMarked
package io.yardmaster.storagenode.harness;

import org.jspecify.annotations.NullMarked;
