/** The statements that create and control routine loads. */
@NullMarked
package io.yardmaster.statement.routineload;

import org.jspecify.annotations.NullMarked;
