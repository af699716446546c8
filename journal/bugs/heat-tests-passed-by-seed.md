# Two heat tests passed by their seed

Two cases of `HeatPlacementTest` failed on two of twelve seeds each, so any new random draw in the master could fail them. The [test of the master](../master-test.md) found the system wrong in both. Both now pass on seeds 1 to 12.

## A new hot partition got too few nodes

- **Cause.** A node's placement cost adds the mean loads of its host and its rack, so on a host of its own it is over twice the load. The ranking charged a new replica only once. So nodes with slightly less load took over twice their share.
- **Fix.** The charge is in the unit of the cost.
- **Result.** In 16 seeds, the 48 replicas went to 14 to 26 of 30 nodes, with up to 6 on one. They now go to 25 to 30, with up to 3.
- **Tests.** `NodeRankingTest` failed before. `HeatPlacementTest` now requires 24 nodes instead of 18.

## A move paused commits after ten retries

- **Cause.** A promotion needs evidence that no later version has outdated. With a destination 200 ms away and 30 loads a second, few attempts succeed.
- **Measurement.** Without a limit, the most retries of any move in each of 24 seeds were at most 8 in 21 of them, and 13, 20 and 56 in the others. Every move ended.
- **Fix.** The limit is 60 retries, about a minute. It stays, because that tail has no bound. The pause had cost little: the slowest load took 681 ms, against 663 without it.
- **Remains.** One slow move can keep a fourth replica for that minute. The test's loads last 20 s, so it does not reach the pause.
