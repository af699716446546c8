# What a commit and a visible record carry

## Problem

Replay must check that a majority of each tablet's *current* voting replicas staged a transaction. The writer's layout can
be out of date by then, and a node can have restarted on an old disk. The record has to stay small, because there is one
per transaction and an upsert touches up to 1,008 replicas.

## Options for the commit

| Form | Size for 7 partitions of 48 buckets | Flaw |
|---|---|---|
| Ids of the staged replicas | about 3 KB | Grows with replicas. |
| Ids of the replicas that did *not* stage | We expected almost 0. It is about 1 KB. | Wrong guess: the writer proceeds on a majority, so a third of the replicas is normally unanswered. |
| A bitmap over the layout | 126 B | Means nothing once the layout has changed, so any repair would abort concurrent loads. |
| **Nodes that answered, an id limit, and exceptions** | 6 B per node | None found. |

The sizes are computed, not measured. The last form works because a replica never changes its node, and replay allocates
ids in increasing order. A replica whose id is below the writer's `nextId` was in the writer's image, so it was written if
its node answered. Each node comes with 32 bits of its incarnation id, and replay ignores a node that has registered
another since.

## Options for the visible record

The master counts publish replies and proposes `Visible`. Between that count and replay, a replica change or a registration
that was proposed earlier can apply.

1. Make the publisher watch registrations and layout changes, in flight as well as applied, and correct its counts. That
   is three code paths, each of which can be forgotten.
2. **Put the index of the image that the count started from into the record.** Replay refuses it if a layout or an
   incarnation is newer, and the publisher starts that transaction again.

We chose 2. It costs one extra publish round for the transactions in flight at such a change.

## Not journaled: which replicas missed a version

The first design kept this in the journal. With majority-first visibility a third of the replicas has "missed" every
version for a few milliseconds, so the record would be large and nearly always false. Nothing needs it: a node refuses a
version that it lacks, and every node reports to a new master at once.
