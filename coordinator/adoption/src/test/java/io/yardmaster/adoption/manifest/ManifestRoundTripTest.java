package io.yardmaster.adoption.manifest;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.yardmaster.adoption.check.ExportCheck;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.TransactionTables;
import io.yardmaster.metadata.history.LabelRowState;
import io.yardmaster.metadata.history.TransactionStore;
import io.yardmaster.metadata.proto.ExportedLabel;
import io.yardmaster.metadata.proto.ImageEntry;
import io.yardmaster.metadata.proto.ImportStep;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.metadata.snapshot.ImageEncoder;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Checks on generated catalogs and histories that an import restores what was exported. A new field
 * of the image fails this test until {@link MetadataGenerator} sets it and the manifest keeps it,
 * or {@link #OMITTED_FIELDS} lists it.
 */
class ManifestRoundTripTest {
  private static final Set<String> OMITTED_FIELDS =
      Set.of(
          // The state of one journal, which the new one has by itself.
          "Header.journal_index",
          "ClusterState.epoch",
          "ClusterState.epoch_offset",
          "ClusterState.master_address",
          "ClusterState.first_id",
          "ClusterState.first_txn_id",
          "ClusterState.last_registration_index",
          "ClusterState.manifest_digest",
          "ClusterState.importing_cluster_id",
          "ClusterState.label_checksum",
          "ClusterState.journaled_precommit_bytes",
          "ClusterState.skipped_ids",
          "ClusterState.former_names",
          "ClusterState.stream_transaction_count",
          "Job.runner",
          "ImageEntry.id_block",
          "StorageNode.registration_index",
          "PartitionEntry.layout_index",
          "PartitionEntry.last_deletion_index",
          "PartitionEntry.first_load_index",
          "PartitionEntry.last_load_index",
          "PartitionEntry.copy_state",
          "TableEvents.empty_copy_source_indexes",
          "TableEvents.removed_source_indexes",
          "TableEvents.removed_first_load_index",
          "TableEvents.predecessor_load_index",
          "RecycledObject.drop_index",
          "TransactionStatus.journal_index",
          "TransactionStatus.time_millis",
          "Account.id",
          // The format_version implies it.
          "ClusterState.cut_over_final",
          // An adoption or the new master reads these from the nodes.
          "ClusterState.diverged_replicas",
          "StorageNode.store_id",
          "StorageNode.incarnation_id",
          "StorageNode.unchecked_versions",
          "PartitionEntry.created",
          "PartitionEntry.row_count",
          "PartitionEntry.merged_row_count",
          "PartitionEntry.size_bytes",
          "PartitionEntry.sum_bound",
          "UnfinishedTransaction.staged",
          // The manifest has only the id of a backup, and an adoption builds the rest from the
          // nodes.
          "ClusterState.precommit_redo_logs",
          // A recovery reads the commit logs of pre-commits, and an adoption keeps none.
          "PartitionEntry.commit_log_ids",
          "ImageEntry.precommit_redo_log",
          // An import needs their redo logs from the nodes. JournaledPrecommitExportTest has those.
          "UnfinishedTransaction.logged_rows",
          // The master builds indexes again.
          "TableEntry.companions",
          "PartitionDefinition.companion_id",
          "PartitionWrite.companion_id",
          "PartitionWrite.base_partition_ids",
          // An adoption assumes the worst case.
          "PartitionWrite.sum_bound",
          "PartitionWrite.deletes_keys",
          "PartitionWrite.keys_read_index",
          "UnfinishedTransaction.unmarked_columns",
          // An export cancels an unfinished rewrite. RewriteRecoveryTest has the former ids.
          "TableEntry.rewrite",
          "PartitionDefinition.rewrite_source_id",
          "PartitionDefinition.former_ids",
          "ColumnDefinition.former_ids",
          // The export applies these to the labels.
          "DatabaseEntry.label_releases",
          "TableEvents.replace_index",
          "TableEvents.truncate_index",
          "TableEvents.partition_removal_index",
          "TableEvents.irreversible_removal_index",
          // Only an INSERT OVERWRITE sets these, and its partitions are exported as dropped.
          "Staging.area",
          "Staging.expiry_time_millis",
          "Staging.timeout_millis",
          // No unfinished transaction has these.
          "TransactionStatus.abort_cause",
          "TransactionStatus.abort_reason",
          "TransactionStatus.refused_labels",
          "TransactionStatus.refused_job_id",
          "TransactionStatus.shared_txn_id",
          "TransactionStatus.replaced_table_ids",
          // Lost: statistics, the estimate of the nodes' heap, and a decision that an operator
          // repeats.
          "PartitionEntry.update_time_millis",
          "PartitionWrite.row_count",
          "PartitionEntry.retained_predicates",
          "PartitionWrite.predicate_heap_bytes",
          "TransactionStatus.lost_rows_discarded",
          // Lost: the offsets that such a decision would name.
          "UnfinishedTransaction.stream_batches",
          // Lost: a recovery ends the rebuild of the replicas that follows such a decision.
          "ClusterState.outdated_replicas");

  private final Set<String> comparedFields = new HashSet<>();

  @TempDir Path directory;

  @Test
  void importRestoresTheLabelsAndEveryFieldThatIsNotOmitted() throws IOException {
    List<ExportedLabel> labels = new ArrayList<>();
    for (long seed = 1; seed <= 25; seed++) {
      MetadataGenerator source = new MetadataGenerator(seed);
      source.createCluster();
      for (int step = 1; step <= 300; step++) {
        source.applyRandomChange();
        if (step % 30 == 0) {
          MetadataGenerator target = importManifest(exportManifest(source));
          String description = "seed=%d, step=%d".formatted(seed, step);
          assertThat(listEntries(target.getImage()))
              .as(description)
              .zipSatisfy(
                  listEntries(source.getImage()),
                  (actual, expected) -> assertThat(actual).isEqualTo(expected));
          assertThat(target.listLabels())
              .as(description)
              .containsExactlyElementsOf(source.listLabels());
          assertRemovalsAreKept(source, target, description);
          labels.addAll(source.listLabels());
        }
      }
    }

    Set<String> allFields = new TreeSet<>();
    collectFields(ImageEntry.getDescriptor(), allFields);
    assertThat(Sets.difference(allFields, comparedFields))
        .as("the fields that no export has kept")
        .containsExactlyInAnyOrderElementsOf(OMITTED_FIELDS);
    assertThat(labels)
        .anyMatch(ExportedLabel::getPossiblyRemoved)
        .anyMatch(label -> label.getReplacedTableIdsCount() > 0);
  }

  /** A retry into any table gets a plain FINISHED only if it did so before the export. */
  private static void assertRemovalsAreKept(
      MetadataGenerator source, MetadataGenerator target, String description) {
    for (ExportedLabel label : target.listLabels()) {
      for (long tableId :
          Iterables.concat(List.of(label.getTableId()), label.getReplacedTableIdsList())) {
        if (!label.getPossiblyRemoved()
            && target.getImage().catalog().tables().containsKey(tableId)
            && target.getTransactionStore().getTransaction(label.getTxnId()).getState()
                != TransactionState.PRECOMMITTED
            && getPresence(target.getTransactionStore(), label, tableId) == LabelRowState.PRESENT) {
          assertThat(getPresence(source.getTransactionStore(), label, tableId))
              .as("%s, tableId=%d, %s", description, tableId, label)
              .isEqualTo(LabelRowState.PRESENT);
        }
      }
    }
  }

  private static LabelRowState getPresence(
      TransactionStore transactionStore, ExportedLabel label, long tableId) {
    return transactionStore.getLabelRowState(
        transactionStore.getTransaction(label.getTxnId()),
        requireNonNull(transactionStore.image().catalog().tables().get(tableId)));
  }

  private Path exportManifest(MetadataGenerator source) throws IOException {
    Path file = directory.resolve("export.jsonl");
    try (ManifestWriter writer = new ManifestWriter(file)) {
      writer.writeImage(source.getImage());
      writer.writeLabels(source.listLabels());
      writer.commitFile(written -> ExportCheck.checkManifest(written, source.getImage()));
    }
    return file;
  }

  private static MetadataGenerator importManifest(Path file) throws IOException {
    MetadataGenerator target = new MetadataGenerator(0);
    try (ManifestReader reader = new ManifestReader(file)) {
      MetadataImage image = reader.readImage();
      ImportStep.Builder step =
          ImportStep.newBuilder().setClusterId(image.cluster().getClusterId());
      reader.streamLabelBatches().forEach(step.getLabelsBuilder()::addAllLabels);
      applyStep(target, step.setManifestDigest(reader.readDigest()));
      ByteString chunk = ImageEncoder.serializeImage(image);
      applyStep(target, step.setImageChunk(chunk));
      applyStep(
          target,
          step.setFinish(
              ImportStep.Finish.newBuilder()
                  .addChunkHashes(TransactionStore.hashImageChunk(chunk))));
    }
    return target;
  }

  private static void applyStep(MetadataGenerator target, ImportStep.Builder step) {
    Outcome outcome = target.applyRecord(JournalRecord.newBuilder().setImportStep(step));
    assertThat(outcome.getErrorCode()).as("%s", outcome).isEmpty();
  }

  /** Returns the entries without omitted fields, and without writes into purged objects. */
  private List<Message> listEntries(MetadataImage image) throws IOException {
    List<Message> entries = new ArrayList<>();
    InputStream input = ImageEncoder.serializeImage(image).newInput();
    for (ImageEntry.Builder entry = ImageEntry.newBuilder();
        entry.mergeDelimitedFrom(input);
        entry.clear()) {
      if (entry.hasTransaction()) {
        TransactionStatus status = entry.getTransaction().getStatus();
        List<Long> tableIds =
            TransactionTables.listIds(status).stream()
                .filter(image.catalog().tables()::containsKey)
                .toList();
        if (tableIds.isEmpty()) {
          continue;
        }
        TransactionStatus.Builder kept =
            entry
                .getTransactionBuilder()
                .getStatusBuilder()
                .setTableId(tableIds.getFirst())
                .clearOtherTableIds()
                .addAllOtherTableIds(Iterables.skip(tableIds, 1))
                .clearPartitions()
                .addAllPartitions(
                    Iterables.filter(
                        status.getPartitionsList(),
                        write -> image.partitions().containsKey(write.getPartitionId())));
        if (tableIds.size() == 1) {
          kept.getPartitionsBuilderList().forEach(PartitionWrite.Builder::clearTableId);
        }
      }
      if (entry.hasTable()) {
        // Absent and empty events mean the same.
        entry.getTableBuilder().setEvents(entry.getTable().getEvents());
        List<ImageEntry.PartitionEntry> exported =
            entry.getTable().getPartitionsList().stream()
                .filter(partition -> partition.getDefinition().getCompanionId() == 0)
                .toList();
        entry.getTableBuilder().clearPartitions().addAllPartitions(exported);
      }
      entries.add(removeOmittedFields(entry.build()));
    }
    entries.removeIf(ImageEntry.getDefaultInstance()::equals);
    return entries;
  }

  private Message removeOmittedFields(Message message) {
    Message.Builder result = message.newBuilderForType();
    message
        .getAllFields()
        .forEach(
            (field, value) -> {
              if (OMITTED_FIELDS.contains(getFieldName(field))) {
                return;
              }
              comparedFields.add(getFieldName(field));
              if (!hasNestedFields(field)) {
                result.setField(field, value);
              } else if (value instanceof List<?> items) {
                items.forEach(
                    item -> result.addRepeatedField(field, removeOmittedFields((Message) item)));
              } else {
                result.setField(field, removeOmittedFields((Message) value));
              }
            });
    return result.build();
  }

  private static void collectFields(Descriptor type, Set<String> names) {
    for (FieldDescriptor field : type.getFields()) {
      String name = getFieldName(field);
      if (names.add(name) && hasNestedFields(field) && !OMITTED_FIELDS.contains(name)) {
        collectFields(field.getMessageType(), names);
      }
    }
  }

  private static boolean hasNestedFields(FieldDescriptor field) {
    return field.getJavaType() == FieldDescriptor.JavaType.MESSAGE && !field.isMapField();
  }

  private static String getFieldName(FieldDescriptor field) {
    return field.getContainingType().getName() + "." + field.getName();
  }
}
