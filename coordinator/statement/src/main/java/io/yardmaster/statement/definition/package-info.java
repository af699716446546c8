/** Translates between Doris's table syntax and the stored definitions, without side effects. */
@NullMarked
package io.yardmaster.statement.definition;

import org.jspecify.annotations.NullMarked;
