package io.yardmaster.metadata.replay;

import static io.yardmaster.metadata.replay.MetadataDelta.require;

import com.google.protobuf.ByteString;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.ClusterState;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.ImportStep;
import io.yardmaster.metadata.proto.StorageNode;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import io.yardmaster.metadata.snapshot.ImageDecoder;
import java.util.HexFormat;

/**
 * Imports the metadata of an adopted storage tier. Labels and image chunks accumulate in the
 * history store, where nothing refers to them; the last step then installs the whole image at once.
 * So no client sees a part of the catalog, and an interrupted import can be repeated.
 */
record ImportReplay(MetadataDelta delta) {
  void applyStep(ImportStep step) {
    ByteString digest = delta.cluster.getManifestDigest();
    require(
        digest.isEmpty() || digest.equals(step.getManifestDigest()),
        ErrorCode.CONFLICT,
        "The journal holds an import of another manifest; adopt into newly bootstrapped coordinators");
    if (!digest.isEmpty() && !isImporting()) {
      return;
    }
    bindJournal(step);
    switch (step.getKindCase()) {
      case LABELS ->
          delta.writeTransactionStore(
              transactionStore ->
                  transactionStore.putImportedLabels(
                      step.getLabels().getLabelsList(), delta.timeMillis));
      case IMAGE_CHUNK ->
          delta.writeTransactionStore(
              transactionStore -> transactionStore.putImageChunk(step.getImageChunk()));
      case FINISH -> finishImport(step.getFinish());
      case KIND_NOT_SET -> throw JournalReplay.createUnknownKindError(step, "import step");
    }
  }

  /** Refuses the commands whose ids could collide with an import, or whose effect it would undo. */
  void checkCommand(Command command) {
    require(
        !isImporting()
            || !(command.hasCreateDatabase()
                || command.hasAddNodes()
                || command.hasFinalizeCutOver()),
        ErrorCode.CONFLICT,
        "An adoption is unfinished; complete it with `yardmaster adopt run`");
  }

  /** Has no effect on a cluster that was not adopted, nor on a later adoption. */
  void finalizeCutOver() {
    delta.toImage().requireFeature(Feature.FINAL_CUT_OVER, "ALTER SYSTEM FINALIZE CUTOVER");
    if (!delta.toImage().isCutOverFinal()) {
      delta.cluster = delta.cluster.toBuilder().setCutOverFinal(true).build();
    }
  }

  private boolean isImporting() {
    return delta.cluster.getImportingClusterId() != 0;
  }

  private void bindJournal(ImportStep step) {
    ClusterState cluster = delta.cluster;
    require(
        cluster.getNextId() == cluster.getFirstId(),
        ErrorCode.CONFLICT,
        "The journal has had backends or databases; adopt into newly bootstrapped coordinators");
    boolean isUnbound =
        !isImporting()
            || (cluster.getImportingClusterId() == MetadataImage.AWAITED_CLUSTER_ID
                && delta.toImage().supports(Feature.AWAITED_ADOPTION));
    require(
        step.getClusterId() != 0
            && (isUnbound || cluster.getImportingClusterId() == step.getClusterId()),
        ErrorCode.CONFLICT,
        "Cannot import cluster_id=%d: the journal holds labels of cluster_id=%d",
        step.getClusterId(),
        cluster.getImportingClusterId());
    delta.cluster =
        cluster.toBuilder()
            .setManifestDigest(step.getManifestDigest())
            .setImportingClusterId(step.getClusterId())
            .build();
  }

  private void finishImport(ImportStep.Finish finish) {
    ByteString imageFile =
        ByteString.copyFrom(finish.getChunkHashesList().stream().map(this::getChunk).toList());
    // Jobs of the empty cluster could have the ids of imported ones.
    delta.jobs = MetadataImage.EMPTY.jobs();
    MetadataImage image = ImageDecoder.parseImage(delta.toImage(), imageFile);
    if (image.cluster().getCutOverFinal()) {
      delta.toImage().requireFeature(Feature.FINAL_CUT_OVER, "A manifest of format_version=2");
    }
    if (image.cluster().getPrecommitRedoLogsCount() > 0) {
      delta
          .toImage()
          .requireFeature(Feature.PRECOMMIT_REDO_LOGS, "Importing a pre-commit's backup");
    }
    if (!image.jobs().isEmpty()) {
      delta.toImage().requireFeature(Feature.JOBS, "Importing a job");
    }
    if (image.cluster().hasSettingOverrides()) {
      delta.toImage().requireFeature(Feature.LIVE_SETTINGS, "Importing a setting");
    }
    if (image.nodes().values().stream().anyMatch(StorageNode::getDrained)) {
      delta.toImage().requireFeature(Feature.NODE_MAINTENANCE, "Importing a drained backend");
    }
    // The epoch stays below the fence until the master has begun its term again.
    delta.cluster =
        image.cluster().toBuilder()
            .setEpoch(delta.cluster.getEpoch())
            .setMasterAddress(delta.cluster.getMasterAddress())
            .setManifestDigest(delta.cluster.getManifestDigest())
            .setFeatureLevel(delta.cluster.getFeatureLevel())
            .clearImportingClusterId()
            .build();
    delta.nodes = image.nodes();
    delta.catalog = image.catalog();
    delta.accounts = image.accounts();
    delta.partitions = image.partitions();
    delta.jobs = image.jobs();
    image.unfinishedTransactions().values().forEach(this::importTransaction);
    // The open blocks lie among the txn_ids of the previous coordinator.
    delta.idBlocks = MetadataImage.EMPTY.idBlocks();
  }

  private void importTransaction(UnfinishedTransaction transaction) {
    if (!transaction.getRows().isEmpty() || transaction.getPrecommitTxnIdsCount() > 0) {
      delta
          .toImage()
          .requireFeature(Feature.JOURNALED_PRECOMMITS, "Importing a journaled pre-commit");
    }
    if (transaction.hasLoggedRows()) {
      delta.toImage().requireFeature(Feature.SHARED_REDO_LOGS, "Importing a logged pre-commit");
    }
    if (transaction.getStatus().getOtherTableIdsCount() > 0) {
      delta
          .toImage()
          .requireFeature(Feature.MULTI_TABLE_COMMITS, "Importing a transaction of several tables");
    }
    delta.putTransaction(transaction);
    TransactionStatus status = transaction.getStatus();
    if (status.getState() == TransactionState.COMMITTED) {
      delta.writeTransactionStore(transactionStore -> transactionStore.putDecision(status));
    }
    for (long txnId : transaction.getPrecommitTxnIdsList()) {
      TransactionStatus precommit =
          delta.transactionStore.getTransaction(txnId).toBuilder()
              .setState(TransactionState.COMMITTED)
              .setSharedTxnId(status.getTxnId())
              .build();
      delta.writeTransactionStore(transactionStore -> transactionStore.putDecision(precommit));
    }
  }

  private ByteString getChunk(ByteString hash) {
    return delta
        .transactionStore
        .findImageChunk(hash)
        .orElseThrow(
            () ->
                new YardmasterException(
                    ErrorCode.OBJECT_NOT_FOUND,
                    "The image chunk with hash=%s was not imported"
                        .formatted(HexFormat.of().formatHex(hash.toByteArray()))));
  }
}
