/**
 * The RPC interfaces over TCP. Every frame is a 4-byte length and a body. Storage nodes speak the
 * frozen storage protocol; coordinators speak {@code PeerFrame}s after {@code PeerHandshake}.
 */
@NullMarked
package io.yardmaster.rpc.netty;

import org.jspecify.annotations.NullMarked;
