/** Generates the tables, loads and queries of a freight company from a seed. Performs no I/O. */
@NullMarked
package io.yardmaster.benchmark.workload;

import org.jspecify.annotations.NullMarked;
