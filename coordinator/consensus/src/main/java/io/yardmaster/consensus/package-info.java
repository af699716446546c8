/**
 * The replicated metadata journal: an ordered, durable log of opaque entries with one elected
 * leader. This package is the whole API; the Raft library stays behind it.
 */
@NullMarked
package io.yardmaster.consensus;

import org.jspecify.annotations.NullMarked;
