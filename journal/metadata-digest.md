# Comparing the coordinators' metadata

## Problem

Raft makes the logs equal, not the results of replaying them. A nondeterministic replay, or a change that a release forgot to gate,
would give each coordinator its own catalog, and nothing compared them.

## Options

| Question | Option | Verdict |
|---|---|---|
| Which index? | A record that requests a digest | An idle journal would grow. |
| | Every Nth index | Days apart on a quiet cluster. |
| | **The first entry of each 30 s, by the entries' own time** | Chosen. No message is needed to agree on it. |
| What is hashed? | An incremental hash of each change | Every replay method would have to maintain it. |
| | **The snapshot encoding of the immutable image** | Chosen. It covers every future field, off the apply thread. |
| The labels? | A scan | They grow by an estimated 118 GB a year. |
| | **A running sum of the hashes of label writes, in the image** | Chosen. It starts at level 2, so older labels are not covered. |

Transaction decisions and command outcomes are left out of the sum: they hold error messages, and a release that reworded one would
raise a permanent false alert. A differing commit still shows, in the versions.

The first version summed once per entry, so the sum depended on how records were batched, which the simulator's seeds 1668, 2265 and
2282 found. It now sums per record. The replay times below are those of the first version.

A difference raises an alert. The master may be the one that is wrong, so only [a majority of the voters](bugs/rb9.md) stops a coordinator.

## Measured

CPU time on a shared 8-core VM, three rounds each:

| | Result |
|---|---|
| One digest at 180,000 tablets | 122 to 173 ms, or 0.5% of a core |
| One digest at 1,000,000 tablets | 545 to 622 ms |
| Building and replaying a load's two entries, at level 1 | 12.9 to 14.4 µs |
| The same at level 2, with the label sum and the update time | 14.2 to 15.9 µs |

## Following changes

At 3 million tablets a digest took 3.4 to 5.1 s of CPU and allocated 4.2 GB, every 30 s and on every coordinator. The option that was rejected above needs no help from replay once
[two images can be compared](master-background-work.md#finding-what-has-changed): `ImageHasher` keeps the sum of one hash for each table and partition, and replaces the terms of those that differ.
The terms are still the snapshot's encoding, and the rest of the image is hashed whole. At 20,000 loads a minute into 3,000 tables, the digest went from 0.17 cores to under 0.004. A process's first digest still takes 3.7 s.

The value differs from the earlier one, so it starts at level 4. The sum also no longer reads objects that have not changed, so it detects diverging replay, but not memory that is corrupted later.
