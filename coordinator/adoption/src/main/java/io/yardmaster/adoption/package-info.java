/** Moves the metadata of a storage tier into a journal, and out of it. */
@NullMarked
package io.yardmaster.adoption;

import org.jspecify.annotations.NullMarked;
