/** The simulated cluster and its faults. */
@NullMarked
package io.yardmaster.simulator.cluster;

import org.jspecify.annotations.NullMarked;
