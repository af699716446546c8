# JOBS-1: the replica check skipped the tablets of an outage

- **Found by** an independent tester (a model), by reading `TabletScanStep`.
- **Symptom.** All members stop, and the coordinators start before the nodes. The job caught up at once, before any node answered: 26 of 64 tablets were not read
  in that pass, against none if the nodes started first. A tablet has the same time in every interval, so a weekly maintenance window, or a nightly peak with `BUSY` replies,
  would have skipped the same replicas for ever.
- **Cause.** A dead voter ended a tablet's turn. A failed scan was repeated once, in the next step, which during a catch-up follows within milliseconds.
- **Fix.** `RetryQueue` keeps each tablet without a digest from every voter. It is read again when its voters are alive, with doubling delays, and the next pass inherits it.
  A full queue, of 4,096 tablets, stops the cursor. An entry can be evicted 100 steps after its last attempt.
- **Rejected.** Stopping the cursor while any node is dead leaves the surviving replicas unchecked when they matter most, and for ever in a cluster without a spare node.
  An unbounded queue does not fit a job's 256 KiB.
- **Remains.** With over 4,096 tablets due in an outage of the nodes, and the coordinators running for over a tenth of the interval (17 hours), the oldest wait for their next turn.
- **Tests.** In `ReplicaCheckTest`: `skipsNoTabletIfTheCoordinatorsStartBeforeTheNodes`, `readsTheReplicasOfANodeThatWasDeadAtTheEndOfThePreviousPass` and
  `repeatsAFailedScanWithGrowingDelays`, which replaces a test of the single retry. Also `ReplicaCheckScaleTest.skipsNoTabletIfNoNodeAnswersForHalfADay` and `RetryQueueTest`.
