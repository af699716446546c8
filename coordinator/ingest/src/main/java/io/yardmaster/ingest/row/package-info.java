/** Converts rows to a table's types and finds their partitions, on the load's own thread. */
@NullMarked
package io.yardmaster.ingest.row;

import org.jspecify.annotations.NullMarked;
