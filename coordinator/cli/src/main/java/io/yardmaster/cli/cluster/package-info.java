/** Runs a whole cluster as processes on one machine. */
@NullMarked
package io.yardmaster.cli.cluster;

import org.jspecify.annotations.NullMarked;
