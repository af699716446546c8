# JOBS-3: raising the feature level cleared the alert about inconsistent replicas

- **Found by** an independent tester (a model), in the simulator.
- **Symptom.** After `ALTER SYSTEM SET FEATURE LEVEL 4` the alert ended, although the replicas still differed. It returned only at the tablet's next turn, up to 7 days later.
- **Cause.** The scheduler ignored the soft job from then on, and planned a pass without a predecessor.
- **Fix.** The first journaled job is a copy of the soft one, with its cursor, retries and inconsistent tablets.
- **Test.** `ReplicaCheckTest.keepsItsAlertWhenTheLevelIsRaised`.
