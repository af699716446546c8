package io.yardmaster.ingest.stream;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.yardmaster.admission.RequestControl;
import io.yardmaster.cluster.ColumnHistory;
import io.yardmaster.cluster.MetadataView;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Futures;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.EngineException;
import io.yardmaster.ingest.Load;
import io.yardmaster.ingest.LoadMemory;
import io.yardmaster.ingest.LoadRequest;
import io.yardmaster.ingest.LoadService;
import io.yardmaster.ingest.format.Compression;
import io.yardmaster.ingest.format.InputFields;
import io.yardmaster.ingest.stream.StreamLoadReply.Failed;
import io.yardmaster.ingest.stream.StreamLoadReply.Finished;
import io.yardmaster.ingest.stream.StreamLoadReply.Timing;
import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Table;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.time.ZoneId;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.io.input.ProxyInputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs Stream Loads. Thread-safe. */
public final class StreamLoader {
  private static final Logger logger = LoggerFactory.getLogger(StreamLoader.class);

  /** Lets the last attempt of a repeated load report the cause of its refusal. */
  private static final Duration MIN_ATTEMPT_TIMEOUT = Duration.ofSeconds(1);

  private static final int READ_AHEAD_BYTES = 1 << 20;

  private record TableName(String database, String table) {
    TableName(StreamLoadRequest request) {
      this(request.database(), request.table());
    }
  }

  private final MetadataView metadata;
  private final LoadService loads;
  private final ExpressionBinder binder;
  private final ZoneId defaultTimeZone;

  /** The table of each load that has arrived and is not parsed yet. */
  private final Multiset<TableName> arrivals = ConcurrentHashMultiset.create();

  /** {@code defaultTimeZone} applies without the header timezone. */
  public StreamLoader(
      MetadataView metadata, LoadService loads, ExpressionBinder binder, ZoneId defaultTimeZone) {
    this.metadata = metadata;
    this.loads = loads;
    this.binder = binder;
    this.defaultTimeZone = defaultTimeZone;
  }

  /** Blocks until the body is read or the load has failed. The future never fails. */
  public CompletableFuture<StreamLoadReply> runLoad(StreamLoadRequest request) {
    Execution execution = new Execution(this, request);
    CompletableFuture<LoadResult> result;
    arrivals.add(new TableName(request));
    try {
      result = execution.loadBody();
    } catch (IOException e) {
      String cause = Objects.requireNonNullElse(e.getMessage(), "it ends early");
      result =
          CompletableFuture.failedFuture(
              new YardmasterException(ErrorCode.INVALID_DATA, "Cannot read the body: " + cause, e));
    } catch (EngineException e) {
      result =
          CompletableFuture.failedFuture(
              new YardmasterException(
                  ErrorCode.EVALUATION_ERROR,
                  "A header's expression failed: " + e.getMessage(),
                  e));
    } catch (RuntimeException e) {
      result = CompletableFuture.failedFuture(e);
    } finally {
      arrivals.remove(new TableName(request));
    }
    return result.handle(execution::createReply);
  }

  /** Counts a load that was refused before {@link #runLoad}. */
  public void recordRefusal() {
    loads.recordEarlyFailure(Duration.ZERO);
  }

  private static final class Execution {
    private final StreamLoader loader;
    private final StreamLoadRequest request;
    private final HeaderReader headers;
    private final String label;
    private final RowReport report = new RowReport();
    private final Stopwatch stopwatch = Stopwatch.createStarted();
    private boolean hasBegun;
    private long beginMillis;
    private long readMillis;
    private long byteCount;
    private boolean hasReadAhead;
    private long readAheadRetryOffset;

    Execution(StreamLoader loader, StreamLoadRequest request) {
      this.loader = loader;
      this.request = request;
      headers = new HeaderReader(request.headers());
      label = headers.findText("label").orElseGet(() -> UUID.randomUUID().toString());
    }

    CompletableFuture<LoadResult> loadBody() throws IOException {
      boolean isBodyComplete = request.body().isComplete();
      ColumnHistory columnHistory = loader.metadata.getColumnHistory();
      // Without the barrier, a load that follows DDL on another coordinator could go to the table
      // that was just replaced, or drop the column that was just added.
      MetadataImage image = Futures.await(loader.metadata.awaitReadBarrier());
      request.privilegeCheck().accept(image);
      StreamLoadOptions options = StreamLoadOptions.read(headers, loader.defaultTimeZone);
      Table table = image.catalog().getTable(request.database(), request.table());
      if (options.temporaryPartitions()) {
        table = table.viewTemporaryPartitions(options.partitionNames());
      }
      HeaderEncoding.checkColumnNames(table, options);
      ColumnMapping mapping = new ColumnMapping(table, options, loader.binder);
      LoadRequest loadRequest =
          options
              .describeLoad(mapping, request.user())
              .setSourceImage(image)
              .setLabel(label)
              .setTimeout(
                  Comparators.max(
                      options.timeout().minus(request.body().getEarlierAttemptTime()),
                      MIN_ATTEMPT_TIMEOUT))
              .setMinPrecommitTimeout(options.minPrecommitTimeout())
              .setTwoPhase(options.twoPhase())
              .build();
      try (Load load = loader.loads.beginLoad(loadRequest)) {
        hasBegun = true;
        beginMillis = stopwatch.elapsed().toMillis();
        load.setPrepareTime(stopwatch.elapsed());
        Optional<CompletableFuture<LoadResult>> earlierResult = load.endIfLabelTaken();
        if (earlierResult.isPresent()) {
          return earlierResult.get();
        }
        boolean followsColumnChanges =
            (!isBodyComplete || ColumnChanges.hasFormerNames(table))
                && options.matchesKeysByName(mapping);
        ColumnChanges columnChanges =
            followsColumnChanges
                ? new ColumnChanges(
                    loader.metadata,
                    table,
                    image.journalIndex(),
                    columnHistory,
                    () -> isBodyComplete ? 0 : byteCount,
                    () -> countReceivedTextBytes(options.compression()))
                : null;
        RowBatcher batcher =
            new RowBatcher(
                mapping,
                columnChanges,
                load,
                options,
                report,
                loader.loads.getTransactionContext().workers());
        return loader
            .loads
            .createControl(loadRequest)
            .callAsCurrent(
                () -> {
                  readRows(options, mapping.getFields(), batcher, load.getMemory());
                  batcher.finishRows();
                  readMillis = stopwatch.elapsed().toMillis() - beginMillis;
                  load.setConcurrentArrivals(loader.arrivals.count(new TableName(request)) > 1);
                  return load.commit();
                });
      }
    }

    /** Returns a position in the decompressed body up to which all bytes have arrived. */
    private long countReceivedTextBytes(Compression compression) {
      if (request.body().isComplete()) {
        return Long.MAX_VALUE;
      }
      return compression == Compression.PLAIN ? request.body().countReceivedBytes() : 0;
    }

    private void readRows(
        StreamLoadOptions options, InputFields fields, RowBatcher batcher, LoadMemory memory)
        throws IOException {
      memory.setSpareMemoryReleaser(
          () -> {
            request.body().setReadAhead(0);
            hasReadAhead = false;
            batcher.releaseSpareMemory();
          });
      InputStream body = request.body().openStream(options.timeout(), memory::stopExpectingInput);
      memory.addDecoder(options.compression().getDecoderBytes());
      memory.expectInput(request.body().estimateLength());
      try (InputStream input =
          new ProxyInputStream(options.compression().decompressStream(body)) {
            @Override
            protected void afterRead(int readBytes) {
              if (readBytes > 0) {
                RequestControl.checkCurrent();
                byteCount += readBytes;
                memory.expectInput(request.body().estimateLength());
                memory.addText(readBytes);
                growReadAhead(memory);
              }
            }
          }) {
        options.format().readRows(input, fields, batcher);
      } finally {
        // A body that is repeated is read on, and may stall, after its load has failed.
        memory.setSpareMemoryReleaser(() -> {});
        request.body().setReadAhead(0);
      }
    }

    /** Lets a sender that has shown a long body keep more of it on its way. */
    private void growReadAhead(LoadMemory memory) {
      if (!hasReadAhead && byteCount >= readAheadRetryOffset) {
        readAheadRetryOffset = byteCount + READ_AHEAD_BYTES;
        hasReadAhead =
            request.body().estimateLength() > READ_AHEAD_BYTES
                && memory.tryAddSpareBytes(2L * READ_AHEAD_BYTES);
        request.body().setReadAhead(hasReadAhead ? READ_AHEAD_BYTES : 0);
      }
    }

    StreamLoadReply createReply(LoadResult result, @Nullable Throwable thrown) {
      YardmasterException failure = thrown == null ? null : YardmasterException.from(thrown);
      if (hasBegun && failure != null && failure.getCode() == ErrorCode.TABLE_NOT_FOUND) {
        // Another table may have taken the name, so a retry can succeed.
        failure =
            new YardmasterException(
                ErrorCode.TRANSACTION_ABORTED,
                "Table '%s' was dropped or replaced during the load".formatted(request.table()),
                failure);
      }
      if (!hasBegun) {
        loader.loads.recordEarlyFailure(stopwatch.elapsed());
      }
      if (failure != null && failure.getCode() == ErrorCode.INTERNAL_ERROR) {
        logger.error("Stream Load with label={} failed", label, failure);
      }
      return new StreamLoadReply(
          label,
          headers.findText("comment").orElse(""),
          headers.findText("two_phase_commit").filter("true"::equalsIgnoreCase).isPresent(),
          failure == null ? new Finished(result) : new Failed(failure),
          report,
          byteCount,
          new Timing(
              beginMillis, readMillis, stopwatch.elapsed().toMillis() - beginMillis - readMillis));
    }
  }
}
