package io.yardmaster.server.load;

import io.yardmaster.ingest.stream.LoadBody;
import io.yardmaster.server.http.RequestBody;
import java.io.InputStream;
import java.time.Duration;

/** A load's body as it arrives from the connection. It can be read once. */
record HttpLoadBody(RequestBody body) implements LoadBody {
  @Override
  public InputStream openStream(Duration timeout, Runnable stallListener) {
    body.setTimeout(timeout);
    body.setStallListener(stallListener);
    return body;
  }

  @Override
  public void setReadAhead(int byteCount) {
    body.setReadAhead(byteCount);
  }

  @Override
  public long estimateLength() {
    return body.estimateLength();
  }

  @Override
  public long countReceivedBytes() {
    return body.countReceivedBytes();
  }

  @Override
  public boolean isComplete() {
    return body.isComplete();
  }

  @Override
  public Duration getEarlierAttemptTime() {
    return Duration.ZERO;
  }
}
