# Loads that depend on stored rows

## Problem

Nodes fold rows when they are read, and never refuse one. So two kinds of load succeeded and stored something else:

- A partial update of a new key left NULL in an omitted column that is NOT NULL or defaults to `CURRENT_TIMESTAMP`.
- A `BIGINT SUM` at its maximum plus 1 read as the minimum, and a wrapped decimal made every scan of its column fail.

## Where to look keys up

| Option | Verdict |
|---|---|
| Refuse every partial update that omits such a column | Rejected: updates of existing keys are their purpose. |
| Each load reads, and commits on its read versions, as UPDATE does | Rejected: loads of a hot table would conflict with each other, and take a version each. |
| Write stored times again without read versions | Rejected: it loses a concurrent update of that column. |
| The *group* reads once, merges its loads in order, and commits on its read versions | Chosen. A partition has one group in flight, so only other writers conflict, and a retry has the master hold those back. |

A rowset has one column list, so existing keys get their stored time written again. A load that can create no key also
looks its keys up while it is parsed, so that a new key is a rejected row with a line number.

A streamed load cannot be written again, and its last row may be its first new key. Choosing its columns by the first chunk
would fail sorted files; always using read versions would fail updates of existing keys on a hot table. So it is staged in
both forms, and commits the one with read versions only if a key was new. A two-phase load cannot be refused at its commit,
so it writes no stored time and rejects new keys.

No lookup sees the earlier rows of a streamed or two-phase load, so `DeletedKeys` tracks its deletions, and the load fails if it
writes such a key again. It ignores sequence values, so it also refuses a rewrite after an outdated deletion.

A streamed or two-phase update of existing keys has no read versions, so at first a key that another load deleted in between came
back with NULL. Read versions would starve it on a hot table, and do not cover the time after a pre-commit. So a commit now says
whether it deletes, and only deletions conflict (`KeyDeletionReplay`). The cost: parallel two-phase writers that both delete and
omit such a column refuse each other, and must send the column.

## Sums

A lookup for every load would slow all AGGREGATE tables for an overflow that almost none meets. Instead a commit carries the
sum of its absolute values for each partition, as a fraction of the type's limit, and replay adds these up. Below 1 no key
can overflow. From there on, replay accepts only commits that read the partition, and none while it has a pre-commit.

The bound never falls. At first it counted rows from before feature level 2 or an adoption as 0, so those sums could still wrap.
Now their bound is unknown, which requires a lookup. That alone would slow every adopted table for good, and allow it one
two-phase load at a time. So the first load scans the partition once for sums beyond half of the limit, and journals 0.5 if there
is none. Refusing loads while an older pre-commit is pending was rejected, since one abandoned pre-commit would stop a hot table:
that load stays unchecked, as it was accepted, and its commit makes the bound unknown again.

## Measured

One coordinator and three nodes on an 8-core VM that other work kept at a load average of 11, so these are rough. 16 senders
in a closed loop updated 20 of 50,000 existing keys (skewed) in 8 buckets, for 3 s on a new table each time. Rows were run left to
right; each cell is loads a second, and the median in ms. No load failed.

| Round | No lookup needed | Omits a time default | Omits NOT NULL | Sums past the bound |
|---|---|---|---|---|
| 1 (cold JVM) | 292, 53 | 102, 132 | 109, 143 | 236, 64 |
| 2 | 311, 43 | 336, 38 | 231, 55 | 123, 133 |
| 3 | 117, 139 | 112, 147 | 123, 134 | 123, 131 |
| 4 | 123, 134 | 117, 138 | 117, 140 | 128, 130 |

Groups held 7 to 16 loads. From the end of round 2 every kind ran at about 7.5 versions a second, probably because of the version
budget, which hides the lookup.

| One streamed partial update | No lookup needed | Omits a time default |
|---|---|---|
| 100,000 new keys | 100 ms | 189 ms |
| 1,000,000 new keys | 388 ms | 1,053 ms |
| 100,000 existing keys | 58 ms | 504 ms |
| 1,000,000 existing keys | 525 ms | 4,051 ms |

The scans of a chunk, 2,048 keys each, run one after the other; running them concurrently was not tried.
