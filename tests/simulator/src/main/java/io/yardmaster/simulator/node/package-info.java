/** A model of a storage node, written from the protocol specification. */
@NullMarked
package io.yardmaster.simulator.node;

import org.jspecify.annotations.NullMarked;
