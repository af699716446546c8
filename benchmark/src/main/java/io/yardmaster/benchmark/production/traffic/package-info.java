/** Schedules, sends and times production traffic. */
@NullMarked
package io.yardmaster.benchmark.production.traffic;

import org.jspecify.annotations.NullMarked;
