# Routine Load: a batch is a load whose label is not stored

## Problem

Trackers write to Kafka, and [the connector](kafka-connector.md) loses rows at its defaults. The goals were exactly one effect for each record, in its partition's order; 500 ms at p99 at 535,000 rows a second; and
1,000 jobs without a thread each. Only the chosen options were built.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Where are a batch's offsets? | In its `LoadLabel`, as a `StreamBatch`. Forwards, groups, key lookups, row size checks and streaming all carry labels, so none of them changed. A refusal names every outdated batch in `refused_labels`, and the group writes the others again. | `Commit.job_updates`, as [first designed](commit-record.md). Each of those paths needed a second kind of member, and `KeyConflicts` takes a commit without labels for an unknown one. |
| Who reads? | Each coordinator computes its share from the master's list of coordinators. A disagreement costs a refused batch. | A journaled runner raises the step at each assignment, and is one coordinator. A Kafka consumer group needs a thread for each member, and a group's permissions. |
| Order | One batch of a partition at a time. A job's other partitions go in parallel from 512 KiB on. | Pipelining needs forwards that arrive in order, and they are decoded in parallel. An overtaken batch would abort its whole group. |
| Recovery from any failure | Drop the buffers, and read again from the journal's offsets | Telling the outcomes apart. An unknown outcome needs no handling, because the offsets decide. |
| Threads | A consumer without a group has no thread, and polls on a virtual one for up to 64 topics. After an error that names no topic, each of its jobs gets its own. | A consumer for each job: 1,000 sockets to each broker. |
| A recreated topic | Each batch asks for the topic's id after its records have arrived. | A periodic check. The consumer hides topic ids, and continues at the old offset if the new topic has it. |
| A bad record | Commit the records before it, and pause at its offset. An error that names no row is located by halving the batch. | Skipping it and then pausing, which makes a limit of 0 lose a record. Pausing at the batch's start, after which skipping the record would lose its neighbors. |
| `max_filter_ratio` | Over the error window | For each batch: one bad record alone would be 100%. |
| Client properties | A fixed list. The JAAS text is generated. | A list of forbidden ones: each client release can add a property that loads a class. |
| Who may name a broker? | An administrator, or anyone for those in `routine_load_brokers` | A new privilege, which Doris's grants could not carry. |

## The five gaps of the commit record

| Gap | Now |
|---|---|
| Counts raise the step | `StreamState` has additive counters. A batch with rejected rows carries the most that the total may reach, so concurrent batches cannot exceed the limit together. |
| Records of transactions are kept forever | No label is stored, and the decision of a transaction of batches alone is deleted 1,048,576 such transactions later. Its offsets refuse a repeated commit. Aborted ones stay. |
| The unfinished transaction lacks the offsets | It keeps them. `ADMIN DISCARD LOST ROWS` pauses the job and names them. |
| `REPLACE WITH TABLE` | Replay moves the job to the table that takes the name, [unless that has a job](bugs/kafka-2.md). |
| Replay copies all offsets four times | The check reads only the batch's offsets, and a commit copies a job once. The total size is also checked when a source or a definition grows. |

## Measurements

`RoutineLoadBenchmark` has one broker, three coordinators and CSV records of about 170 bytes. It measures from when a record was due until a polled panel shows it, in the second half of the run.
**Everything ran on 12 cores of a shared machine, once for each row.** Each run ended with the exact row count.

| Run | p50 / p99 ms | Coordinator cores | Note |
|---|---|---|---|
| 250,000 rows/s, 12 partitions, 24 buckets, 6 nodes | 300 / 1,305 | 2.9 | A batch's mean: parse 11 ms, forward 11, queue 14, rate limiter 77, write 41, commit 10, publish 11 |
| 1,000 jobs of 10 records/s into 50 tables, 4 nodes | 2,957 / 5,908 | 6.6 | 104 to 144 threads and 366 descriptors in each coordinator. A batch spent 1,681 ms before its commit began. |
| The same with shared lookups and `BatchPacer`, which were not measured apart | 476 / 2,124 | 7.3 | 38 ms before the commit began; 109 ms in the rate limiter |
| 535,000 rows/s, 12 partitions, 48 buckets, 15 nodes | 1,331 / 3,951 | 3.9 | The nodes took 3.9 cores, beside the broker and the producers. Parse 52 ms, forward 55, queue 44, rate limiter 40, write 149, commit 32, publish 47, with the cold first half |

**Wrong guess:** that a lookup of the topic's id costs a millisecond. The admin client sends one request at a time to a broker, so 333 jobs queued behind each other. Waiting lookups now share a request, and `BatchPacer`
spaces small batches more widely when many jobs have records.

## Tests

`RoutineLoadFaultTest` pauses and kills the master, a follower, brokers and a node, and pauses and resumes a job, while it checks that every read shows a growing prefix of each partition, each record once. It [fails on an injected defect](routine-load-test.md).

## Not done

- **The goal of 500 ms at p99 is not met, neither on these 12 cores nor [on 32](routine-load-test.md#latency-on-32-cores).** While a group waits for the rate limiter, the later records of its partitions cannot join it, so a record can wait twice. Ordered forwards would allow a second batch of a partition into the same group.
- Batches share transactions only within a table.
- A recovery always pauses the job, and the operator must find the offsets. A [commit log](commit-logs.md) with the offsets could prove them, for three more rowsets in each transaction.
- A consumer's fetch responses are [bounded, but not reserved](bugs/kafka-1.md) before they arrive.
- Kafka jobs are not in the simulator. Debezium itself and Grafana were not run for the guide.
