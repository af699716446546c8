# An independent check of the promises

## Problem

The project's checkers were written with the code, and may share its wrong assumptions. This check
was designed from the documents by a reviewer who had written none of the code. It uses its own
clients (Python, PyMySQL, raw HTTP) and its own checker, which are not in the repository.

The whole check last ran on `23414f9` and found no violation. A shorter history on `27f4daa`, which
has the same production code, found none either. Earlier rounds found the defects listed below.

## Promises and their checks

| Promise | Check |
|---|---|
| 1. An acknowledged load is durable and seen | Every query that starts after `Success` or `FINISHED` contains the label, on any coordinator. At the end all replicas are equal. |
| 2. A label takes effect at most once | Up to three attempts of a label race on random coordinators and two tables, each with different rows. No answer has two. |
| 3. Whole loads, one version, never backward | Each load's count and sum are exact. Answers are ordered by inclusion and by real time. Loads with one `TxnId` appear together. |
| 4. A stale master changes nothing | Only through its effects: the other checks hold when the master resumes after 1 to 35 s. |
| 5. Failure is reported | The rows of an attempt that got `Fail` or `Label Already Exists` never appear. Those of `Publish Timeout` do. |
| A sender's loads apply in order, also pipelined | Twelve senders compare their own keys with a model: upserts, partial updates, deletes, mixed column lists, sequence columns and aggregates, in shared tables. |
| No update is lost | Two clients increment a pair of counters, which stay equal and within the acknowledged and the attempted count. |
| Two-phase commit | Rows are invisible before the commit. Of a racing commit and abort, only one succeeds. A pre-commit survives two disk replacements in a row. |
| Caches are never stale or wrong | Random queries with varying literals equal SQLite's answers across INSERT, DELETE, UPDATE, TRUNCATE, RECOVER, column changes, renames, swaps and ALTER VIEW. Time zones, variables and other users were checked by example. |
| DDL and grants apply at once everywhere | A load goes to a follower that was paused during the statement. Loads race with TRUNCATE, DELETE, DROP with RECOVER, and swaps. |
| Recovery keeps acknowledged loads | All three journals are destroyed under load, and restored from an older manifest as the guide says. |

## Runs

Three coordinators and four nodes ran on a busy 8-core VM, with 33 client threads. Columns were
added, renamed and dropped throughout. Faults: kills and pauses of the master, a follower, two
voters, one or two nodes; a kill of all members; empty and old disks; decommissioning; moving and
dropping the master.

| Commit | Seconds | Faults | Load attempts | Keyed writes | Answers | Violations |
|---|---|---|---|---|---|---|
| `6aedbd3`, before group commit | 150 | 8 | 6,783 | 3,951 | 6,671 | 0 |
| `ec81ef5`, frequent snapshots | 200 | 14 | 7,796 | 2,202 | 8,492 | 0 |
| `4a00fdb` | 240 | 12 | 5,060 | 2,659 | 10,445 | 0 |
| `8a4a7dc`, 30 rowsets at most, short timeouts | 150 | 18 | 4,028 | 2,232 | 12,989 | 0 |
| `23414f9` | 250 | 24 | 9,491 | 2,653 | 26,421 | 0 |
| `27f4daa` | 80 | 5 | 2,751 | 1,625 | 9,527 | 0 |

On `23414f9`, 1,932 of the 3,331 successful attempts shared a transaction; 940 others were refused,
and 1,044 had no known outcome. On that commit, 7,650 queries matched SQLite (27,600 on all commits),
2,389 loads raced 227 rounds of DDL or DELETE, and recovery kept all 402 acknowledged loads.

The checker can fail. Ten kinds of corruption of a real history, such as a lost load, a visible
refused attempt and two incomparable answers, were each reported under the expected name. With the
dimension table's inserts withheld from SQLite, 15 of 150 queries differed.

## Findings

No fault history found a defect. All came from reading the code for races and from trying the
guides' sentences.

| Finding | Outcome |
|---|---|
| **Part of a load.** A DELETE by predicate skipped partitions that were empty in its snapshot. A load that committed just before it lost its rows in the other partitions only: 12 of 19 races. | Fixed in `af8e0c3` |
| **Rows lost with `Success`.** A `deflate` body was read only to the end of its first zlib stream. | Fixed in `ee020d1` |
| A DELETE by key removed the sequence value, so an outdated load restored the row. Other DELETEs kept it. | Fixed in `af8e0c3` |
| `UPDATE t SET other.c = ...` ignored the qualifier. | Fixed in `af8e0c3` |
| `read_json_by_line` could not filter a malformed object. | Fixed in `ee020d1` |
| A valid load that raced `TRUNCATE ... FORCE` was told not to retry. | Fixed in `a6aef78` |
| A stored SUM wraps; `INSERT ... SELECT` rounds 2.5 into an integer column; TRUNCATE removes pre-committed rows. | Documented |
| A decommissioned node that is added again with its old disk stays dead, with `WRONG_NODE`. | Empty its data directory first |

The reviewer wrote `af8e0c3` and `ee020d1`, so for those two the later runs are not independent.

For the first finding, writing the predicate into every empty partition would not cover partitions
that loads create. Making every DELETE conditional on its targets would cause a conflict with any
concurrent load. It now names the empty partitions as read versions, or its targets if the table
creates partitions automatically.

One mistake in the check itself: in the first three runs the clients soon all waited for a paused
coordinator, so long pauses had little traffic. Later runs send to it only at the start and the end.

## Reviews of tests that were changed after they failed

| Change | Verdict |
|---|---|
| History checker, top-N (`446c161`, `64c3145`) | Needed, but looser than necessary: loads outside the snapshot's time bounds could excuse a ranking. Tightened in `add6524`. Half a load outside the returned groups can still pass. |
| Simulator, removals from an uncreated partition (`a3a9f65`) | As strict: the same commit checks that nothing commits into such a partition. |
| Fencing check (`27f4daa`) | As strict: the comparison is the same, and only the new master is held back. The cause of the original failure is inferred. A clone that outlasts the 2 s wait can still raise a false alarm. The shared test cluster no longer rebalances, so its tests no longer meet moves. |
| `MaintenanceTest` (`0b00912`) | **Weaker.** It no longer drops a running master; the guide was changed instead of the system. The last run above did that once: nothing was lost or stale, but 5 load attempts and 8 queries failed at the read barrier's timeout. |

## Not checked

Network partitions, power loss, observers, five voters, TLS, and large tables or clusters.
