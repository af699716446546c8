/** Injects faults into the processes, disks, clocks and network of a local cluster. */
@NullMarked
package io.yardmaster.testing.fault;

import org.jspecify.annotations.NullMarked;
