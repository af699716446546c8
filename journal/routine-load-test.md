# Independent test of Routine Load

An independent tester (a model) read [the design](routine-load.md) and its code, and used real coordinators and a Kafka 4.1 broker through `mysql`, `kcat` and the Java client.

## Finds

| Find | Entry |
|---|---|
| Records that compress well, many jobs on one backlog, or a port of another protocol ended coordinators | [KAFKA-1](bugs/kafka-1.md) |
| Records were skipped after a truncation, an `ALTER` for a recreated topic, or `REPLACE WITH TABLE` | [KAFKA-2](bugs/kafka-2.md) |
| A private key in a certificate's PEM text reached the log | [KAFKA-3](bugs/kafka-3.md) |
| In the console, one pause message pushed the job names down to two letters a line | The message now wraps. |

## What found nothing

- The guide's commands, with other ports. Grafana and Debezium were not run.
- 20 JSON and 13 CSV records as producers send them: byte order marks, pretty printing, CRLF, a schema registry's prefix, envelopes, UTF-16, Latin-1, several documents, deep nesting and 5 MB. Each was loaded or listed with its offset, unless it was blank or `[]`.
- Adding, renaming, widening and dropping columns, rewrites to other types, and a new replica count, while 36,000 records went into a DUPLICATE and a UNIQUE table. Both ended exact.
- A compacted topic with transaction markers and a tombstone.
- Passwords in the process list, in syntax errors, in a repeated property and in a refused JAAS text.
- With the fixes, a record with a key of 1.2 GB loads on a heap of 1 GiB.

**The fault test can fail.** With replay's comparison of offsets, state and step removed, `RoutineLoadFaultTest` reported repeated records after 26 s.

Not tried beyond the existing tests: failovers, export and recovery, privileges, and level 3. The cluster tests have not been repeated 20 times.

## Latency on 32 cores

`RoutineLoadBenchmark DIR 535000 40 15 1 1 12 48` ran three times on a machine of its own, at "Detect truncated Kafka logs, and keep jobs with rebuilt tables". Each run ended with exactly 21,400,000 rows.

| p50 / p99 ms | Cores of nodes / coordinators | A batch's mean write / publish ms | Seconds that the virtual CPUs waited for their host |
|---|---|---|---|
| 3,275 / 9,601 | 4.9 / 4.8 | 300 / 114 | 26 |
| 2,122 / 6,431 | 4.2 / 5.0 | 183 / 76 | 316 |
| 2,685 / 7,538 | 4.0 / 4.4 | 308 / 108 | 409 |

**The goal of 500 ms is missed by a factor of 15, and not for a lack of cores.** No run was profiled, and the commit before the fixes was not measured there. Two causes are likely:

- The broker and three replicas share a disk that sustains about 450 MB/s, and get 90 MB/s of input each, before merges.
- A partition has one batch in flight, of at most 8 MiB with 128 bytes counted for each record. That is 28,000 of these records, or 0.63 s of a partition's input. A batch's phases added up to 0.4 to 0.7 s, so a backlog hardly shrinks.

Try 48 partitions first, which tests the second cause without a change.
