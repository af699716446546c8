/**
 * The coordinator's remote calls: to storage nodes ({@link io.yardmaster.rpc.StorageClient}), to
 * other coordinators ({@link io.yardmaster.rpc.PeerClient}), and from both ({@link
 * io.yardmaster.rpc.PeerServer}). Production uses Netty, and the simulator a virtual network.
 */
@NullMarked
package io.yardmaster.rpc;

import org.jspecify.annotations.NullMarked;
