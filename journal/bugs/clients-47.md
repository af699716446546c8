# CLIENTS-47: the headers of wide tables were refused, often without a reply

- **Found by** an independent tester (a model), from a public report about another warehouse.
- **Symptom.** `columns` and `jsonpaths` for 1,200 columns take 56 KB, and the limit was 32 KiB. With a body of several MB the sender saw only a broken pipe. The Kafka connector would take the HTTP 400 for a success.
- **Fix.** The limit is 1 MiB, as in Doris. After a malformed head, the connection discards input for up to 30 s instead of closing, and a request whose Kafka label was read gets status 200.
- **Memory.** 10,000 connections of 1 MiB would exceed any heap before a login. Heads above 32 KiB share `http_headers`, a 32nd of the heap, and a connection beyond that is closed without a reply: its label may be unread, and
  the Kafka and Spark connectors each misread the status that the other needs.
- **Tests.** `HttpServerTest.acceptsHeadersOfWideTables` and `readsBodyOfRequestWithOversizedHeadersSoThatItsSenderGetsTheReply` failed before.
