/**
 * One member's files: their layout, their checks at start, and the record of what is durable in
 * them.
 */
@NullMarked
package io.yardmaster.consensus.storage;

import org.jspecify.annotations.NullMarked;
