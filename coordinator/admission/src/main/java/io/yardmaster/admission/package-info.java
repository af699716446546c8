/** Decides which requests get memory, CPU time and connections; see docs/limits.md. */
@NullMarked
package io.yardmaster.admission;

import org.jspecify.annotations.NullMarked;
