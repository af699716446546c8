/** The journal on SOFAJRaft, with the library's messages carried by the {@code rpc} module. */
@NullMarked
package io.yardmaster.consensus.raft;

import org.jspecify.annotations.NullMarked;
