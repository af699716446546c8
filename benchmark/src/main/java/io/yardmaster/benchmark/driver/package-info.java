/**
 * Sends a workload to coordinators through Stream Load and Connector/J, and records the history.
 */
@NullMarked
package io.yardmaster.benchmark.driver;

import org.jspecify.annotations.NullMarked;
