# Checking real answers under concurrent loads

## Problem

The benchmark must notice a lost, duplicated, partial or stale result in the queries that it times.
A group-by that overlaps 20 loads has a million legal answers, a run has up to millions of queries,
and the driver shares its machine with the cluster.

## Options

None of the rejected ones was built; each fails on paper.

| Option | Why not |
|---|---|
| Check separate probe queries, such as a count per label | The timed queries go through the plan cache, the look-up path, the result cache and shared fragments. A probe would check another path than the one whose speed is claimed. |
| Put a watermark into each query (`CASE WHEN batch_id > 4711 ...`) | Every query text becomes unique, so the result cache never hits and the measurement changes. |
| A column with one bit per load in flight, summed | A BIGINT sum over a million rows leaves about 40 bits. The hottest table has over 100 loads in flight at 60,000 a minute. |
| Keep whole results and search them with constraint propagation | Up to 100 rows per query: gigabytes for the query goals. |
| **A linear digest and a subset sum** | Chosen. |

Every query returns a count and three sums per group, one of them over a random 40-bit column. The
digest multiplies each by a pseudo-random odd factor of its group and adds them up, so the digest of
a table state is the sum of the digests of its loads, and a result costs 16 bytes. The checker
subtracts the loads that the query must have seen and solves a subset sum over the overlapping
ones: first the prefixes of the acknowledgment order, then windows of up to 36 by meeting in the
middle. Loads that share a `TxnId` count as one.

## Wrong guesses, found while designing it

- **Upserts are not linear.** Two concurrent updates of a key end in either order. A sequence column
  would fix the order but not the linearity. The generator updates a key only after its last
  write was acknowledged, so each load is a fixed "remove this row, add that one". The price: the
  benchmark never tests two concurrent writes to one key.
- **Weights alone are too short.** With 16 random bits, 40 loads in one group have millions of
  subsets with the same sum, and the checker would infer "this query saw that load" from a wrong
  one, and then report a later, correct query as stale. Hence the 40-bit column.
- **Updates that move a row to another hub cancel out** under a hub filter: adding and removing the
  same row sums to zero, which again gives two solutions. Updates therefore kept hub and customer,
  until [the checker learned to find such loads](large-data-benchmark.md).

## A false alarm

The first runs on 32 cores reported 4 misranked top-10 answers in 67,000, all on UNIQUE tables. The
checker had ignored overlapping loads that touch none of the ten returned groups, on the guess that
a load can only raise a group. An upsert can lower one, and so remove it from the result without
leaving a trace there. Such loads now count for the groups that they lower. A test shows that the
same answer still fails if the upsert does not overlap the query or does not lower the group enough.
The first fix was wrong too: it added empty groups to rankings of fewer than ten. What had been
missing was a random test with overlapping requests. `ConcurrentHistoryTest` is that test; with the
old checker it fails on UNIQUE tables alone, as the real runs did.

## Limits

Two overlapping queries that see incomparable sets of overlapping loads are caught only if the
timing contradicts them. An upsert that is applied twice is invisible unless it overwrites a later
one, or gets two `Success` replies; the checker catches both cases. Outside the ten groups that a
top-N query returns, an overlapping load counts group by group, so half a load there can pass.
