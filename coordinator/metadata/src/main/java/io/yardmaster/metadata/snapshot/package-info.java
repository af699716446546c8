/** Converts an image to and from the entries of a snapshot file. */
@NullMarked
package io.yardmaster.metadata.snapshot;

import org.jspecify.annotations.NullMarked;
