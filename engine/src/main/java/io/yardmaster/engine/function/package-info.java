/** The scalar functions of the protocol's FUNCTIONS.md, which is their specification. */
@NullMarked
package io.yardmaster.engine.function;

import org.jspecify.annotations.NullMarked;
