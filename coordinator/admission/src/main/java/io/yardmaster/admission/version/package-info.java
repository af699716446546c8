/**
 * The version rate limiter, which keeps loads within what the storage nodes compact.
 *
 * <p>A version leaves a rowset on each replica that it writes, and rowsets that await merging are a
 * <i>backlog</i>. Rule P6 limits the merges of one replica and of one node, so the backlog is
 * counted for each partition's fullest replica and for the whole cluster. Transactions that take
 * longer than the baseline are a third backlog, for CPU and disk time. A backlog within its burst
 * allowance delays nothing. Beyond that, the delay grows with the square of the excess. Delayed
 * loads share a version, so the delay settles where rowsets are written as fast as they are merged.
 * journal/version-rate-limiter.md compares this with other designs.
 */
@NullMarked
package io.yardmaster.admission.version;

import org.jspecify.annotations.NullMarked;
