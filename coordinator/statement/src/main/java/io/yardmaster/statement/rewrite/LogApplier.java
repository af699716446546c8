package io.yardmaster.statement.rewrite;

import io.yardmaster.common.Futures;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.ingest.proto.ListRewriteLogReply;
import io.yardmaster.ingest.proto.ListRewriteLogRequest;
import io.yardmaster.ingest.proto.RewriteLogEntry;
import io.yardmaster.ingest.proto.RewriteLogRecord;
import io.yardmaster.ingest.rewrite.RewriteLog;
import io.yardmaster.ingest.row.RowTranslator;
import io.yardmaster.ingest.transaction.TabletPredicates;
import io.yardmaster.ingest.transaction.TargetWriter;
import io.yardmaster.ingest.transaction.WriteSchema;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Table;
import io.yardmaster.protocol.DeletePredicate;
import io.yardmaster.statement.proto.RewriteState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Repeats the logged writes of sources on their targets, in commit order. Consecutive ones with the
 * same columns share a transaction. Blocks, and is used by one thread.
 */
final class LogApplier {
  /** The targets of some sources cannot be advanced, and must be replaced. */
  static final class MissingVersionException extends Exception {
    private static final long serialVersionUID = 1;
    private final transient List<Long> sourceIds;

    MissingVersionException(List<Long> sourceIds) {
      super("The logs or the targets lack a version of partitionIds=" + sourceIds);
      this.sourceIds = sourceIds;
    }

    List<Long> getSourceIds() {
      return sourceIds;
    }
  }

  /** {@code address} is that of the coordinator that has the entry. */
  private record LocatedEntry(String address, RewriteLogEntry entry) {}

  /** Each bucket of a target gets the whole predicate, which stays in the heap of its nodes. */
  private static final long MAX_PREDICATE_HEAP_BYTES = 16 << 20;

  private final RewriteServices services;
  private final RewriteProgress progress;
  private final RewriteLog log;
  private @Nullable TargetWriter writer;
  private boolean hasUnrepeatableLoad;

  LogApplier(RewriteServices services, RewriteProgress progress) {
    this.services = services;
    this.progress = progress;
    log = services.getTransactions().rewriteLog();
  }

  /** Returns whether the last {@link #applyEntries} found a load that a switch would fail. */
  boolean hasUnrepeatableLoad() {
    return hasUnrepeatableLoad;
  }

  /**
   * Advances the targets of {@code sources}, which are those of {@code image}. One with uncopied
   * buckets gets the visible version, at which those can be read, and any other the committed one.
   */
  void applyEntries(List<Partition> sources, MetadataImage image, boolean isUrgent)
      throws MissingVersionException {
    try {
      for (LocatedEntry located : listEntries(sources, image)) {
        applyEntry(located, image, isUrgent);
      }
      commitRows();
    } finally {
      if (writer != null) {
        writer.close();
        writer = null;
      }
    }
  }

  private List<LocatedEntry> listEntries(List<Partition> sources, MetadataImage image)
      throws MissingVersionException {
    ListRewriteLogRequest.Builder request =
        ListRewriteLogRequest.newBuilder()
            .setTableId(progress.getTable(image).id())
            .setJournalIndex(image.journalIndex());
    for (Partition source : sources) {
      RewriteState.Target state = progress.getState(source.id());
      // The first copy is made at the visible version or a later one.
      request.putAppliedVersions(
          source.id(),
          state.getCopiedBucketCount() == 0 ? source.visibleVersion() : state.getSourceVersion());
    }
    Map<String, ListRewriteLogReply> replies = log.listEntries(request.build());
    hasUnrepeatableLoad =
        replies.values().stream().anyMatch(ListRewriteLogReply::getHasUnrepeatableLoad);
    Map<Long, Map<Long, LocatedEntry>> entriesBySourceId = new HashMap<>();
    replies.forEach(
        (address, reply) -> {
          for (RewriteLogEntry entry : reply.getEntriesList()) {
            entriesBySourceId
                .computeIfAbsent(entry.getPartitionId(), _ -> new HashMap<>())
                .put(entry.getVersion(), new LocatedEntry(address, entry));
          }
        });

    List<LocatedEntry> entries = new ArrayList<>();
    List<Long> incompleteIds = new ArrayList<>();
    for (Partition source : sources) {
      Map<Long, LocatedEntry> entriesByVersion =
          entriesBySourceId.getOrDefault(source.id(), Map.of());
      long lastVersion =
          progress.isCopied(source) ? source.committedVersion() : source.visibleVersion();
      for (long version = request.getAppliedVersionsOrThrow(source.id()) + 1;
          version <= lastVersion;
          version++) {
        LocatedEntry entry = entriesByVersion.get(version);
        if (entry == null) {
          incompleteIds.add(source.id());
          break;
        }
        entries.add(entry);
      }
    }
    if (!incompleteIds.isEmpty()) {
      throw new MissingVersionException(incompleteIds);
    }
    // The sort is stable, so versions of one journal entry keep their order too.
    entries.sort(Comparator.comparingLong(located -> located.entry().getJournalIndex()));
    return entries;
  }

  private void applyEntry(LocatedEntry located, MetadataImage image, boolean isUrgent)
      throws MissingVersionException {
    RewriteLogEntry entry = located.entry();
    long sourceId = entry.getPartitionId();
    Partition target = progress.getTarget(sourceId, image);
    RewriteState.Target state = progress.getState(sourceId);
    RewriteLogRecord first = Futures.await(log.readRecord(located.address(), entry, 0));
    Table table = progress.getTable(image);
    WriteSchema schema =
        new WriteSchema(
            table.databaseId(), table.id(), first.getColumnsList(), first.getPartial(), List.of());
    RowTranslator translator = services.createTranslator(schema, image);
    if (writer != null
        && (first.hasPredicate() || !writer.getSchema().equals(translator.getSchema()))) {
      commitRows();
    }
    if (writer == null) {
      writer = services.openWriter(translator.getSchema(), isUrgent);
    }
    TargetWriter open = writer;
    if (first.hasPredicate()) {
      open.deleteRows(
          target,
          translator
              .translatePredicate(first.getPredicate())
              .filter(predicate -> estimateHeapBytes(target, predicate) <= MAX_PREDICATE_HEAP_BYTES)
              .orElseThrow(() -> new MissingVersionException(List.of(sourceId))));
    }
    for (int index = 0; index < entry.getRecordCount(); index++) {
      RewriteLogRecord record =
          index == 0 ? first : Futures.await(log.readRecord(located.address(), entry, index));
      for (RewriteLogRecord.BucketRows rows : record.getRowsList()) {
        // The other buckets are copied at this version or a later one.
        if (rows.getBucket() < state.getCopiedBucketCount()) {
          BatchCodec.decodeInChunks(rows.getBatch(), schema.getTypes())
              .forEachRemaining(
                  batch -> open.appendRows(target.id(), translator.translateRows(batch)));
        }
      }
    }
    progress.setState(sourceId, state.toBuilder().setSourceVersion(entry.getVersion()));
    if (first.hasPredicate()) {
      commitRows();
    }
  }

  private static long estimateHeapBytes(Partition target, DeletePredicate predicate) {
    return TabletPredicates.ofAllBuckets(target, predicate).estimateHeapBytes().stream()
        .mapToLong(Long::longValue)
        .sum();
  }

  private void commitRows() {
    try (TargetWriter open = writer) {
      writer = null;
      if (open != null) {
        progress.commitRows(open);
      }
    }
  }
}
