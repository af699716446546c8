/** Statements that return rows: queries, EXPLAIN, SHOW and DESCRIBE. */
@NullMarked
package io.yardmaster.statement.read;

import org.jspecify.annotations.NullMarked;
