# Overlapping read barriers

## Problem

Every query and load waits for a ReadIndex round that starts after it has arrived (S8). One round ran at a time, so a caller waited for the rest of the current round and for the whole next one.
On one machine a round takes under a millisecond, and nothing showed this.

[On 12 coordinators](many-machines.md#fourth-run-the-targets-size) at half of the target, the master's network link was busy, and a round took 35 to 55 ms on the observers. Each of them had a round running for 58 to 60 s of a minute.
The barrier then took 91 to 100 ms on average, which was the whole median of a cached query, and a third of a small load.

## Options

| Option | Verdict |
|---|---|
| A lease on the master | Rejected: no safety rule may depend on a clock. |
| A round for each caller | Rejected on paper: 10,000 queries a second would cost the master 30,000 messages, since an observer's round also needs heartbeats. |
| **A further round every 10 ms while the last is older than 5 ms** | Chosen. It sends at most 100 requests a second for each coordinator, and nothing more than before while rounds are fast. At most 16 overlap. |

A round still serves only the callers that arrived before its start, so the safety argument is unchanged.

On the [next machines](many-machines.md#fifth-run-the-whole-target-and-its-faults) a load's `prepare` took about 100 ms with a peak, against 320 before, and about 80 without one, against 100. The master also owned no tables there, and no run has this change alone.
