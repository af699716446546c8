package io.yardmaster.ingest.precommit;

import com.google.protobuf.ByteString;
import io.yardmaster.metadata.proto.LoggedRows;
import java.util.concurrent.CompletableFuture;

/**
 * The bytes of a stream from {@code byteOffset}, on their way into a {@link SharedLog}.
 *
 * @param partitionId a partition of the load, on whose nodes a new log can be placed
 * @param released completes once a pre-commit names the bytes, or none ever will
 * @param result completes when they are visible
 */
record LogPart(
    long streamId,
    long byteOffset,
    ByteString bytes,
    long partitionId,
    CompletableFuture<Void> released,
    CompletableFuture<LoggedRows.Extent> result) {

  boolean isAwaited() {
    return !released.isDone() && !result.isDone();
  }
}
