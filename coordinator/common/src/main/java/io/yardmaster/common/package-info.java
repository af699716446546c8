/** Errors, settings and the event loop that all coordinator modules share. */
@NullMarked
package io.yardmaster.common;

import org.jspecify.annotations.NullMarked;
