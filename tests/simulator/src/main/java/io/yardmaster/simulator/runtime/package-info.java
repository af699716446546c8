/**
 * Virtual time, processes and the network. One thread runs a whole simulation, so nothing here is
 * thread-safe.
 */
@NullMarked
package io.yardmaster.simulator.runtime;

import org.jspecify.annotations.NullMarked;
