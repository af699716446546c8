# A repeated group became many small ones

- **Found by** reading, after a run on 1,008 nodes in which the hottest table's slowest loads spent 19.6 s in the phase `queue`. That run does not show whether this was its cause.
- **Cause.** A retry may follow a lookup of sums that ran out of memory, so every retry was treated as a lookup: in groups of 4 MiB, each alone in its partitions.
  A group of 64 MiB that the nodes had refused for too many versions thus took 16 versions, one after the other, while new loads queued behind it.
- **Fix.** `QueuedLoad.mayLookUpKeys` counts a retry only if the table has a SUM column.
- **Test.** `LargeGroupTest.repeatsRefusedGroupAsOneVersion`, whose four loads took four versions.
- **Remains.** A table with a SUM column still splits every retry. Only the attempt knows whether it looked sums up.
