# The target profile and power loss, on real machines

## Questions

One 32-core VM cannot answer these. A thousand node processes need about 150 GB, and killing a process leaves its unsynced
writes in the page cache.

1. Does one master hold the `target` profile (1,000 nodes, 1,000,000 tablets, 20,000 loads a minute, 5,000 connections,
   3,000 queries a second) with both p99 under 1 s?
2. Is the stall under 2 s when that master is killed, and when it is paused?
3. After a power cut under load to the master, to all coordinators, to one storage machine and to all of them, is every
   acknowledged load there exactly once?

The smallest cluster for them has 20 machines of 8 cores: three coordinators, the driver, and 16 for the nodes. On `customer`
the nodes use 8 cores at a fifth of this traffic, and each needs up to 80 MiB of a machine's 8 GiB disk.
