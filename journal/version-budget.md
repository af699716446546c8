# The version budget

This describes release 0.1.0. [One rate limiter](version-rate-limiter.md) has since replaced it.

**Problem.** Rule P6 limits merges per replica and per node, and no reply reveals either rate. One
hot table needs a version every 62 ms. At 60,000 loads a minute the nodes' total rate binds, and all
tables together need about one every 750 ms, which leaves no room for overshoot below a p99 of 1 s.
At light load nothing should wait.

## Options

| Option | Result |
|---|---|
| A fixed window | Measured in [group-commit.md](group-commit.md): right for one rate only |
| A wait proportional to `rowset_count` | Rejected on paper. Size-tiered merging leaves up to 30 rowsets on an idle node, and a healthy hot replica holds 80. A node that is 10% overloaded adds 0.1 a second to each count. |
| A token bucket per node on each coordinator | Rejected on paper. It needs the unknown rate, and each coordinator's share of it. |
| One loop for each limit, with an interval for each node | The first design, up to 96057c8. It sustained 30,000 loads a minute. |
| **One loop for each limit, with one interval for the cluster** | Chosen in db1bad5, which removed the first; see [below](#one-interval-for-the-cluster) |

*Per replica:* the interval doubles with every 16 rowsets above 32, so the count settles wherever
the rates meet. A `TOO_MANY_VERSIONS` reply rescales the curve to that node's limit.

*Per node, in the first design:* `contiguous_version - rowset_count` rises only through merges, so write replies show a
replica that has had ten new versions for 3 s without one. Three such partitions, or one for 15 s,
mark the node as saturated. What it merges then, by its counters, is its capacity, and an integrator
moves the interval until it publishes 99% of that. One coordinator does this for all: separate
controllers would let the least throttled one win the node's merges, which go to the highest count.

## In the model

`VersionBudgetTest` runs the production code against a compaction model: 300 nodes, each bucket
placed separately, the second half of 240 s, one seed. It has no CPU limit.

| Loads a minute; replica, node rate | p99 ms | Share merged | Highest count |
|---|---|---|---|
| 4,000; 16, 64 | 9 | 0.97 | 22 |
| 20,000; 16, 64 | 358 | 0.98 | 19 |
| 60,000; 16, 64 | 837 | 0.99 | 37 |
| 4,000; 2, 12 | 2,078 | 0.95 | 21 |

Later changes, each alone:

- On a saturated node a load left at once if its partition had been idle for one interval. With
  three intervals the last two rows fell to 779 and 1,756 ms. Thirty gave 752 and 1,714 ms, but
  delays loads that really are alone, so three it is.
- Real nodes showed what the model had hidden. On `local` with rates 2 and 12 and 1,500 loads a
  minute, a node has few busy partitions, and in two of three runs the throttle started after 90 s
  or more: p99 2,518, 1,135 and 2,674 ms, no refusal, but a merged share of 0.70, 0.69 and 0.87
  after 170 s. The 15 s rule came from that. In a model of this case it lowers the highest count
  from about 70 to 23-31; it has not been measured on real nodes.
- Placing eight buckets on the same three nodes makes the nodes' shares uneven, and the busiest node
  sets the interval: the first row becomes 160 ms, and the last 3,714 ms with a share of 0.94.

## Twice the rate for a minute

`--scenario overload` on `local` at 12,000 loads a minute, 10 cores, three runs: no refusal, every
load served, p99 from about 0.8 s up to 1.1-1.3 s, below 1 s within 10 s afterwards and back to
0.8 s after about 20 s. Grouping absorbs the excess, so admission is not reached.

## Where the first design ended

On a 32-core VM with 300 nodes and 600 queries a second, 20,000 loads a minute had a p99 of 838 ms,
but 60,000 had 7,230 ms. Rowset counts were level, at 18,200 of 19,200 merges a second. The machine
was out of CPU (500 runnable threads, 2 s of driver lag), mostly on the nodes; the ingest loop had
11% of the coordinators' samples. The interval alone takes three quarters of the second.

## One interval for the cluster

A short simulation of the benchmark's arrivals gave the roofline. At 60,000 loads a minute, an interval of 0.7 s needs 16,600
of the nodes' 19,200 merges a second, and 0.9 s needs 14,100. So a p99 of 1,258 ms at 16,700 was not the cluster's limit but
the busiest node's. Separate intervals also hid that from rebalancing: tables on idle nodes ran faster until those nodes were
full too, and all write loads looked equal.

Now the master measures what saturated nodes merge, assumes the median for the others, and moves one interval until the
cluster publishes 88% of the sum (later [87 to 94%](sustained-rate.md)). A node above its capacity delays nobody. It builds a backlog, which grows by well under one
rowset per replica and second, and [rebalancing](placement.md) relieves it. If that cannot, the per-replica loop takes over
at half weight. The move to the master also removed the election of a controlling coordinator.

`customer` at 60,000 a minute on 32-core VMs, one run each. The first three ran on one VM after only 30 s of warm-up, so
their p99 is mostly cold code, and the slowest loads of the last 50 s say more.

| Build | Load p99 ms | Slowest load of each 5 s, at the end | Highest count |
|---|---|---|---|
| An interval for each node, old rebalancing active | 5,240 | 1,014-1,554 | 56-129 |
| One interval, new rebalancing | 2,221 | 742-968 | 118-203 |
| The same with a concurrency limit, and 87% instead of 90% | 2,859 | 981-1,199 | 33-156 |
| 919e348, another VM, 90 s of warm-up, the driver's heap touched in advance | 814 | 801-1,020 | 65-94, falling |

Each step had a wrong guess in it:

- We trusted a measured capacity only once 15% of the nodes had been saturated. With slow compaction few nodes ever show it,
  and the interval took 130 s to arrive. Six nodes are enough, beside 16 reference nodes that tell slow nodes from a busy cluster.
- We then doubled the gain for large errors, and gave slow nodes 24% of headroom. With slow compaction the interval ran to its
  4 s maximum (p99 3,811 ms): one upsert group is a third of a second's rowsets, so the error was mostly noise, and demand hardly
  falls beyond 2 s. Smoothing over two intervals with a fixed 12% of headroom gave 1,666 ms.
- The rules of three partitions or 15 s guarded against false alarms and delayed true ones. The master now asks for a growing
  backlog in the node's counters instead.
- A moved replica arrived with up to 1,132 rowsets, and the per-replica loop held its table at 4 s
  ([target-profile.md](target-profile.md)). It now ignores a jump of 128 or more.
- With a quarter weight for a single replica, one node of the `target` profile passed 500 rowsets and was still rising. The
  weight is a half since ceb1c54; [target-profile.md](target-profile.md#ten-minutes) has the effect.

## A limit on concurrent groups

Neither loop sees a lack of CPU: with unlimited compaction nothing holds groups back until the nodes' run queues do, and
queries wait in the same queues. A delay derived from measured latency was rejected on paper, because it also slows a lone
sequential sender on slow disks. Instead a coordinator has at most eight tables between write and visibility. The rest wait,
for up to 600 ms, where they share transactions.

On `local` with 6 cores, unlimited compaction and 12,000 loads a minute, three alternating runs had a load p99 of 152, 173 and
207 ms with it, and 251, 153 and 185 without. That load was too light to reach the limit.
[On a saturated machine](concurrency-limit.md) it gains.

## Twice the rate on 300 nodes

At 120,000 loads a minute nothing was refused, and p99 was about 1.1 s. Afterwards it was under a second within 4 s, but took 20 s
to return to 0.8 s, where G10 allows 10. The first design took as long.

No resource is short in that time. The interval has risen from 0.7 to 0.95 s, and the integrator takes it back with a time
constant of 6 s. We compared controllers in a model of the benchmark's arrivals and grouping, without nodes or CPU. The figures are
means of three seeds, and the waits are p99s in milliseconds.

| Controller | Wait before; 5 and 10 s after the overload | Capacity used | Slow compaction: wait, capacity used |
|---|---|---|---|
| Gain 0.2 | 709; 862, 752 | 88% | 1,672, 87% |
| Gain 0.4 | 719; 794, 698 | 88% | 1,790, 87% |
| Gain 0.2, and the interval scaled by the square root of the arrival rate | 722; 702, 652 | 88% | 1,750, 87% |
| **Gain 0.2 upward, 0.4 downward** (67cf26d) | 695; 779, 679 | 89% | 1,617, 90% |

Scaling by the arrival rate recovers first. But half the loads come in jobs of 20, so that rate is noisy, and the waits in steady
state and during the overload (1,031 against 972) are longer. It would also need every coordinator's load count. The asymmetric
gain is one condition. It turns noise into a little more utilization.

On 300 nodes, two overloads in a row on each cluster; load p99 of the median second, in milliseconds:

| Build | Last 10 s before | During, by 10 s | First 10 s after | Next 10 s |
|---|---|---|---|---|
| 2d1700c | 708 | 933-1,013 | 841 | 793 |
| | 730 | 957-**7,825** | 982 | 916 |
| 7d12169 | 741 | 961-1,127 | 817 | 782 |
| | 737 | 985-1,053 | 822 | 882 |

On 7d12169 the first 10 s are within 12% of the p99 before. Dashboards scan more rows by then, and it does not return all the way. With slow compaction 7d12169
had a p99 of 1,347 ms, and merged 101% in the second half.

The build of the second row had [collector pauses of about a second](sustained-rate.md#a-mistake-in-the-set-up) in its next run. The row shows
what stalls do at twice the sustained rate. Probes failed, so forwarded loads were also committed locally; the driver repeated every
load after a second; and the master was replaced. Nothing was lost or refused except one query, and the backlog was gone after 25 s,
still under overload.

## Versions that groups did not cause

Under lasting two-phase overload a partition stays at 700 rowsets, and the term for a single replica held its micro-batches for
seconds, although they cause one version in sixteen. The pacer now scales its level by the groups' share of the versions, once that is
below a half (3120e1d). In `VersionGateTest`, one small load a second beside 50 two-phase loads waited 1,605 ms on average and 3,189
at most. Now it does not wait, and the highest count is 698 instead of 694. This was not run on real nodes.
