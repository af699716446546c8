/**
 * The job that copies partitions to a new layout while they are loaded. See journal/rewrites.md.
 */
@NullMarked
package io.yardmaster.statement.rewrite;

import org.jspecify.annotations.NullMarked;
