/**
 * Writes rows to replicas and commits them. Asynchronous, and confined to one event loop unless
 * stated otherwise, so that it also runs in the simulator.
 */
@NullMarked
package io.yardmaster.ingest.transaction;

import org.jspecify.annotations.NullMarked;
