# A deterministic simulator

## Problem

The promises fail, if at all, in windows of a millisecond: a master deposed between a commit and its reply, a node that
restarts between its acknowledgment and the commit. Real processes meet a few hundred faults an hour, and a failure among
them cannot be repeated.

## Choices

- **Model Raft, run everything above it.** The library has its own threads and clocks. The model keeps one committed log
  and is as unhelpful as Raft may be: a deposed leader leads on for up to 5 s, followers learn of commits late, and a
  random prefix of the entries in flight survives an election. The read barrier is the production class.
- **Model the node.** The real one has threads and files. The model passes the node's conformance tests for heartbeats
  and orders; its clone, scan and compaction are checked only by reading the specification.
- **Check rules, not only results.** The first plan was to rely on the clients' history. The table below shows why that
  is too weak.
- **Check against what nodes said, not what they hold.** A disk can be wiped a moment after it justified a commit, so
  "a majority holds it" is false in correct runs. The checker records each reply by node process, and counts only the
  process that the journal has registered.
- **Aim the faults.** Most faults are injected within 15 ms of a write, a clone or a creation, and each seed enables only
  some kinds of fault.

## Its power

Each row is one scratch change to production code, on the commit that added the simulator, with seeds from 1. The last
column had the white-box rule checks turned off, and stopped at 200 seeds.

| Rule | Change | First seed with rule checks | With only clients and convergence |
|---|---|---|---|
| S2 | Publish before the commit record | 1 | 1 (never repaired) |
| S2 | Compaction limit at the committed version | 1 | none |
| S3 | Staged evidence ignores the node's incarnation | 3 | none |
| S3 | Visibility ignores a later registration | 3 | none |
| S4 | Replay skips the label check | 1 | 1 (duplicate load) |
| S4 | Replay skips the majority check | 4 | none |
| S5 | A report aborts undecided transactions | 1 | 1 (never visible) |
| S5 | An unknown outcome is reported as a failure | 5 | 5 (failed load appears) |
| S5 | A pre-commit with an unknown outcome is aborted | 1,395 | 1,395 (run on past 200) |
| S6 | One replica suffices after 2 s | 2 | none |
| S8 | No read barrier | 1 | 1 (stale read) |
| S8 | A query joins a running ReadIndex round | 3 | 22 (stale read) |
| S9 | Replay promotes without checking the version | 4 | none |
| S9 | A removal ignores unfinished transactions | 3 | none |

Half of the changes were invisible to clients for 200 seeds, because losing a safety margin needs a second fault in the
right place to lose data. The pre-commit row was a real bug, found by reading. The simulator at first had no check for it,
and with the check it needed 1,395 seeds, so the 100 seeds of CI do not replace a long run.

## What it found

| Finding | Seeds affected |
|---|---|
| A restarted coordinator's old id block stayed open until its next load, so the rowsets of its dead transactions were never aborted on an idle coordinator. | 13 of 300 |
| While a pre-commit blocked a replica's removal, repair proposed the removal in a loop. This was no violation; the counters showed 113,000 refused replica changes against 19,000 accepted. | sum over 1,000 |
| With group commit, the attempt whose rows were loaded could be told that its label already existed: it had been forwarded, retried locally, and queued behind another attempt that then lost to it. | 15 of 500 |
| A new master presumed all nodes alive, and placement prefers empty nodes, so a TRUNCATE held across a failover went to long-dead nodes. The partition was never created. | 5 of 50,000 |
| After promotion and removal became one record, a new replica cloned only the visible version, needed the committed one to replace a dead voter, and that version needed its vote. | 77 of 50,000 |

The last one appeared only after some runs were made to start with dead nodes, which the one before had suggested. None of
the five lost or duplicated a row, and no run on unmodified code has done so.

Three kinds of report were the simulator's own fault. It looked for leftovers on a destroyed node's disk; its final load,
which must succeed, could draw a broken body; and it demanded a complete majority for a removal from a partition that had
never been created. That exemption came with a new check that nothing commits into such a partition.

## After the changes for scale

The run of 100,000 seeds preceded them. 8,000 new seeds then found two faults that CI's 100 had not:

- Seed 102,927 at 531601a: a streaming load hung past its timeout. Its writer took a new layout in the middle of a chunk, and
  nothing checked again that a majority was still possible.
- Seed 112,311 at 336e998: an idle cluster timed a load out, because the pacing interval exceeded the load's timeout. Pacing now
  takes at most half of it.

With both fixed, seeds 200,001 to 209,000 had no violation at 1469349.

## A rejection that another attempt overtook

At ce2a571, with the result cache, tablet counters and journaled pre-commits, a seed costs about 0.5 CPU seconds. Seeds 100,001 to 180,000
had one violation, which several thousand earlier seeds had missed.

In seed 141,195 a second phase was sent again after 2 s, because the master's host was slow. The master checks for reachable copies before it
journals the commit. One attempt found none and was rejected, and the other committed 2 ms later. So the client was told that its load stayed
pre-committed, although the commit that it had asked for took effect. Every other outcome of a transaction is decided by replay, which is why
resending had been safe.

Journaling the rejection would not help, since the other attempt can follow it. A rejection after a retry is now an unknown outcome, and the client
repeats the commit. That seed passes with the fix; the others were not run again.

Seeds 200,001 to 300,000 then had no violation on 565145a. Writing snapshots through `Path.toFile` broke the simulator's in-memory file system soon
afterwards, for half an hour, because that change ran only its own module's tests.
