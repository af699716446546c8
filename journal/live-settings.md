# Live settings

## Problem

Every setting was read once, at the start. To pause rebalancing or extend `dead_node_grace_period` during an incident, an operator had to edit each file and restart each coordinator, which moves the master
and empties caches when the cluster can least afford it. Doris's and StarRocks's manuals use `ADMIN SET FRONTEND CONFIG` for this, and we answered it with error 1235.

## Design

| Decision | Alternative | Why |
|---|---|---|
| The values are in the journal | In one process's memory, as in Doris | A failover would undo the change in the middle of the incident. `Source` in the listing shows what was left behind. |
| They are text in one message of `ClusterState` | A map field there, or a typed field each | Each commit rebuilds `ClusterState`, which would copy a map but shares a message. A new live setting needs no new format. |
| The statement validates, and replay does not | Validation in replay | Releases differ in their settings, and replay must give one result in all. A coordinator skips a value that it would refuse, with a warning. |
| Replay pushes the parsed values to `LiveOverrides`, before it publishes the image | Readers look into the image | `admission` is below `metadata`, and its queues need a notification to grant waiting permits. After a read barrier, the listing is current. |
| A setting is live only if it is declared so | All are | Most are copied into fields or size the heap. Accepting such a change and ignoring it is worse than refusing it. |
| Open sessions follow `SET GLOBAL` | Only new ones, as in MySQL | Dashboards keep 10,000 pooled connections for hours, so turning the cache off would have done nothing. In return, only five variables are allowed, and none changes a statement's meaning. |
| A live duration cannot be 0, and a watermark not above 100 | The files' rules | A grace period of 0 would rebuild a node at its first missed heartbeats. The files keep their rules, so that no coordinator fails to start. |

## Left out

- `max_connections` could lock out the operator who has to reset it.
- `load_precommit_timeout` is stored in each pre-commit, so raising it would not save those that are about to expire.
- Memory sizes divide the heap at the start. The cache's switch is therefore the variable `enable_result_cache`, which bypasses the cache and frees no memory.
- `query_result_cache_build_concurrency` has permits of several units, and one of those might never fit a lowered limit.

## Checks

Each of the 24 live settings has a test that changes it on a running component: `LiveMasterSettingsTest` in the simulator, `LiveLimitsTest`, `LiveLoadSettingsTest`, one in `DistributedQueryExecutorTest`,
and `LiveSettingsTest` on a cluster. With `Settings.get` changed to ignore the overrides, all 22 cases of the first four failed.

Reading at each use was not enough in two places. Moves that were queued when `max_concurrent_moves` became 0 would have counted as pending for ever, so they are discarded. Clones that waited for a slot
would have seen a higher limit only when another ended, so each placement scan starts them. Nothing prevents a later change from copying a live setting into a field, other than these tests.
