package io.yardmaster.routineload;

import com.google.common.io.ByteStreams;
import io.yardmaster.ingest.format.TextRow;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.network.InvalidReceiveException;
import org.apache.kafka.common.record.DefaultRecord;
import org.apache.kafka.common.record.Record;
import org.apache.kafka.common.utils.ByteUtils;
import org.jspecify.annotations.Nullable;

/** Bounded allocations, which the Kafka client calls once {@link ClientPatches} are installed. */
public final class ClientLimits {
  /** A longer value is truncated to this size, at which the loader rejects it. */
  static final int MAX_VALUE_BYTES = TextRow.MAX_BYTES;

  /** Above the largest request that a broker accepts by default, and so its largest batch. */
  private static final int MAX_RESPONSE_BYTES = 128 << 20;

  /** The client answers the exception only by connecting again. */
  private static final ThreadLocal<@Nullable KafkaException> responseFailure = new ThreadLocal<>();

  private ClientLimits() {}

  /** The first bytes from a TLS, HTTP or SSH server read as a size of 350 MB to 1.4 GB. */
  public static ByteBuffer allocateResponse(int byteCount) {
    if (byteCount > MAX_RESPONSE_BYTES) {
      KafkaException failure =
          new InvalidReceiveException(
              "A response announces %d bytes, and the limit is %d. Check property.security.protocol, and the topic's max.message.bytes"
                  .formatted(byteCount, MAX_RESPONSE_BYTES));
      responseFailure.set(failure);
      throw failure;
    }
    return ByteBuffer.allocate(byteCount);
  }

  /** Throws if the consumer of the current thread was refused a response. */
  static void checkResponses() {
    KafkaException failure = responseFailure.get();
    if (failure != null) {
      throw failure;
    }
  }

  /** A header would retain the buffer of its whole record, and no job reads one. */
  public static Header[] skipHeaders(ByteBuffer buffer, int headerCount) {
    // Each has a key and a value, whose length is -1 if it is null.
    for (long field = 0; field < 2L * headerCount; field++) {
      int length = Math.max(0, ByteUtils.readVarint(buffer));
      buffer.position(buffer.position() + length);
    }
    return Record.EMPTY_HEADERS;
  }

  /** Reads a record of a compressed batch, which can expand to 2 GiB. */
  public static DefaultRecord readRecord(
      InputStream input,
      long baseOffset,
      long baseTimestamp,
      int baseSequence,
      @Nullable Long logAppendTime)
      throws IOException {
    int bodyBytes = ByteUtils.readVarint(input);
    DataInputStream body = new DataInputStream(input);
    ByteBuffer record =
        bodyBytes <= MAX_VALUE_BYTES
            ? copyRecord(body, bodyBytes)
            : truncateRecord(body, bodyBytes);
    return DefaultRecord.readFrom(record, baseOffset, baseTimestamp, baseSequence, logAppendTime);
  }

  private static ByteBuffer copyRecord(DataInputStream body, int bodyBytes) throws IOException {
    ByteBuffer record = ByteBuffer.allocate(ByteUtils.sizeOfVarint(bodyBytes) + bodyBytes);
    ByteUtils.writeVarint(bodyBytes, record);
    body.readFully(record.array(), record.position(), bodyBytes);
    return record.rewind();
  }

  /** Returns the record without its key and headers, and with a bounded value. */
  private static ByteBuffer truncateRecord(DataInputStream body, int bodyBytes) throws IOException {
    InputStream fields = ByteStreams.limit(body, bodyBytes);
    fields.skipNBytes(1); // The attributes are unused.
    long timestampDelta = ByteUtils.readVarlong(fields);
    int offsetDelta = ByteUtils.readVarint(fields);
    fields.skipNBytes(ByteUtils.readVarint(fields));
    byte[] value = fields.readNBytes(Math.clamp(ByteUtils.readVarint(fields), 0, MAX_VALUE_BYTES));
    ByteStreams.exhaust(fields);
    ByteArrayOutputStream record = new ByteArrayOutputStream();
    DefaultRecord.writeTo(
        new DataOutputStream(record),
        offsetDelta,
        timestampDelta,
        /* key= */ null,
        ByteBuffer.wrap(value),
        Record.EMPTY_HEADERS);
    return ByteBuffer.wrap(record.toByteArray());
  }
}
