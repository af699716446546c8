# REVIEW-9: unread last rows filled the direct memory

**Found by** an independent tester (a model) of clients and SQL.

**Symptom.** 170 clients that did not read one row of 6 MB each stalled the large loads and queries of other users.

**Cause.** `PacketChannel` awaited only the previous write, so a query ended and released its memory while Netty still held its last row.

**Fix.** A write of over 64 KiB is awaited at once, while its batch still counts in `unread_results`.

**Cost.** Encoding a wide row no longer overlaps with sending the previous one.

**Test.** `PacketChannelTest`.
