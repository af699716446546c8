/** The liveness of storage nodes and coordinators, and the simple orders to nodes. */
@NullMarked
package io.yardmaster.master.member;

import org.jspecify.annotations.NullMarked;
