# JOBS-2: a frozen node stopped the replica check

- **Found by** an independent tester (a model).
- **Symptom.** After `SIGSTOP` of one node of three, the master listed it as dead, but the job stayed at 0% and held two permits of `PACED_FRAGMENTS` until the node resumed.
  Slow loads leave large queries as few as four of those permits.
- **Cause.** The node's kernel still acknowledges packets, so a scan ended only at its timeout of one hour. A step waits for all its scans.
- **Fix.** `TabletScan` abandons a scan within a second of its node becoming dead or being dropped. The tablet goes into the retry queue ([JOBS-1](jobs-1.md)).
- **Remains.** A node that answers heartbeats but no scan, as with a hung disk, still holds a step for the hour.
- **Test.** `ReplicaCheckTest.abandonsTheScansOfAFrozenNode`.
