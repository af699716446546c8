# The fault proxy stalled all links of 300 nodes

- **Found by** `random-faults` on `customer`. In the fencing check, loads stopped, and the driver ran out of descriptors.
- **Cause.** The proxy read every member's descriptors once for each new connection. Thread dumps during the stall had all eight carrier threads
  of the driver in `SocketOwners.findPeer`, so it forwarded nothing, and each timeout brought another connection. The product was not at fault.
- **Fix.** All connections that precede a scan share it. The faults, seed and checks are unchanged; an independent tester (a model) reviewed that.
- **Test.** The same run, with seed 3201, failed twice before the fix and passes with it. It needs a 32-core machine, so CI does not run it.
