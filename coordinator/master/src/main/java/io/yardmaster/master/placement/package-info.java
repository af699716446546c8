/** Chooses the nodes for new replicas. */
@NullMarked
package io.yardmaster.master.placement;

import org.jspecify.annotations.NullMarked;
