# Repeating the Kafka connector's loads

## Problem

Doris's Kafka connector (24.0.0 to 26.1.0) replaces its buffer before it sends it. After a failed load the worker delivers
only the last batch again, and the next success commits offsets past the lost buffer. One retryable refusal lost offsets 0 to
49,499. Our overload control relies on such refusals.

## Options

| Option | Verdict |
|---|---|
| Require `max.retries=0` | It stops the task before it commits, but defaults stay unsafe. Documented, because only it covers a coordinator that dies during a load. |
| A waiting mode at each place that refuses | Rejected: memory, the group queue, the version gate, the partition guard, the read barrier and the commit each refuse. A streamed load that loses its majority halfway cannot wait, since its rows are gone. |
| Copy the body to a temporary file while it is read, and repeat the whole request | Chosen. One loop covers every cause, and a waiting load holds no load memory. |

The loop stops when the sender closes its connection: its successor sends newer rows, which a late attempt would overwrite
in a UNIQUE table. A repeated attempt that finds its own label taken is reported as `Success`, because the connector treats
`Label Already Exists` as a failure. An internal error was still an HTTP 500, which the connector takes for a success; it is
a 200 with an error body now.

## Test

Maven Central did not have the connector (25.0.0 and 26.1.0 were tried). `KafkaSinkTest` runs a real broker and Connect worker
(4.1.2) with a sink task of our own, which has the connector's buffer size, two-phase commit, failure handling and offset
recovery. Each topic has 150,000 records; one run of each column.

| Scenario | Without the fixes | With them |
|---|---|---|
| Two of three nodes down at the first load | 50,002 rows | 150,000 |
| Six topics at once into 8 MiB of load memory | 100,001 rows in the first table that lost any | 150,000 in each |
| Replay into a re-created table, then a truncated one | The sink skipped every record | 150,000 each time |
