package io.yardmaster.ingest.group;

import io.yardmaster.ingest.transaction.Chunk;
import io.yardmaster.ingest.transaction.PartitionedRows;
import io.yardmaster.ingest.transaction.TransactionContext;
import io.yardmaster.ingest.transaction.WriteSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Encodes the rows of a group as chunks that fit the frames of nodes and peers. Thread-safe. */
final class GroupChunks {
  private GroupChunks() {}

  /**
   * Encodes the chunks in parallel. A later load's rows follow an earlier one's, so they win within
   * the version too (R4).
   *
   * @param sequenceNumber selects the bucket in a randomly distributed table
   */
  static CompletableFuture<List<Chunk.Rows>> encodeChunks(
      TransactionContext context,
      WriteSchema schema,
      List<PartitionedRows> loadRows,
      long sequenceNumber) {
    List<List<PartitionedRows>> packs = packRows(schema, loadRows);
    List<CompletableFuture<Chunk.Rows>> chunks = new ArrayList<>(packs.size());
    for (List<PartitionedRows> pack : packs) {
      chunks.add(
          CompletableFuture.supplyAsync(
              () ->
                  Chunk.Rows.encode(
                      schema,
                      PartitionedRows.concatenate(schema, pack),
                      context.getImage(),
                      sequenceNumber),
              packs.size() == 1 ? Runnable::run : context.workers()));
    }
    return CompletableFuture.allOf(chunks.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> chunks.stream().map(CompletableFuture::join).toList());
  }

  /** Returns the rows of each chunk, in order. */
  private static List<List<PartitionedRows>> packRows(
      WriteSchema schema, List<PartitionedRows> loadRows) {
    List<List<PartitionedRows>> packs = new ArrayList<>();
    long packBytes = 0;
    for (PartitionedRows rows : loadRows) {
      for (PartitionedRows part : rows.split(schema, Chunk.MAX_BYTES)) {
        packBytes += part.byteCount();
        if (packs.isEmpty() || packBytes > Chunk.MAX_BYTES) {
          packs.add(new ArrayList<>());
          packBytes = part.byteCount();
        }
        packs.getLast().add(part);
      }
    }
    return packs;
  }
}
