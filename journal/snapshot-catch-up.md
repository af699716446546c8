# Catching up when a snapshot copy outlasts the log

## Problem

With `snapshot_entry_count=200`, a 3.7 MB snapshot, peer links of 200 kB/s and 36 loads a second, a new observer copied 8 snapshots
in a row and became ready only after the loads stopped. SOFAJRaft truncates the log up to the previous snapshot whatever the
followers need. Snapshots hold all labels, an estimated 118 GB after a year, and the default log covers about 12 minutes.

## Options

| Option | Verdict |
|---|---|
| A longer log | Moves the limit, and prolongs every restart. |
| No snapshot while an `InstallSnapshot` call runs | Misses the time after it, in which the member reads the retained log. |
| Copy only changed files (`filterBeforeCopyRemote`) | Unsafe as the library has it; [added later](bugs/rc16.md) with its defects worked around. |
| **No snapshot while a member that answers heartbeats is behind the last one** | Chosen. |

A heartbeat names the last entry that the member has acknowledged, or 0 while it needs a snapshot. So one rule covers the copy and
the log after it, and a dead member stops counting after 3 s. `catch_up_log_bytes` bounds the log for a member that answers and
never advances. Snapshots that replace a damaged one or record a change of voters are not postponed.

The copy's timeout was 1 h, which at 118 GB demands 33 MB/s, and a timeout restarts the copy. It is now a day.

## Result

`ReplicationTest` holds a copy for four snapshot intervals: 2 copies before, 1 after. The throttled run above was not repeated.

## After a failover

A copy still starts again under a new master ([RC16](bugs/rc16.md)). Each member flushes and compacts its label index by itself, so two members share no file unless one has just copied the other's. None of these is built:

| Option | What it needs |
|---|---|
| Finish the copy from the old master | That master must be alive, and keep the snapshot. It does nothing after a kill. |
| Send the values that were written after the member's own snapshot | Values carry their journal index, but finding them reads the whole index, and deletions leave no trace. It does nothing for an empty member. |
| Seal labels into immutable files at journaled indexes, and identify a file by its index range | The real fix. Look-ups need a filter for each file, so the files must also be merged by a journaled rule, and label purges must rewrite them. |

[Smaller labels](label-index.md#bytes-for-each-label) shorten each copy by 30%.
