/** The liveness of storage nodes and coordinators, and the simple commands to nodes. */
@NullMarked
package io.yardmaster.master.member;

import org.jspecify.annotations.NullMarked;
