# KAFKA-1: a topic or a wrong port could end the coordinators

Found by an independent tester (a model) of Routine Load.

- 2,500 records of 1.5 MB, which zstd stores in 424 KB, ended two of three coordinators with 2 GiB of heap within 25 s. Each took the partition over from the previous one, and without a quorum nobody could stop the job.
- A `kafka_broker_list` that named an HTTP server ended a coordinator with 768 MiB. At 2 GiB, a TLS port and an HTTP port only gave a timeout without a cause.

**Cause.** A poll was bounded by 2,000 records and not by bytes, and their keys and headers retained the whole decompressed record. The client also allocates whatever size a record or a response states, and
`HTTP` reads as 1.2 GB. `Fetcher` caught `OutOfMemoryError`, but coordinators run with `ExitOnOutOfMemoryError`.

**Fix.** `ValueDeserializer` ends a poll after 4 MiB, or once `FetchMemory` is full: the consumer offers a record again after its deserializer has thrown. The client has no setting or hook for the other allocations,
so `ClientPatches` redirects three calls to `ClientLimits` before their classes load. A response above 128 MiB is refused, headers are skipped, and a longer value is truncated to the size at which the loader rejects it with its offset.
A release of the client that moves these calls fails `ClientPatchesTest`.

| Rejected, not built | Why |
|---|---|
| A small `max.poll.records` | One record can expand to 2 GiB, and small records need large polls. |
| A probe of the port in `CREATE` | It misses advertised addresses and listeners that change later. |
| Setting the selector's limit by reflection | The SASL handshake does not use that limit. |
| Fetch requests of our own | They need the consumer's handling of leaders, sessions and aborted transactions again. |

**Many consumers.** 700 jobs that resumed on one topic with a backlog lost their coordinator of 768 MiB, and 300 did not. Each further consumer now gets smaller fetches, and the 700 jobs pass. That run takes 93 s, so it is no test.

**Second fix.** The consumer keeps the record that the deserializer has refused. With 400 partitions of 3.5 MB records, it came to hold one of each paused partition, and a coordinator of 1 GiB ended after 1,342 records.
The interrupted partition now stays unpaused until its response is read. Its cost: one response that expands greatly can fill `FetchMemory`, and delay other jobs until its own has loaded it or failed.

**Still unreserved.** A fetch response for each consumer and broker, which has at least one producer batch.

**Tests.** `RoutineLoadMemoryTest`, `ClientPatchesTest`.
