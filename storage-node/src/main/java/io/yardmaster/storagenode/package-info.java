/** The reference storage node of the storage protocol. See {@code docs/storage-node.md}. */
@NullMarked
package io.yardmaster.storagenode;

import org.jspecify.annotations.NullMarked;
