# REVIEW-8: fetches of wide rows from cursors exhausted the heap

**Found by** an independent tester (a model) of clients and SQL.

**Symptom.** 300 clients that fetched rows of 1 MB and read slowly exited a coordinator with 768 MiB.

**Cause.** A cursor reserves one block of 32 KiB, but a block was as long as its last row, and a fetch held three copies of it.

**Fix.** Blocks have a fixed size, and a row goes from the spill file to the socket in such pieces.

**Cost.** A disk error in the middle of a long row closes the connection, because no error packet can follow.

**Test.** `ResultCursorTest`. It was not seen failing; the tester's script showed the bug.
