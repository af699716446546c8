/** Routine Load: reads Kafka topics, and commits their offsets with their rows. */
@NullMarked
package io.yardmaster.routineload;

import org.jspecify.annotations.NullMarked;
