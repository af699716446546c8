/** The {@code yardmaster} command. */
@NullMarked
package io.yardmaster.cli;

import org.jspecify.annotations.NullMarked;
