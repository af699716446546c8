# A restart of all coordinators lost the owners of cached queries

- **Found by** the builder of the [cache on disk](../cache-on-disk.md), as a guess, and confirmed by an independent tester (a model). No answer was wrong.
- **Reproduction.** Three coordinators, and six tables of 150,000 rows with four panels each. Coordinator 3 is down while the tables become busy, so coordinators 1 and 2 are assigned to all. It returns, and then all three are killed.
  No load runs. One run each, on a shared machine:

  | After the restart | Before the fix | With it |
  |---|---|---|
  | Tables that kept both owners | 2 of 6 | 6 of 6 |
  | States restored on each coordinator | 15, 25 and 4 | 30, 30 and 0, which is all |

- **Cause.** The assignments lived only in the memory of the master and of its peers. So the hash chose again, but only the previous owners had the files, and a peer offers nothing from its disk.
  A master also replaced each owner that was not serving 3 s after the election, and for good.
- **Fix.** Each coordinator saves the assignments (`OwnerPlanFile`), uses them from its start, and reports them to the master. `InitialOwnerPlan` takes those of a running coordinator, or else the newest saved ones.
  In that case the balancer waits until all members serve, for up to a minute.
- **Rejected,** and not built: a journal record. The assignments can change each second and no safety rule depends on them, so they need no consensus and no place in the manifest.
- **Tests.** `OwnerRestartTest` and `SavedOwnerPlanTest`; both fail if the saved plan is not read. The wait for a late coordinator has only the unit test.
- **Remains.** Until a late owner serves, another coordinator answers its queries, and scans. A kill under load still loses each busy partition, which is the larger loss: 12 of 17 restores failed in such a run.
