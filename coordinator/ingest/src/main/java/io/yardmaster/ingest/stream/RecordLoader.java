package io.yardmaster.ingest.stream;

import io.yardmaster.cluster.MetadataView;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.EngineException;
import io.yardmaster.ingest.Load;
import io.yardmaster.ingest.LoadRequest;
import io.yardmaster.ingest.LoadService;
import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.StreamBatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Loads the records of a stream, such as a Kafka topic, with the formats and mappings of Stream
 * Load. Thread-safe.
 */
public final class RecordLoader {
  private final MetadataView metadata;
  private final LoadService loads;
  private final ExpressionBinder binder;

  /** What the stream decides about one batch. Each method can throw, which aborts the batch. */
  public interface BatchListener {
    /** Called in input order, for each rejected row. */
    void handleRejection(int recordIndex, String reason);

    /** Returns the offsets and counts with which the rows commit. */
    StreamBatch finishBatch(RowReport report);
  }

  public RecordLoader(MetadataView metadata, LoadService loads, ExpressionBinder binder) {
    this.metadata = metadata;
    this.loads = loads;
    this.binder = binder;
  }

  /** Throws unless a Stream Load into {@code table} could have {@code headers}. */
  public void checkHeaders(Table table, String user, Map<String, String> headers) {
    StreamLoadOptions options = readOptions(headers);
    ColumnMapping mapping = new ColumnMapping(table, options, binder);
    try (Load load = loads.beginLoad(options.describeLoad(mapping, user).build())) {
      readRecords(
          options,
          mapping,
          createBatcher(mapping, null, load, options, new RowReport()),
          List.of());
    }
  }

  /**
   * Blocks until the rows are parsed, and completes like {@link Load#commit}.
   *
   * @param image from a read barrier that followed the arrival of {@code records}
   */
  public CompletableFuture<LoadResult> loadRecords(
      MetadataImage image,
      Table table,
      String user,
      Map<String, String> headers,
      List<ByteBuffer> records,
      BatchListener listener) {
    StreamLoadOptions options = readOptions(headers);
    ColumnMapping mapping = new ColumnMapping(table, options, binder);
    LoadRequest request = options.describeLoad(mapping, user).setSourceImage(image).build();
    RowReport report =
        new RowReport((reason, line) -> listener.handleRejection((int) line - 1, reason));
    ColumnChanges columnChanges =
        options.matchesKeysByName(mapping) && ColumnChanges.hasFormerNames(table)
            ? new ColumnChanges(
                metadata,
                table,
                image.journalIndex(),
                metadata.getColumnHistory(),
                () -> 0,
                () -> 0)
            : null;
    try (Load load = loads.beginLoad(request)) {
      RowBatcher batcher = createBatcher(mapping, columnChanges, load, options, report);
      batcher.assumeEarlierRows();
      load.getMemory().setSpareMemoryReleaser(batcher::releaseSpareMemory);
      load.getMemory().expectInput(records.stream().mapToLong(ByteBuffer::remaining).sum());
      return loads
          .createControl(request)
          .callAsCurrent(
              () -> {
                readRecords(options, mapping, batcher, records);
                load.setStreamBatch(listener.finishBatch(report));
                return load.commit();
              });
    } catch (EngineException e) {
      throw new YardmasterException(
          ErrorCode.EVALUATION_ERROR, "An expression failed: " + e.getMessage(), e);
    }
  }

  private RowBatcher createBatcher(
      ColumnMapping mapping,
      @Nullable ColumnChanges columnChanges,
      Load load,
      StreamLoadOptions options,
      RowReport report) {
    return new RowBatcher(
        mapping, columnChanges, load, options, report, loads.getTransactionContext().workers());
  }

  private static void readRecords(
      StreamLoadOptions options,
      ColumnMapping mapping,
      RowBatcher batcher,
      List<ByteBuffer> records) {
    try {
      options.format().readRecords(records, mapping.getFields(), batcher);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    batcher.finishRows();
  }

  /** The stream applies its own limits to rejected rows. */
  private static StreamLoadOptions readOptions(Map<String, String> headers) {
    Map<String, String> allHeaders = new HashMap<>(headers);
    allHeaders.put("max_filter_ratio", "1");
    return StreamLoadOptions.read(new HeaderReader(allHeaders), ZoneOffset.UTC);
  }
}
