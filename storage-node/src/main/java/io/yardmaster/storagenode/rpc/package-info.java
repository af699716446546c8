/**
 * The transport of section 2, on JDK sockets: the node's server, and its client for other nodes.
 */
@NullMarked
package io.yardmaster.storagenode.rpc;

import org.jspecify.annotations.NullMarked;
