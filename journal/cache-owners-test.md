# An independent test of query owners and the cache on disk

An independent tester (a model) read the code of [routing](query-owners.md), [the limit on bypasses](cache-overload.md), [the files](cache-on-disk.md) and [the changes to keyed views](bi-costs.md), and then used real processes:
three coordinators, three nodes, default settings, and tables of 120,000 to 200,000 rows. Each script ran once, on a **shared machine**. **No answer was wrong.** One defect was fixed: [a restart lost the owners](bugs/owners-lost-at-restart.md).

## What was tried

| Aim | Method | Result |
|---|---|---|
| The plan's encoding | About 50 panels on each coordinator against a scan: windows, `ROLLUP`, set operations, subqueries, `explode`, two time zones, `NOW()`, `sql_select_limit`, NaN, year 0, JSON, literals of up to 11 MB in all, results over 4 MiB | Equal, also the errors. Most were routed. |
| The owner's image | One writer commits to two tables in a transaction, and nine readers run six shapes. Each answer must be one commit, no older than any that was acknowledged or read before. | No violation in 1,400 commits |
| The same, with DDL | Two widenings, an added and a dropped column, the statements of two rewrites, and 300 account changes in a row | No violation or error |
| The same, with faults | Each coordinator paused for 3 s; a kill; a SIGTERM; a SIGTERM and a kill of all | No violation, and only connection errors. The others' slowest query took 0.26 s in one pause, and 0.9 s in two. One of those two paused the master; the other was not checked. After the single kill it took 0.24 s. |
| Privileges | A grant on a view only, then its revocation; `EXPLAIN ANALYZE` | The same on each coordinator |
| Limits | Extreme `query_timeout` and `exec_mem_limit`; a timeout with all nodes paused | Each ended in time, and no owner kept the query. |
| Refills of top rows | A list over an anti join loses 1 to 60 of its first rows in each load; three page shapes are compared with a model. | 3,600 right answers from a keyed view |
| Substring searches | Escapes, `_`, multibyte characters, and a match across two adjacent values | Equal |
| An observer joins and is dropped | Under loads, and panels with a window function, which have no keyed view | No error or wrong answer. It served no routed query, so no move was tested. |
| Rows on disk | `DROP TABLE`, with and without `FORCE`, and `TRUNCATE`, also while one coordinator is dead | Its files were gone within 5 s, and within 3 s of that coordinator's return. |

## Open

- **A kill under load loses the busy partitions:** 12 of 17 restores failed, against none of 26 after SIGTERM. So G28's restart holds only for an orderly stop, or for quiet tables.
- A coordinator that restarts alone does not get its busy tables back. So a rolling restart uses few files, and by the code, new owners scan the rows of keyed views.
- By reading only: an arrangement keeps a dropped column for as long as its other columns are used, and so does its file. A routed query whose caller dies runs until its timeout.

## Not tested

- The stall when an observer joins. The slowest query took 0.9 s at its start and 1.4 s at its removal, but 0.8 s before either, at a load average of about 100.
- Level 3 and mixed releases, a recovery that reuses versions, and a full disk were only read. Routing and assignments are behind level 4, each recovery changes the files' origin, and any failed write deletes all files.
- Damaged cache files and `KILL QUERY` have only their builders' tests, and `BypassLimiter` was only read.
