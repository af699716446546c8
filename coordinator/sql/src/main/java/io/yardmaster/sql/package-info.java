/** Turns SQL text into syntax trees, within fixed limits of size and nesting. */
@NullMarked
package io.yardmaster.sql;

import org.jspecify.annotations.NullMarked;
