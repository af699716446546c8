# RC20: HTTP headers are outside the memory tree

**Found by** the developers; no exit has been shown.

**Symptom.** None recorded. By arithmetic, 32 KiB of empty headers take over 1 MB of heap, whereas the limit of connections assumes 256 KiB
for each.

**Cause.** Only the bytes of the headers were limited, and each header takes about 150 bytes of objects.

**Fix.** A request may have 200 headers.

**Cost.** None known.

**Test.** `HttpServerTest.limitsTheHeaderCountOfEachRequest`.

**Remaining.** This is a partial fix. Headers and pipelined requests still count against no budget, the tree lags by a batch for each query,
and the size of a cache entry is an estimate.
