package io.yardmaster.storagenode.rowset;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.WriteRowsRequest;
import java.util.List;

/** The columns that a run stores, keys first (R5), and whether its write was partial (R6). */
public record Layout(ByteString encoding, ColumnList columns, boolean partial)
    implements Definition {
  static ByteString encode(List<Column> columns, boolean partial) {
    return WriteRowsRequest.newBuilder()
        .addAllColumns(columns)
        .setPartial(partial)
        .build()
        .toByteString();
  }

  static Layout parse(ByteString encoding) throws InvalidProtocolBufferException {
    WriteRowsRequest write = WriteRowsRequest.parseFrom(encoding);
    return new Layout(encoding, new ColumnList(write.getColumnsList()), write.getPartial());
  }
}
