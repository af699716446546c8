/** Observes a cluster during a run and summarizes the measurements. */
@NullMarked
package io.yardmaster.benchmark.report;

import org.jspecify.annotations.NullMarked;
