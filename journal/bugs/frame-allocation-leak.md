# A failed allocation leaked the buffers of a large RPC frame

- **Found by** an independent tester (a model) of [the write path](../shared-entries-test.md), by reading, before any release.
- **Cause.** A frame of over 256 KiB takes several pooled buffers. If a later allocation failed, nothing released the earlier ones.
  `ExitOnOutOfMemoryError` does not cover direct memory, so the coordinator went on with less of it after each such failure.
- **Fix.** `Sockets.appendMessage` releases the frame after any failure, and `FrameOutput` allocates a buffer before it hands over the previous one.
- **Test.** `FrameOutputTest.releasesAllBuffersIfAnAllocationFails`, whose three cases failed.
