# A throttled table delayed the loads of all other tables

- **Found by** production traffic at 333 MB/s on many machines: the slowest 1% of the loads, small ones too, spent 520 to 930 ms in the phase `forward`.
- **Cause.** A coordinator stops reading a peer's connection at `rpc_max_queued_bytes` of unanswered requests. A forward is answered when its load is visible. So 64 MiB of loads
  that waited for one table's versions, which is 2 s at 32 MB/s, blocked every later forward on that connection.
- **Fix.** The owner already reserves load memory for a forward. With `PeerServer.registerReserving`, a request counts towards its connection only until then. Loads above 64 KiB also have
  their own connection, whose greeting earlier releases accept.
- **Test.** `PeerTransportTest.readsLaterRequestsWhileAcceptedOnesAwaitTheirReplies`. [The measurements](../full-scale-writes.md#changes) are from one machine.
