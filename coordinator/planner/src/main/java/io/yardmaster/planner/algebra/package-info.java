/** Converts to and from Calcite's relational algebra, in which plans are rewritten. */
@NullMarked
package io.yardmaster.planner.algebra;

import org.jspecify.annotations.NullMarked;
