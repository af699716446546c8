/** Relational operators that pull batches from their inputs, and the accounting of their memory. */
@NullMarked
package io.yardmaster.engine.operator;

import org.jspecify.annotations.NullMarked;
