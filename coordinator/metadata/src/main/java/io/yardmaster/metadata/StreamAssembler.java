package io.yardmaster.metadata;

import com.google.protobuf.ByteString;
import io.yardmaster.metadata.PrecommitRedoLogFormat.Segment;
import io.yardmaster.protocol.ColumnBatch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Puts the scanned segments of one stream of a redo log in order (Q1). Not thread-safe. */
public final class StreamAssembler {

  private final Map<Long, ByteString> dataByOffset = new HashMap<>();
  private long byteOffset;

  /** {@code byteOffset} is the start of the first segment. */
  public StreamAssembler(long byteOffset) {
    this.byteOffset = byteOffset;
  }

  public void addBatches(List<ColumnBatch> batches) {
    for (ColumnBatch batch : batches) {
      for (Segment segment : PrecommitRedoLogFormat.decodeSegments(batch)) {
        dataByOffset.put(segment.byteOffset(), segment.data());
      }
    }
  }

  /** Returns the next bytes, up to the first missing segment. */
  public ByteString takeContiguousBytes() {
    ByteString bytes = ByteString.EMPTY;
    for (ByteString data = dataByOffset.remove(byteOffset);
        data != null;
        data = dataByOffset.remove(byteOffset)) {
      bytes = bytes.concat(data);
      byteOffset += data.size();
    }
    return bytes;
  }
}
