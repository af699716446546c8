# Faults on real processes

## Problem

The simulator replaces the journal, the nodes and the sockets with models. Whatever lives in those
(the Raft library, RocksDB, reconnection, recovery from disk) needs faults on real processes, and a
developer must be able to run them on one machine without root.

## Partitions

| Option | Verdict |
|---|---|
| Network namespaces with `tc` or a firewall | Real packet loss, but it needs privileges, and members would leave loopback and need secrets. Not built. |
| A switch inside our RPC client | The storage nodes cannot change, so their reports and clones would be out of reach, and production code would carry test hooks. Not built. |
| **A proxy on each member's advertised port** | Chosen. It needs one setting, `rpc_listen_address`, which NAT needs too. |

All connections come from 127.0.0.1, so the proxy finds the sender through `/proc/net/tcp` and the
members' descriptors. It holds bytes back instead of dropping them, as TCP's retransmission does.
That turned out to be the way to test fencing: a master that is merely paused has an order in flight
only by luck, whereas held orders are certain to arrive after the new epoch. In the first run the
nodes refused 4 heartbeats and 3 publishes of the old master.

What the proxy cannot do: a connection attempt across a partition succeeds and then stays silent
instead of timing out, and one to a dead member is closed instead of refused.

## Disks

A small tmpfs would give a true `ENOSPC`, but needs a mount. A file size limit of 0, set with
`prlimit` on the running process, fails every write instead. Bits are flipped only in bytes that are
not zero, because a node's preallocated log is mostly zeros.

Repair is judged on the nodes, by scanning every replica. Asking the master would trust the code
under test.

## What it found

- **Decommissioning stalled a partition.** With three of six nodes leaving, one partition stayed ten
  versions behind for over 5 s and 16 loads were refused. The likely cause: promoting a fourth voter
  raised the majority to three. Promotion now replaces a voter in one step, and the scenario passed
  in the one run since, on a less loaded machine.
- **CPU starvation causes elections.** At a load average of 90 on 8 cores, the master changed 12 times
  in 3 minutes, twice on purpose. That run was cut off before its last third had been checked.
- **A refilled node starts with many rowsets.** Its highest `rowset_count` was 103 at the end of a run, where the other
  nodes had about 14, probably because a clone of a young partition copies single stale rowsets.
- **Its own mistakes.** Ports inside one machine's ephemeral range were taken by outgoing connections
  while their member was down. The audit stopped at the first corrupt replica, so nodes discovered the
  others late, and one round took 134 s.

## Launcher

`cluster status` took 1.6 s of CPU time on a loaded 8-core VM. A class archive for the command
lowered that only to 1.4 s (one run each; picocli's classes were not archived), and was left out.

## The fencing check had a second writer

On two cores the check once reported that two nodes had changed when the old master's orders arrived. It compared the nodes
while the *new* master could still reach them, and a rebalancing move changes exactly two nodes. We did not capture the
change itself, so that cause is inferred. The check now holds back the other coordinators' traffic during the comparison.
The comparison is the same, and any change can now only be the old master's.

A clone that had already started could still outlast the fixed wait of 2 s. Nodes do not list their running clones, and
blocking the traffic between them would also block a wrongly accepted clone order. So the check waits until the new master
counts none. A wrong count could raise a false alarm, but cannot hide a change.
