package io.yardmaster.ingest.precommit;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.util.Native;
import com.google.common.base.Strings;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.yardmaster.ingest.transaction.PartitionedRows;
import io.yardmaster.ingest.transaction.WriteSchema;
import io.yardmaster.metadata.proto.JournaledRows;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/** The stream of {@code LoggedRows}, which is part of the stored format. */
public final class RowStreamCodec {

  private static final int COMPRESSION_LEVEL = 1;

  private RowStreamCodec() {}

  /**
   * Unpacks the native library where RocksDB unpacks its own, so that one directory has to be
   * writable and executable. A later failure would persist until the process ends.
   */
  public static void loadLibrary() {
    String directory = System.getenv("ROCKSDB_SHAREDLIB_DIR");
    Native.load(Strings.isNullOrEmpty(directory) ? null : new File(directory));
  }

  /** Returns the next part of a stream. */
  static ByteString encodePart(PartitionedRows rows) {
    byte[] message =
        JournaledRows.newBuilder()
            .putAllBatchesByPartitionId(rows.encodeBatches())
            .build()
            .toByteArray();
    try (ZstdCompressCtx compressor = new ZstdCompressCtx()) {
      return UnsafeByteOperations.unsafeWrap(
          compressor.setLevel(COMPRESSION_LEVEL).setChecksum(true).compress(message));
    }
  }

  /** Passes on the parts of {@code stream} in order, with the rows of the selected partitions. */
  static void decodeParts(
      ByteString stream,
      WriteSchema schema,
      LongPredicate isPartitionSelected,
      Consumer<PartitionedRows> consumer) {
    parseParts(
        stream,
        part ->
            consumer.accept(
                PartitionedRows.decode(
                    schema,
                    Maps.filterKeys(
                        part.getBatchesByPartitionIdMap(), isPartitionSelected::test))));
  }

  /** Passes on the parts of {@code stream} in order. They have only batches. */
  public static void parseParts(ByteString stream, Consumer<JournaledRows> consumer) {
    byte[] bytes = stream.toByteArray();
    try (ZstdDecompressCtx decompressor = new ZstdDecompressCtx()) {
      for (int offset = 0; offset < bytes.length; ) {
        int frameBytes = Math.toIntExact(Zstd.findFrameCompressedSize(bytes, offset));
        byte[] message =
            new byte[Math.toIntExact(Zstd.getFrameContentSize(bytes, offset, frameBytes))];
        decompressor.decompressByteArray(message, 0, message.length, bytes, offset, frameBytes);
        offset += frameBytes;
        CodedInputStream input = UnsafeByteOperations.unsafeWrap(message).newCodedInput();
        input.enableAliasing(true);
        consumer.accept(JournaledRows.parseFrom(input));
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot parse the logged rows of a pre-commit", e);
    }
  }

  static PartitionedRows decodeRows(
      ByteString stream, WriteSchema schema, LongPredicate isPartitionSelected) {
    List<PartitionedRows> parts = new ArrayList<>();
    decodeParts(stream, schema, isPartitionSelected, parts::add);
    return PartitionedRows.concatenate(schema, parts);
  }
}
