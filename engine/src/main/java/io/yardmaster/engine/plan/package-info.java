/** Validates the protocol's flat plans, and turns them into running operators. */
@NullMarked
package io.yardmaster.engine.plan;

import org.jspecify.annotations.NullMarked;
