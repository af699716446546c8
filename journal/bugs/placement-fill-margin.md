# A new tablet shared a rack to avoid a disk below the watermark

- **Found by** a review of the placement code, and confirmed in the simulator.
- **Symptom.** With one rack's disks within 5% of `disk_high_watermark_percent`, new tablets got two replicas in another rack.
- **Cause.** Placement removed such nodes before it considered failure domains.
- **Fix.** It does so only if the remaining nodes have as many hosts and racks as the tablet can use.
- **Cost.** Such disks reach the watermark sooner.
- **Test.** `PersistentFaultTest.placesReplicaInRackWhoseDiskIsJustBelowWatermark`.
- **Remains.** A disk above the watermark is still avoided at the price of a shared host or rack.
