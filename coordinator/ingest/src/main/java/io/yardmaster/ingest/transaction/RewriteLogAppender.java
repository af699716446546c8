package io.yardmaster.ingest.transaction;

import static java.util.Objects.requireNonNull;

import io.yardmaster.ingest.proto.RewriteLogRecord;
import io.yardmaster.metadata.Rewrites;
import io.yardmaster.protocol.ColumnBatch;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Passes the chunks of one transaction to the {@link RewriteLog}. */
record RewriteLogAppender(TransactionContext context, WriteSchema schema, long txnId) {
  private static final int MAX_RECORD_BYTES = 4 << 20;

  /** Logs what {@code chunk} writes to the partitions that have a target. */
  void appendChunk(Chunk chunk) {
    Rewrites rewrites = context.getImage().catalog().rewrites();
    if (rewrites.byTableId().isEmpty()) {
      return;
    }
    for (long partitionId : chunk.partitionIds()) {
      if (rewrites.hasTarget(schema.tableId(), partitionId)) {
        context
            .rewriteLog()
            .appendRecords(
                txnId,
                partitionId,
                switch (chunk) {
                  case Chunk.Deletion deletion ->
                      List.of(createRecord().setPredicate(deletion.predicate()).build());
                  case Chunk.Rows rows ->
                      encodeRows(requireNonNull(rows.batches().get(partitionId)));
                });
      }
    }
  }

  /** The records share the bytes of {@code batchesByBucket}. */
  private List<RewriteLogRecord> encodeRows(@Nullable EncodedBatch[] batchesByBucket) {
    List<RewriteLogRecord> records = new ArrayList<>();
    RewriteLogRecord.Builder record = createRecord();
    long recordBytes = 0;
    for (int bucket = 0; bucket < batchesByBucket.length; bucket++) {
      EncodedBatch batch = batchesByBucket[bucket];
      if (batch == null) {
        continue;
      }
      for (ColumnBatch part : BatchSplitter.splitBatch(batch.parseMessage(), MAX_RECORD_BYTES)) {
        if (recordBytes >= MAX_RECORD_BYTES) {
          records.add(record.build());
          record = createRecord();
          recordBytes = 0;
        }
        record.addRowsBuilder().setBucket(bucket).setBatch(part);
        recordBytes += part.getSerializedSize();
      }
    }
    records.add(record.build());
    return records;
  }

  private RewriteLogRecord.Builder createRecord() {
    return RewriteLogRecord.newBuilder()
        .addAllColumns(schema.columns())
        .setPartial(schema.partial());
  }
}
