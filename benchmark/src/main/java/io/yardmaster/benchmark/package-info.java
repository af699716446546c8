/** The {@code benchmark} command, its profiles and its scenarios. */
@NullMarked
package io.yardmaster.benchmark;

import org.jspecify.annotations.NullMarked;
