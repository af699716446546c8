/** Which coordinator does which work. See journal/topology.md. */
@NullMarked
package io.yardmaster.cluster.ownership;

import org.jspecify.annotations.NullMarked;
