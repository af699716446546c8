/** The threads and the diagnostic output of a node's process. */
@NullMarked
package io.yardmaster.storagenode.runtime;

import org.jspecify.annotations.NullMarked;
