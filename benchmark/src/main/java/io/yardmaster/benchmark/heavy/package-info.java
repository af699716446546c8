/** Requests that exhausted a coordinator or a node of release 0.1.0, sent beside the traffic. */
@NullMarked
package io.yardmaster.benchmark.heavy;

import org.jspecify.annotations.NullMarked;
