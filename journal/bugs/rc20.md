# RC20: HTTP headers are outside the memory tree

**Found by** the developers; no exit has been shown.

**Symptom.** None recorded. By arithmetic, 32 KiB of empty headers take over 1 MB of heap, whereas the limit of connections assumes 256 KiB
for each.

**Cause.** Only the bytes of the headers were limited, and each header takes about 150 bytes of objects.

**Fix.** A request may have 200 headers. A connection decodes at most one request beyond the one that it serves, and leaves the rest of a
pipeline as the bytes of one socket read. Before, it decoded up to 512. So a connection holds the headers of two requests, which the limit of
one connection for each 256 KiB of heap covers.

**Cost.** None known. A pipeline no longer has a maximum depth.

**Test.** `HttpServerTest.limitsTheHeaderCountOfEachRequest` and `answersThousandsOfPipelinedRequestsInOrder`.

**Remaining.** The memory tree lags by a batch for each query, and the size of a cache entry is an estimate. No run has shown an exit from either.
