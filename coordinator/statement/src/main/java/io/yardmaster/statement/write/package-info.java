/** Statements that change rows. Each is one load transaction. */
@NullMarked
package io.yardmaster.statement.write;

import org.jspecify.annotations.NullMarked;
