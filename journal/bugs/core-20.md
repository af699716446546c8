# CORE-20: full nodes were not relieved if the emptiest node held the tablet already

- **Found by** an independent tester (a model) of [CORE-19](core-19.md)'s fix.
- **Symptom.** Two of a tablet's nodes were full and the third was at 80%. After two nodes at 91% were added, nothing moved, and loads still
  got `DISK_FULL`. No acknowledged row was lost.
- **Cause.** Rebalancing took its usage limit from the emptiest node of the cluster, even if that node held the tablet.
- **Fix.** If every regular destination holds a tablet, a replica on a fuller disk moves to a node with the lowest limit among the others.
  These moves are planned after the regular ones.
- **Cost.** Such a move can fill a disk up to its limit, at most 98.75%, while another is below the watermark.
- **Test.** `NearlyFullDisksTest.relievesFullNodesIfEmptiestNodeHoldsTablet`; `movesNothingBetweenDisksWithSameUsageLimit` guards the
  opposite case.

**A node that could not take the replica still set the limit.** This was found in the code, and reproduced in the simulator for a shared
rack and for a replica that is too large. Now any group that found no regular destination goes to the emptiest node that can take it, and
the move is admitted up to that node's own limit. Repair no longer removes its new replica in favor of the emptier node, unless the
destination refuses a command. For 10 minutes after a node had no room, smaller replicas can also go to a fuller one. The tests are
`relievesFullNodeIfEmptiestNodeSharesRackWithOtherReplica` and `relievesFullNodeIfEmptiestNodeLacksRoomForReplica`.
