/** Runs the coordinator's part of a query on the thread that reads the result. */
@NullMarked
package io.yardmaster.query.execution;

import org.jspecify.annotations.NullMarked;
