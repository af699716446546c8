/**
 * A model of what Raft guarantees, and of everything that it leaves open: stale leaders, lagging
 * followers and unknown outcomes.
 */
@NullMarked
package io.yardmaster.simulator.journal;

import org.jspecify.annotations.NullMarked;
