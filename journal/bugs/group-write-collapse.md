# Overloaded nodes wrote groups that then timed out

- **Found by** runs of G21 with too few cores, in which [almost no load succeeded](../large-groups.md). An independent tester (a model) reproduced it.
- **Reproduction.** 400 senders of 1.2 MB loads into one table, and three nodes that share a fifth of one core. In 80 s, 62 loads succeeded and 390 failed with
  "no reply before the timeout". With the fix, 207 succeeded and 126 failed so; in the last 30 s, 142 succeeded instead of 14. One run each, on a shared machine.
- **Cause.** A partition started up to four groups of 64 MiB whatever the nodes' rate, and `ConnectionWindow` lets transactions take turns. Below about 9 MB/s,
  each had a part of its rows written at `load_commit_timeout`. Running groups do not count towards `max_load_queue_delay`, so the next ones were admitted to the same end.
- **Options.** Only the last one was built.

  | Option | Verdict |
  |---|---|
  | Send the oldest transaction first | A load of 2 MB would wait behind every large group, and a standing queue would still start groups just before their timeout. |
  | Never overlap full groups | Halves the peak rate, and does not help with many tables. |
  | **Limit a table's bytes in flight to what the nodes took in 4 s** | Chosen. Tables and coordinators that share nodes each adapt, without a call. |

- **Fix.** `GroupWindow` starts at one full group. A group that takes over 4 s narrows it in proportion, down to 1 MiB, and waiting groups are formed again. A faster one widens it.
- **Test.** `LargeGroupTest.overloadedNodesSpendMostOfTheirTimeOnLoadsThatSucceed`. Of the 300 loads that its nodes can write, 49 succeeded with one table and 92 with six. It requires over 225.
- **Remains.** The window learns only when a group ends, so the first 30 s of a sudden overload can still be lost. It cannot tell a slow write from a slow commit:
  while every commit takes over its target, groups stay at 1 MiB. That happened at full scale, so [the target is now 10 s](../full-scale-writes.md#changes). Streams and staged two-phase loads have no such window.
