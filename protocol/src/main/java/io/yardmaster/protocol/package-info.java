/** The storage protocol's generated messages and its frame format. See {@code SPEC.md}. */
@NullMarked
package io.yardmaster.protocol;

import org.jspecify.annotations.NullMarked;
