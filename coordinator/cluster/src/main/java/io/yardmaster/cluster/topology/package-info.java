/** The location, health and latency of each storage node. See journal/topology.md. */
@NullMarked
package io.yardmaster.cluster.topology;

import org.jspecify.annotations.NullMarked;
