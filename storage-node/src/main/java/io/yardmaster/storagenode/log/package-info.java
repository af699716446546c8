/**
 * The files of a data directory: a checksummed log of segments that holds both the state changes
 * and the data, a checkpoint from which replay starts, and the watermark of the last fsync.
 */
@NullMarked
package io.yardmaster.storagenode.log;

import org.jspecify.annotations.NullMarked;
