/** Turns queries into logical plans, and caches them. */
@NullMarked
package io.yardmaster.planner;

import org.jspecify.annotations.NullMarked;
