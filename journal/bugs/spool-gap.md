# A repeated load of the Kafka connector lacked rows, or was given up

Both defects came with [loads that flush while idle](../load-memory.md), and were never released. A body's stall listener used to shrink
a reservation. It now writes rows and can throw, which `SpooledLoadBody` did not expect.

- **Found by** an independent tester (a model), who read the listener's callers.

| | A gap in the copy | The listener of an ended attempt |
|---|---|---|
| Trigger | The spool of 2 GiB fills while a load has buffered rows, and their write fails, as after TRUNCATE. | An attempt fails while workers hold its blocks (from 8 MiB), and the sender then stalls for 200 ms. |
| Cause | The listener ran between a read and the copy of its bytes. Its exception left them out of the copy, which still counted as complete. | Reading the rest of the body ran the listener, which passed the blocks to the closed load and threw. |
| On processes | `Success` with 199,990 of 200,000 rows, in 2 of 2 runs. All rows without TRUNCATE. | `Internal Error` and no repetition, in 2 of 8 runs, and in 0 of 4 without the stall. The connector discards such a buffer. |
| Fix | The space is reserved before the read, 64 KiB at most. | `awaitRepetition` removes the listener. |
| Test in `KafkaConnectorRouteTest` | `repeatsWholeBodyAfterStallListenerFailsDuringWaitForSpace` | `stallAfterFailedAttemptDoesNotRunItsListener` |
