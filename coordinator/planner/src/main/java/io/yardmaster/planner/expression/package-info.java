/** MySQL's typing rules and functions in terms of the engine's, and constant folding. */
@NullMarked
package io.yardmaster.planner.expression;

import org.jspecify.annotations.NullMarked;
