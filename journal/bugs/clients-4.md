# CLIENTS-4: with useCursorFetch, old versions of Connector/J lost the first row

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** 5.1.49 and 8.0.26 returned `[2, 3]` for three rows, and they and 8.0.33 hung on an empty result.
- **Cause.** The server declined the cursor and streamed the rows. These drivers take the packet after the columns for the status of the cursor.
- **Fix.** Cursors are implemented: `ResultCursor` keeps the encoded rows, and `COM_STMT_FETCH` sends them. Sending an EOF packet after the columns
  was tried first; Connector/J 9.7 then reads every result as empty.
- **Cost.** With a cursor, the first row arrives after the query has finished, and a result above 32 KiB takes spill space until it is fetched or
  closed.
- **Test.** `PacketTest.sendsNoRowDirectlyAfterColumnsOfCursor` (its earlier form was seen failing), and `JdbcDriverTest` with a cursor.
