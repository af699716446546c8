/**
 * The in-memory surroundings in which a coordinator runs the master's code before it is elected.
 */
@NullMarked
package io.yardmaster.master.warmup;

import org.jspecify.annotations.NullMarked;
