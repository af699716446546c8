# The Raft library, and what it took to trust it

## Problem

Every load needs two journal commits and every query a read barrier, so the journal's latency is in both. A stale barrier
breaks the promise that a query sees every acknowledged load. The project had no wish to write its own Raft.

## SOFAJRaft or Ratis

Both were run as three JVMs on an 8-core VM, with fsync and 500-byte records; medians of three runs or five failovers.

| | SOFAJRaft 1.4.1 | Ratis 3.3.1 |
|---|---|---|
| Commit p50, one in flight | 1.4 ms | 1.6 ms |
| Writes a second, 64 in flight | 27,600 | 5,070 |
| Follower ReadIndex p50 at 500 writes a second | 1.5 ms | 3.2 ms |
| Stale reads on a leader resumed after SIGSTOP | 0 of 20 | **17 of 20** |
| Follower whose log went backward | repaired | stuck until the next leader |
| Commits to the library in a year | 22 | 184 |

The stale reads decided it: Ratis skips the majority check for a commit index that it has confirmed before. SOFAJRaft is
less maintained, so it stays behind `MetadataJournal`, and runs over our transport without Bolt and Hessian.

## Failover time

The prototype used a 300 ms election timeout. A coordinator also parses loads and runs queries, and one long collector
pause would then depose it. But the library uses one number for both the silence that it tolerates and the period of its
check, so it can need twice the timeout, and 800 ms came close to our limit of 2 s. Time without a leader, ten failovers
each, `JournalBenchmark` on the same VM under other load:

| Variant, 800 ms tolerance | Killed: median (worst) | Paused: median (worst) |
|---|---|---|
| The library's timer | 1,467 (1,728) ms | 919 (1,647) ms |
| Checking every 300-500 ms | 993 (1,061) ms | 992 (1,185) ms |
| And giving up at once on a leader whose port refuses connections | 293 (510) ms | 922 (1,162) ms |

The first change removes the worst case and the second most of the time after a crash. The library's low median for a
pause is probably an artefact: each pause followed the previous election closely, and so met the timer in the same phase.
`ElectionTimer` relies on the library fixing its periods at start and reading the tolerance at each check. Check that at
each upgrade; only speed depends on it. [failover-time.md](failover-time.md) has the later changes, and
[library-assumptions.md](library-assumptions.md) what a second reading found.

## Elections on a starved machine

With a load average of 90 on 8 cores, a cluster changed its master ten times in three minutes without a fault. Backing off
after each election would also slow the second of two real failovers. Instead a member measures how late its own timer
thread wakes up, and tolerates six times the fifth longest stall of the last 20 s, up to five timeouts. One long pause
changes nothing. Two runs each, in which every member was stopped for 50-1,500 ms about once a second, for a minute:

| | New terms | Failover after a pause, without the stalls: median (worst) |
|---|---|---|
| Fixed tolerance | 12 and 15 | 1,020 (1,168) ms, one run |
| Following the stalls | 4 and 3 | 1,077 (1,398) and 1,051 (1,237) ms |

These runs had a load average of 25 to 60, under which a failover after a kill took 0.3-1.2 s in both variants. Elections
became rarer and did not stop. The change does not help if only the master stalls.

## Traps

Found by the prototypes:

| Library behaviour | Our answer |
|---|---|
| A write that fails may still commit. | Failure means "unknown", and replay deduplicates. |
| Votes are not fsynced by default. | Our own member file, fsynced and checksummed. |
| During a membership change ReadIndex counts only the new voters, and always the leader. | One voter per change; the leader refuses to remove itself. |
| ReadIndex to a paused leader fails only after 2 s. | `ReadBarrier` starts a new round when the leader changes. |
| An observer's read waits for the next heartbeat, 25 ms in the prototype. | The reply carries the leader's term, and the reader applies the heartbeat that it implies. |
| Elections connect while holding the node's lock. | Our client never blocks. |
| Its reply queue can stall after a reconnect; its server exposes administrative calls. | Requests go straight to the node, and only Raft's own. |
| Adding a voter hangs on an idle log. | Empty entries meanwhile. |
| A voter with an old disk votes at once. | [voter-amnesia.md](voter-amnesia.md) |

Found by reading its source:

| Library behaviour | Our answer |
|---|---|
| After a failed transfer it announces the same term again, with earlier entries unapplied. A full queue refuses one entry and takes the next. | The leader ends the term in both cases. |
| It neither checksums nor fsyncs a state machine's snapshot files, and then truncates the log. | A manifest and fsync. A leader verifies its snapshot before sending it. |
| It never releases a snapshot copied from the leader, so that directory stays until a restart. | We close its reader. |
| RocksDB's default recovery silently drops everything after a damaged record. | A strict read-only scan at start. |
| `reset` destroys the log database and then stores an entry of term 0. | Replaced by two truncations. |
| A promoted observer keeps a replicator whose acknowledgments do not count, and has no election timer. | Remove, then add; and start the timer. |
| Each of its timers wakes up every millisecond. | Its shared timers, which sleep. |
| It installs a handler for SIGUSR2, the JVM's signal for suspending threads. | The launcher gives the JVM another signal. |

Found by a test on a loaded machine: adding a voter fails as soon as that voter is silent for one election timeout. The
leader now repeats the addition while the voter still answers.

## Speed of the journal in release 0.1.0

Three processes on one 8-core VM that other work shared, ext4, 500-byte entries; the range of six 3-second runs. In
ten failovers each, at a load average above 30, writes stopped for 0.27-0.62 s (median 0.41) after a kill, and 0.84-0.98 s (0.90) after a pause.

| | Rate | p50 | p99 |
|---|---|---|---|
| Append, one in flight | 400-930/s | 1.0-2.2 ms | 2.0-6.6 ms |
| Append, 64 in flight | 13,800-31,900/s | 1.7-4.1 ms | 6.9-15 ms |
| Read barrier on a follower | 870-1,820/s | 0.5-0.9 ms | 0.9-5.3 ms |

```sh
bin/mvn -pl :consensus -am test -Dtest=JournalBenchmark -Dsurefire.failIfNoSpecifiedTests=false
```
