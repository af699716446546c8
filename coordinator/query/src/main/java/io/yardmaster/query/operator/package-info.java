/** Operators that only coordinators run, built on the engine's extension points. */
@NullMarked
package io.yardmaster.query.operator;

import org.jspecify.annotations.NullMarked;
