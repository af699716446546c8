# One master, with the data path kept off it

## Problem

Versions of a partition need one order, and a label needs one owner. Something must serialize 67 loads a second today and
1,000 at the target, and survive the loss of a machine.

## Options

1. **Shard the metadata** by table over several Raft groups. It scales without limit, but labels are per database and a
   query over several tables wants one snapshot, so both would need cross-shard protocols. Nodes also obey exactly one
   master address and epoch.
2. **One master that does everything**, including parsing rows and merging results. Simple, but its CPU becomes the limit.
3. **One master for decisions only.** Every coordinator parses, routes, writes and scans. The master sees a commit of a
   few hundred bytes per transaction.

We chose 3. A prototype journal committed 27,600 records of 500 bytes a second with 64 in flight, and 1.4 ms for one. A
load needs two records, so the target uses under a tenth of that before any batching. Sharding would buy nothing.

## How the master is built

- **One event loop, no locks.** Everything that it touches comes through `Term`, which drops all callbacks when leadership
  ends. No component has shutdown code, and none can act for a lost term.
- **All of its state is soft.** A new master reads the image and serves. If a callback throws, the same master discards
  its components and builds them again, which is the failover path and therefore well tested.
- **Replay decides.** The first plan was Kafka's: validate a command on the master, then journal facts. But with several
  entries in flight the master's image is always behind its own proposals, so every check would exist twice, once against
  a speculative state and once in replay. We kept only the second. A refused command costs a journal write, which is
  cheap, and a stale master cannot give a wrong refusal.
- **Immutable images** on persistent balanced trees (PCollections). Versions live in `Partition` and definitions in
  `Table`, so a commit copies about 17 tree nodes per partition at 120,000 partitions, and a plan cache can validate
  against the catalog by identity.

## Cost

The publish fan-out stays on the master: one call per node and transaction, unless transactions share a call. That is the
part of the data path to watch as rates grow.
