package io.yardmaster.metadata.replay;

import static io.yardmaster.metadata.replay.Draft.require;

import com.google.protobuf.ByteString;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.ClusterState;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.ImportStep;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import io.yardmaster.metadata.snapshot.ImageDecoder;
import java.util.HexFormat;

/**
 * Imports the metadata of an adopted storage tier. Labels and image chunks accumulate in the
 * history store, where nothing refers to them; the last step then installs the whole image at once.
 * So no client sees a part of the catalog, and an interrupted import can be repeated.
 */
record ImportReplay(Draft draft) {
  void applyStep(ImportStep step) {
    ByteString digest = draft.cluster.getManifestDigest();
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
          draft.writeHistory(
              history ->
                  history.putImportedLabels(step.getLabels().getLabelsList(), draft.timeMillis));
      case IMAGE_CHUNK ->
          draft.writeHistory(history -> history.putImageChunk(step.getImageChunk()));
      case FINISH -> finishImport(step.getFinish());
      case KIND_NOT_SET -> throw JournalReplay.createUnknownKindError(step, "import step");
    }
  }

  /** Refuses the commands that allocate object ids, which could collide with imported ones. */
  void checkCommand(Command command) {
    require(
        !isImporting() || !(command.hasCreateDatabase() || command.hasAddNodes()),
        ErrorCode.CONFLICT,
        "An adoption is unfinished; complete it with `yardmaster adopt run`");
  }

  private boolean isImporting() {
    return draft.cluster.getImportingClusterId() != 0;
  }

  private void bindJournal(ImportStep step) {
    ClusterState cluster = draft.cluster;
    require(
        cluster.getNextId() == cluster.getFirstId(),
        ErrorCode.CONFLICT,
        "The journal has had backends or databases; adopt into newly bootstrapped coordinators");
    require(
        step.getClusterId() != 0
            && (!isImporting() || cluster.getImportingClusterId() == step.getClusterId()),
        ErrorCode.CONFLICT,
        "Cannot import cluster_id=%d: the journal holds labels of cluster_id=%d",
        step.getClusterId(),
        cluster.getImportingClusterId());
    draft.cluster =
        cluster.toBuilder()
            .setManifestDigest(step.getManifestDigest())
            .setImportingClusterId(step.getClusterId())
            .build();
  }

  private void finishImport(ImportStep.Finish finish) {
    ByteString imageFile =
        ByteString.copyFrom(finish.getChunkHashesList().stream().map(this::getChunk).toList());
    MetadataImage image = ImageDecoder.parseImage(draft.toImage(), imageFile);
    // The epoch stays below the fence until the master has begun its term again.
    draft.cluster =
        image.cluster().toBuilder()
            .setEpoch(draft.cluster.getEpoch())
            .setMasterAddress(draft.cluster.getMasterAddress())
            .setManifestDigest(draft.cluster.getManifestDigest())
            .setFeatureLevel(draft.cluster.getFeatureLevel())
            .clearImportingClusterId()
            .build();
    draft.nodes = image.nodes();
    draft.catalog = image.catalog();
    draft.accounts = image.accounts();
    draft.partitions = image.partitions();
    draft.transactions = image.unfinishedTransactions();
    // The open blocks lie among the txn_ids of the previous coordinator.
    draft.idBlocks = MetadataImage.EMPTY.idBlocks();
    draft.writeHistory(
        history ->
            image.unfinishedTransactions().values().stream()
                .map(UnfinishedTransaction::getStatus)
                .filter(status -> status.getState() == TransactionState.COMMITTED)
                .forEach(history::putDecision));
  }

  private ByteString getChunk(ByteString hash) {
    return draft
        .history
        .findImageChunk(hash)
        .orElseThrow(
            () ->
                new YardmasterException(
                    ErrorCode.OBJECT_NOT_FOUND,
                    "The image chunk with hash=%s was not imported"
                        .formatted(HexFormat.of().formatHex(hash.toByteArray()))));
  }
}
