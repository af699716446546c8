/**
 * Copies rowsets between nodes (section 8). The source sends a stream: the format version, then its
 * schema and its list of rowsets, each after its length, then the rowsets' blocks in order.
 */
@NullMarked
package io.yardmaster.storagenode.clone;

import org.jspecify.annotations.NullMarked;
