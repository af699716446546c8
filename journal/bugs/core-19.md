# CORE-19: loads stayed refused beside two full nodes after nodes were added

- **Found by** the promise check (`refusals.py`, `check_lost_replicas`), once, on commit d9ba5001.
- **Symptom.** Two of a tablet's three nodes were full. For 120 s after `ADD BACKEND`, no load into it succeeded. No acknowledged row was lost.
- **Cause.** No regression: rebalancing had no destination once every disk was above 95%, whatever space was left. The check's nodes share one
  file system. It fails in the same way if that reports 96% (10 GB free), and passes at 70%. The usage during the first failure was not
  recorded, but [CORE-7](core-7.md)'s failures of that time repeat to the digit on a file system above the watermark.
- **Fix.** The usage limit rises halfway to 100% until a node meets it, at most three times. Repair, which chose among disks above the
  watermark by replica count alone, uses the same limit.
- **Cost.** If every disk is above 95%, moves can fill one to 98.75%.
- **Test.** `NearlyFullDisksTest.fullNodesGiveReplicasToNodesWithRoom` and `repairPrefersNodeWithRoom`.
