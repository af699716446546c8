# CORE-20: full nodes were not relieved if the emptiest node held the tablet already

- **Found by** an independent tester (a model) of [CORE-19](core-19.md)'s fix.
- **Symptom.** Two of a tablet's nodes were full and the third was at 80%. After two nodes at 91% were added, nothing moved, and loads still
  got `DISK_FULL`. No acknowledged row was lost.
- **Cause.** Rebalancing took its usage limit from the emptiest node of the cluster, even if that node held the tablet.
- **Fix.** If every regular destination holds a tablet, a replica on a fuller disk moves to a node with the lowest limit among the others.
  These moves are planned after the regular ones. The admission of a move takes the limit from the nodes that lack the tablet, as repair does.
- **Cost.** Such a move can fill a disk up to its limit, at most 98.75%, while another is below the watermark.
- **Test.** `NearlyFullDisksTest.relievesFullNodesIfEmptiestNodeHoldsTablet`; `movesNothingBetweenDisksWithSameUsageLimit` guards the
  opposite case.
- **Remains.** From the code, not reproduced: a node that lacks the tablet sets the limit even if it cannot take the replica because of its
  size, `max_replicas_per_node` or its rack.
