# A plan cache for changing literals

## Problem

Planning a look-up takes 95 µs and allocates 80 KB. At 35,000 look-ups a second that is 3.3 cores and 2.8 GB of garbage a
second. Nearly every text is new, because keys and dates change.

## Options

| Option | Flaw |
|---|---|
| Cache by exact text | Almost no hits. |
| A separate fast path for look-ups | A second binder, and no help for dashboards. |
| Replace every literal with a parameter | Wrong plans: `ORDER BY 1`, `ROUND(x, 2)` and the column name of `SELECT a + 1` depend on the value. |
| List the positions where a literal must be kept | One omission is a wrong answer. |
| **Slots that are pinned when read** | A look-up in the cache takes two steps. |

Only the last was built. A literal in `WHERE` or `ON` becomes a slot that shows the binder only its type. The one way to get
its value pins it, and pinned values are part of the key. A literal that the binder never treats as a value, like the 2 in
`DECIMAL(9, 2)`, stays pinned. So forgetting a case costs a miss and not a wrong plan.

`NOW()`, the time zone, the user and variables are slots too. Constants are folded at each execution, after the slots are
filled, and so are the rewrites that depend on a value: `day >= '2024-01-02 10:00'` becomes `day > 2024-01-02`, but the same
template with midnight keeps `>=`.

There is no invalidation to forget either. Each hit resolves the table names again, which is also the privilege check, and
compares ids and definitions.

## Result

The key comes from the real lexer. A hand-written scanner would be faster, but could disagree with it about where a string
ends, and the whole hit takes only a few microseconds.

| Query | Without (µs, KB) | With (µs, KB) |
|---|---|---|
| Look-up | 95, 80 | 3.4, 4.6 |
| Group-by with `curdate()` | 235, 165 | 7.9, 10.4 |
| Top-N | 117, 98 | 4.8, 5.3 |
| Three-way join | 337, 297 | 6.4, 7.8 |

These are medians of five alternating rounds of `PlannerBenchmarkTest`, in thread CPU time on a busy 32-core VM;
[docs/sql.md](../docs/sql.md) has the ranges. Its tables have one partition, and a join's hit also sums the row counts of
its tables' partitions. 35,000 look-ups a second now take 0.12 cores to plan.

One hole got through the design and was caught by a test: `ORDER BY ?` with the value 1 had the same key as `ORDER BY 1`. The
marker now stays in the key.
