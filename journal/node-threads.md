# Who syncs and who replies on a node

## Problem

Three hundred nodes share 32 cores, and each is idle between requests. The transport measurements put a bare blocking
server at 146 µs of CPU per call, and at 228 µs with one hand-off to another thread. But N2 says that a call that waits
for the disk must not delay the others on its connection, which seems to require that hand-off.

## Options

`SpeedBenchmark.measureCpuPerRequest`, with requests 1 ms apart: three alternating runs of three repetitions each, on a
saturated 32-core VM. Heartbeats take the same path in both versions, and show the noise.

| CPU per call, µs: median (range) | Write | Publish | Heartbeat |
|---|---|---|---|
| A background thread commits every order (`60b0e37`) | 739 (689-861) | 650 (622-739) | 217 (167-256) |
| **The connection's reader commits small orders (`8b24782`)** | 644 (578-700) | 533 (472-589) | 206 (156-222) |

The reader dispatches all the frames that have arrived, syncs once for them and sends the replies. Short fragments run
there too. A timer starts a new reader for a connection whose reader has been busy for over 20 ms, and it ticks every
100 ms, which is where N2's bound of 200 ms comes from. Large writes, and all orders while fsyncs are slow, go to the
background thread.

Sockets are non-blocking although each has its own thread. A group commit answers several connections, and with blocking
writes one paused coordinator would stall the commits of all the others.

## What it did not achieve

The expectation was 150 µs per call. On a mostly idle VM a heartbeat costs about 90 µs, a write 250, a publish 210 and a
look-up 200. On a saturated one each costs more than twice that, as above, and a node at 62 rowsets a second, with three
calls for each, uses 9.5% of a core. The profile is flat, so the likely cause is that a process woken among many others
finds none of its code in the processor's caches. With C2 enabled, calls cost up to three times as much during the first
5,000 of each kind, and about the same afterwards. What remains is for the coordinator to make fewer calls.
