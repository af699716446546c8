# Test of maintenance, live settings and diagnosis

An independent tester (a model) read the code and ran real processes on a shared machine: 3 coordinators with 1 GB each and 6 nodes in three racks, and smaller clusters for upgrades and recoveries. Each case ran once, unless it found a bug.

## Found

| Case | Result |
|---|---|
| The manual's restart of three racks, with tables created during the first drain, under ordinary and two-phase loads | [Two racks never became safe](bugs/drained-rack-never-safe.md). Fixed. |
| Unread listings of long statements | [A user could end a coordinator](bugs/activity-listing-memory.md). Fixed. |
| A recovery from a backup that is older than a node's move | The manual's `--node` is refused with `WRONG_NODE`. Editing the manifest works, and the manual now says so. So does `MODIFY BACKEND` after a recovery without that node. |

## Found nothing

| Area | Tried |
|---|---|
| Address changes, under loads and checked queries | An outdated copy while the original was paused, which then resumed; back to the original, with the master killed right after the statement; two exchanges. All 604 confirmed loads were there once, and `ADMIN CHECK TABLE` agreed. |
| `SHOW STOP SAFETY` | No load or query failed when the racks that it called safe were killed. It was false while an outdated copy caught up. |
| Live settings | The durations and counts at their maximum together, and at their minimum, except that the grace period and the recycle bin's retention were not lowered. `mysql` could reset both. Bad values changed nothing. |
| Level 3, beside two coordinators of the previous release | Each new write was refused with the upgrade step. Listings warned of the omitted coordinators. `KILL` worked in both directions. |
| Export, recovery and a rolling restart | Settings outlasted both. A drain, its postponement and a global variable outlasted the recovery. |
| Privileges | The new statements and tables, as a user of one database and as one with only `NODE_PRIV` |
| Leaks | Strings, numbers, labels, comments and hints in about 20 statements; other users' statements and tables; unlisted tables in `/metrics`. By reading: account and routine load statements are not recorded, and the console writes only `textContent`. |
| Connection ids | The handshake and `CONNECTION_ID()` on each coordinator; `KILL` and `COM_PROCESS_KILL` across coordinators; Ctrl-C in MariaDB's `mysql`; `Statement.cancel` and `setQueryTimeout` in Connector/J and MariaDB's driver; `mysqladmin processlist`; a dump and its restore |

## Not tested

The slow-node detector was only read, and the console was not opened in a browser. No node stayed down past its grace period on real processes.

## Changed tests

`sessions.test` and the promise check now expect the refusal of `SET GLOBAL time_zone`, since `SET GLOBAL query_timeout` works. That is as strict. No fault test was changed.
