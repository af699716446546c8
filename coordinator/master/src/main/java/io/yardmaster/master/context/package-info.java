/** What the master's components share during one Raft term: the loop, the journal and the nodes. */
@NullMarked
package io.yardmaster.master.context;

import org.jspecify.annotations.NullMarked;
