# CORE-24: a node that is full by its quota is not always relieved if all disks are above the watermark

- **Found by** the script of [CORE-2](core-2.md) on commit de79b371, in three of four runs. It had passed on an emptier file system on 168e2867.
- **Symptom.** The other nodes reported 95.2%, and the node with a small quota 96.2%. After 20 s, rebalancing had moved none of its replicas.
  `DECOMMISSION` moved them within a second, and repair and loads succeeded.
- **Remains.** Probably the difference is below the margin that a move needs; that was not checked. No fix was tried, and there is no test.
