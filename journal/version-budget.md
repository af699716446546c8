# The version budget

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
| **One loop for each limit** | Chosen |

*Per replica:* the interval doubles with every 16 rowsets above 32, so the count settles wherever
the rates meet. A `TOO_MANY_VERSIONS` reply rescales the curve to that node's limit.

*Per node:* `contiguous_version - rowset_count` rises only through merges, so write replies show a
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

## What remains

On a 32-core VM with 300 nodes and 600 queries a second, 20,000 loads a minute had a p99 of 838 ms,
but 60,000 had 7,230 ms. Rowset counts were level, at 18,200 of 19,200 merges a second. The machine
was out of CPU (500 runnable threads, 2 s of driver lag), mostly on the nodes; the ingest loop had
11% of the coordinators' samples. The interval alone takes three quarters of the second.
