/** Typed expression trees, the registry of the functions that they call, and their compiler. */
@NullMarked
package io.yardmaster.engine.expression;

import org.jspecify.annotations.NullMarked;
