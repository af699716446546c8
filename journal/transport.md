# Transport: length-prefixed frames, and one connection per traffic class

## Problem

A master exchanges tens of thousands of small messages a second with 300 to 1,000 nodes, and the test tier must fit 300
node processes on one 32-core machine. The cost of a call therefore decides both what the product can do and what can
be measured at all. The same sockets carry Raft heartbeats, whose delay causes elections.

## gRPC or our own frames

Echo servers were compared before the protocol was frozen: 50 JVMs on an 8-core VM, 150 calls a second each, 200 bytes.

| Server | CPU per call | Memory per process (PSS) | Cores for 300 nodes | Worst p99 in the first 5 s |
|---|---|---|---|---|
| gRPC | 562-714 µs | 42 MiB | 25-32 | 4.7 s |
| Frames on Netty | 254-274 µs | 33 MiB | 12 | 1.0 s |
| Frames on blocking sockets | 137-138 µs | 20 MiB | 6 | 54 ms |

gRPC would have used the whole machine for RPC. So nodes use blocking sockets. The coordinator holds thousands of
connections and uses Netty, which reached 259,000-305,000 calls a second at saturation against gRPC's 75,000-81,000.
The price is that timeouts, back-pressure, reconnection and authentication are ours to write.

The surprise in these numbers: a call costs 2-5 µs of client CPU at saturation and about 125 µs at a low rate. Thread
wake-ups cost more than bytes. That shaped the client. A caller only enqueues; the I/O thread serializes whatever has
gathered and flushes once, and timeouts live in that thread's own timer queue. No timer delays a flush.

## Decisions in the coordinator's transport

These were reasoned, not measured against alternatives.

- **A connection per traffic class.** On one TCP stream a 16 MiB write is ahead of every heartbeat behind it, and a node
  that pushes back stops reading the whole connection. Priorities inside a stream would need fragmentation, which the
  frozen protocol lacks. The cost is four sockets per node.
- **Raft has its own I/O thread**, on the accepting side too: the handshake names the lane, and the server moves the
  channel before it sends its last handshake message. Raft heartbeats and log entries use separate connections, so a
  voter that catches up over a slow link still answers heartbeats.
- **A failure says whether the request left the process.** Callers must tell "never sent" from "unknown outcome". A
  handler whose own outgoing call was never sent does not pass that reason on, because its caller's request *was* received.
- **Dead peers.** After a refused connection, calls fail at once for 50 ms. For half-dead connections we considered
  closing a connection when a call times out, but that would fail a long query because a short one beside it expired.
  `TCP_USER_TIMEOUT` closes it only when the kernel gets no acknowledgment.
- **The cluster secret is never sent.** The nodes' `Hello` sends its token in clear, and reusing that for coordinators
  would have been shorter. But then anything that listens at a former coordinator's address learns the secret. An HMAC
  exchange costs one more round trip per connection.
- **Reports stay serialized** until the master wants one. A second message type with the same wire format reads the
  envelope and leaves the replica list as bytes.

## Cost of a call

With 200-byte calls spread evenly over 1,000 loopback connections, so that no two share a system call, the client used
26-28 µs of CPU per call in five warm 3-second windows, kernel time included. That would be 2.7 cores at 100,000 calls a
second. The VM was overloaded by other work and reached only 28,000-45,000, so the full rate was not shown. The prototype's
2-5 µs on one connection says where the rest goes: batch per node above the transport.
