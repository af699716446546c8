# A coordinator that returns, and one that leaves

## The second latency peak

On `customer`, load p99 rose to 1.5 s a second time when the killed master's process returned. It opened its client
ports as soon as its objects were constructed, and its first heartbeat made it the gatherer of a third of the tables.

A benchmark could not reproduce that on a shared 8-core VM: at a load average of 100, every second of the run was slower
than the peak. So the reproduction has no traffic. It kills one of three coordinators (3 nodes, 6 tables, 300 loads in
the journal), starts it again, and sends a 50-row load the moment the port accepts. It records the latency, the CPU time
of all the process's threads but the compiler's and the collector's, and the classes loaded meanwhile.

The guess was interpreted code and new connections. But the third load took 32-65 ms of CPU time, against 23-38 ms later:
nearly all of the cost falls on the first request. That one ran beside the journal's replay and the planner's warm-up, and
loaded the classes of the whole load path.

| First load, two runs each, load average 31-64 | Latency, ms | CPU, ms | Classes |
|---|---|---|---|
| Before | 823, 1,507 | 1,356, 1,292 | 1,962, 1,680 |
| Ports open after a read barrier and the planner's warm-up | 562, 562 | 404, 334 | 631, 625 |
| Also link the classes of the request paths first | 361, 340 | 241, 240 | 373, 368 |

Three more runs of each end, one series after the other, at a load average of 69-80. By then the master's warm-up
([failover-time.md](failover-time.md)) also ran in the background.

| | Before | After |
|---|---|---|
| First load, latency | 3,124-3,572 ms | 627-839 ms |
| First load, CPU | 1,598-1,966 ms | 358-532 ms |
| First look-up, latency | 910-1,200 ms | 464-581 ms |
| Start until the port opens | 7.2-9.3 s | 13.8-15.3 s |

In one `master-kill` run on `customer` (32-core VM), the second peak was then 520 ms. That build had other changes too,
such as followers that keep their connections to the nodes open.

The heartbeat now says whether a coordinator serves clients, and the others forward loads only to one that does. A
cluster without tables skips all but the barrier, so a new cluster does not wait for the warm-up.

| While it warms up | Why not, or why |
|---|---|
| Accept requests and hold them | That is the peak. |
| Answer 503 | Keeps the health endpoints reachable, but a restart would fail requests. |
| **Keep the ports closed** | Clients already handle a refused connection. The cost: `/api/ready` cannot explain a missing master, so the ports open after 10 s without one. |

What remains of the first load is mostly the linking of about 130 lambdas. Only running the code removes that, which needs
sample loads against a stub cluster or the JDK's ahead-of-time cache from a training run. Neither was built. Queries are now
warmed up by [replaying those of the peers](cache-misses.md#a-coordinator-returns).

## Dropping a voter that runs

A coordinator outside the journal passes no read barrier and never sees its loads become visible, so a dropped voter
failed its requests after 10 s.

| Option | Why not, or why |
|---|---|
| Tell operators to stop it first | The first answer. It only hid the fault. |
| Keep it as a hidden observer until it stops | No connection closes, but it needs a durable mark, and a dropped machine would still receive the journal. |
| Demote it to an observer, drain, remove | The library demotes by removing and adding, so a failover in between strands it. |
| **Check that the removal is allowed, drain, remove, exit** | The only one built. A refused drop disturbs nobody, and a new master can repeat the drain. |

The drain is the one that SIGTERM runs. That covered only HTTP, and cancelled running SQL statements. Now it appends an end
of input to each MySQL connection's queue, so the commands that have arrived are answered. A coordinator refuses to drop
itself, because the drain would wait for that very statement.

`MaintenanceTest` again drops a voter that runs: 1,225 loads and 2,405 queries, none refused; on 30 nodes,
942 and 1,657. Its driver reconnects and
retries, so `CoordinatorRemovalTest` also holds a load and a 40 MB result open across the drop of the master.
