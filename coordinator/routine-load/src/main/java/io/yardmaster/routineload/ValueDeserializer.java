package io.yardmaster.routineload;

import java.nio.ByteBuffer;
import org.apache.kafka.common.errors.SerializationException;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.serialization.Deserializer;

/**
 * Copies the values of one consumer, and bounds the bytes of each poll. When it throws, the
 * consumer returns the earlier records, and offers that one again in its next poll.
 */
final class ValueDeserializer implements Deserializer<byte[]> {
  private static final long MAX_POLL_BYTES = 4 << 20;

  /** A poll that has no earlier records throws an exception with this cause. */
  static final class PollLimitException extends SerializationException {
    private static final long serialVersionUID = 1;
  }

  private final FetchMemory memory;
  private long pollBytes;
  private boolean isRefusing;

  ValueDeserializer(FetchMemory memory) {
    this.memory = memory;
  }

  void startPoll() {
    pollBytes = 0;
    isRefusing = false;
  }

  /** Once it has refused a value, it refuses all until {@link #startPoll}. */
  boolean isRefusing() {
    return isRefusing;
  }

  @Override
  public byte[] deserialize(String topic, Headers headers, ByteBuffer data) {
    isRefusing |= pollBytes >= MAX_POLL_BYTES || !memory.hasRoom();
    if (isRefusing) {
      throw new PollLimitException();
    }
    byte[] value = new byte[Math.min(data.remaining(), ClientLimits.MAX_VALUE_BYTES)];
    data.get(data.position(), value);
    pollBytes += value.length;
    return value;
  }

  @Override
  public byte[] deserialize(String topic, byte[] data) {
    throw new UnsupportedOperationException("The consumer passes a ByteBuffer");
  }
}
