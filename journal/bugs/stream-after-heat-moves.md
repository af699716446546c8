# Heat moves failed a stream after a failover, and paused commits

- **Found by** the [test of placement](../placement-test.md), by reading.
- **Cause.** A streamed load survives one move of a tablet. The second move adds its replica, and then waits for the stream's pin. Other moves do not start under a pin, but heat moves do, so that state became common.
  - A new master has no pins for about a second, and promoted the waiting replica. The stream failed with "they were replaced during the load": in four of five simulated failovers.
  - Each second of waiting counted as a failed attempt. After ten, the move was allowed to pause the table's commits.
- **Fix.** For its first 4 s, a master replaces no live voter. A move counts only the attempts that needed a pause.
- **Test.** `HeatMovesBesideStreamTest`.
- **Remains.** If the stream's coordinator is paused or cut off from the master for over 4 s, its pins expire and the stream fails, retryably.
