package io.yardmaster.ingest.transaction;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnknownFieldSet;
import io.yardmaster.protocol.ColumnBatch;
import io.yardmaster.protocol.WriteItem;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * A serialized {@link ColumnBatch}. Sending it to a replica is one copy, whereas serializing the
 * message visits several objects for each column; see journal/write-cpu.md.
 */
public record EncodedBatch(ByteString bytes, int rowCount) {
  static EncodedBatch serializeMessage(ColumnBatch message) {
    return new EncodedBatch(message.toByteString(), message.getRowCount());
  }

  /** The message shares the bytes of this batch. */
  ColumnBatch parseMessage() {
    CodedInputStream input = bytes.newCodedInput();
    input.enableAliasing(true);
    try {
      return ColumnBatch.parseFrom(input);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot parse a batch of rowCount=" + rowCount, e);
    }
  }

  /** Appends the columns of {@code message}: concatenated Protobuf messages are merged. */
  EncodedBatch appendColumns(ColumnBatch message) {
    return new EncodedBatch(bytes.concat(message.toByteString()), rowCount);
  }

  /** Returns an item that has this batch only once it has been serialized and parsed. */
  WriteItem.Builder createItem() {
    UnknownFieldSet.Field field =
        UnknownFieldSet.Field.newBuilder().addLengthDelimited(bytes).build();
    return WriteItem.newBuilder()
        .setUnknownFields(
            UnknownFieldSet.newBuilder().addField(WriteItem.BATCH_FIELD_NUMBER, field).build());
  }
}
