/**
 * How a member whose disk may be empty, old or damaged returns without breaking its earlier
 * acknowledgments and votes (S11).
 */
@NullMarked
package io.yardmaster.consensus.recovery;

import org.jspecify.annotations.NullMarked;
