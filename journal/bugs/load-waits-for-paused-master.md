# A load waited again for a paused master, after the election

- **Symptom.** After a pause of the master, most loads resumed within a second, but single ones took up to 1.9 s. [The test of the master](../master-test.md) saw loads of 0.9 s that began up to 1.8 s after the pause.
- **Cause.** The master also owns tables, and stays their owner for a grace period. A coordinator probed a peer only when its own call was late: 200 ms, and 700 ms for the probe. If its first forward came after the election, both waits added up.
- **Fix.** A coordinator that loses its master probes it at once, and gives it no new work until it answers.
- **Result.** In six pauses before the fix, three had a load that ended 0.9 to 1.9 s after the first waiting ones. In six after it, the eight slowest loads of each ended within 0.22 s of each other, and none had begun later than 0.1 s after the pause.
- **Cost.** After a planned transfer, the loads of the previous master's tables are committed where they arrive, for one round trip.
- **Test.** `PausedMasterTest` failed before.
