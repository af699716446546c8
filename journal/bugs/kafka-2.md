# KAFKA-2: a routine load skipped records without an error

Found by an independent tester (a model) of Routine Load. In each case the job was `RUNNING` with a lag of 0.

| Trigger | Cause | Fix | Test in `RoutineLoadTest` |
|---|---|---|---|
| Kafka lost the end of a partition and grew past the job's offset, while the job was paused or its reader restarted | Only offsets were stored. The consumer detects a truncation by the leader epoch, which it knew only while it ran. | Each batch commits the epoch with its end offset (`StreamState.source_epochs`), and a reader seeks with it. `ALTER` clears it. To make room, a definition has at most 64 KiB instead of 96. | `pausesAtLogThatWasTruncatedAndHasGrownAgain` |
| A topic of three partitions was recreated. The pause named one partition, and the user set its offset as the message advised. | `ALTER` took the list for the only partitions to read, and dropped the others. | It is refused unless every partition that the job reads gets an offset. | `keepsEveryPartitionOfRecreatedTopic` |
| A second job filled a new table from the same topic, and `REPLACE WITH TABLE` put that in place | Every job followed its table's name. The live table got no further records if the first job was stopped, and the first job's offsets otherwise. With `'swap' = 'false'`, both jobs loaded into it. | No job moves if the replacement has one of its own. | `staysWithReplacementThatItHasFilled` |

A job has no epoch for a partition until its first batch there.
