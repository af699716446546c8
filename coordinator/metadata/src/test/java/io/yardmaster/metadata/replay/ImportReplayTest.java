package io.yardmaster.metadata.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import io.yardmaster.metadata.Catalog;
import io.yardmaster.metadata.FeatureLevel;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.history.RocksDbStore;
import io.yardmaster.metadata.history.TransactionStore;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.ExportedLabel;
import io.yardmaster.metadata.proto.ExportedLabels;
import io.yardmaster.metadata.proto.ImageEntry;
import io.yardmaster.metadata.proto.ImportStep;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.LabelStatus;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.snapshot.ImageEncoder;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Imports the image of the base class's cluster into a second, empty journal. */
class ImportReplayTest extends ReplayTestBase {
  private MetadataImage exportedImage;
  private List<ByteString> chunks;
  private long committedTxnId;
  private long precommittedTxnId;
  private long clusterId = 1;

  @BeforeEach
  void switchToEmptyJournal() throws IOException {
    committedTxnId = commit(newCommit("committed", 1, 2, 3)).getTxnId();
    precommittedTxnId =
        commit(newCommit("precommitted", 1, 2, 3).setPrecommitTimeoutMillis(1)).getTxnId();
    exportedImage = image;
    ByteString imageFile = ImageEncoder.serializeImage(image);
    chunks = List.of(imageFile.substring(0, 100), imageFile.substring(100));
    store.close();
    store = new RocksDbStore(directory.resolve("history"));
    image = MetadataImage.EMPTY;
    entries.clear();
  }

  @Test
  void installsTheImageOnlyAtTheLastStep() {
    importChunks();
    assertThat(image.nodes()).isEmpty();

    assertThat(finishImport().getErrorCode()).isEmpty();

    assertThat(image.catalog()).isEqualTo(exportedImage.catalog());
    assertThat(image.partitions()).isEqualTo(exportedImage.partitions());
    assertThat(image.idBlocks()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {FeatureLevel.LOWEST, FeatureLevel.HIGHEST})
  void keepsTheFeatureLevelOfTheImportingJournal(int level) {
    raiseFeatureLevel(level);

    importChunks();
    finishImport();

    assertThat(image.catalog()).isEqualTo(exportedImage.catalog());
    assertThat(image.featureLevel()).isEqualTo(level);
  }

  @Test
  void refusesTheLastStepWhileAChunkIsMissing() {
    applyStep("manifest", ImportStep.newBuilder().setImageChunk(chunks.getFirst()));

    assertThat(finishImport().getErrorCode()).isEqualTo("OBJECT_NOT_FOUND");
    assertThat(image.nodes()).isEmpty();
  }

  @Test
  void givesImportedLabelsTheStateOfTheirTransactions() {
    importLabel("old", 77);
    importLabel("committed", committedTxnId);
    importChunks();
    finishImport();

    assertThat(getTransactionStore(image).streamLabels(databaseId, ""))
        .extracting(LabelStatus::getState)
        .containsExactly(TransactionState.COMMITTED, TransactionState.VISIBLE);
  }

  @Test
  void importedLoadBecomesVisibleWithItsSharedTransaction() throws IOException {
    raiseFeatureLevel(FeatureLevel.HIGHEST);
    ImageEntry.Builder entry =
        ImageEntry.newBuilder()
            .setTransaction(exportedImage.unfinishedTransactions().get(committedTxnId));
    entry.getTransactionBuilder().addPrecommitTxnIds(77);
    ByteString.Output lastChunk = ByteString.newOutput();
    entry.build().writeDelimitedTo(lastChunk);
    chunks = List.of(ByteString.copyFrom(chunks), lastChunk.toByteString());
    importLabel("shared", 77);
    importChunks();
    finishImport();

    assertThat(getTransactionStore(image).getTransaction(77).getState())
        .isEqualTo(TransactionState.COMMITTED);
    markVisible(committedTxnId, Long.MAX_VALUE);
    assertThat(getTransactionStore(image).getTransaction(77).getState())
        .isEqualTo(TransactionState.VISIBLE);
  }

  @Test
  void exportsImportedLabelsUnlessTheirTransactionAborts() {
    importLabel("old", 77);
    importLabel("old", 77);
    importLabel("precommitted", precommittedTxnId);
    importChunks();
    finishImport();
    TransactionStore historyBeforeAbort = getTransactionStore(image);

    abort(precommittedTxnId);

    assertThat(historyBeforeAbort.streamLabelsAfter(databaseId, ""))
        .extracting(ExportedLabel::getLabel, ExportedLabel::getTableId)
        .containsExactly(tuple("old", tableId), tuple("precommitted", tableId));
    assertThat(getTransactionStore(image).streamLabelsAfter(databaseId, ""))
        .extracting(ExportedLabel::getLabel)
        .containsExactly("old");
  }

  @Test
  void ignoresStepsThatAreRepeatedAfterTheImport() {
    importChunks();
    finishImport();
    createDatabase();
    Catalog expectedCatalog = image.catalog();

    importLabel("late", 77);
    assertThat(finishImport().getErrorCode()).isEmpty();

    assertThat(image.catalog()).isEqualTo(expectedCatalog).isNotEqualTo(exportedImage.catalog());
    assertThat(getTransactionStore(image).findLabel(databaseId, "late")).isEmpty();
  }

  @Test
  void refusesOtherManifestsAndNewObjectsDuringAnImport() {
    importChunks();

    assertThat(
            applyStep("other", ImportStep.newBuilder().setImageChunk(chunks.getFirst()))
                .getErrorCode())
        .isEqualTo("CONFLICT");
    assertThat(createDatabase().getErrorCode()).isEqualTo("CONFLICT");
  }

  @Test
  void refusesAnotherTierAfterLabelsWereImportedAhead() {
    applyStep("", ImportStep.newBuilder().setLabels(ExportedLabels.getDefaultInstance()));

    clusterId = 2;

    assertThat(importLabel("old", 77).getErrorMessage()).contains("labels of cluster_id=1");
  }

  @Test
  void refusesAJournalThatHasObjects() {
    createDatabase();

    assertThat(importLabel("old", 77).getErrorCode()).isEqualTo("CONFLICT");
  }

  @Test
  void pagesPastLabelsThatAreNewerThanThePinnedImage() {
    importLabel("a", 71);
    importLabel("z", 72);
    TransactionStore pinnedHistory = getTransactionStore(image);
    IntStream.range(100, 2_600).forEach(txnId -> importLabel("b" + txnId, txnId));

    assertThat(pinnedHistory.streamLabelsAfter(databaseId, "a"))
        .extracting(ExportedLabel::getLabel)
        .containsExactly("z");
  }

  private Outcome createDatabase() {
    return execute(
        Command.newBuilder().setCreateDatabase(Command.CreateDatabase.newBuilder().setName("new")));
  }

  private Outcome importLabel(String label, long txnId) {
    ImportStep.Builder step = ImportStep.newBuilder();
    step.getLabelsBuilder()
        .addLabelsBuilder()
        .setDatabaseId(databaseId)
        .setTableId(tableId)
        .setLabel(label)
        .setTxnId(txnId)
        .setCommitted(txnId != precommittedTxnId);
    return applyStep("manifest", step);
  }

  private void importChunks() {
    chunks.forEach(chunk -> applyStep("manifest", ImportStep.newBuilder().setImageChunk(chunk)));
  }

  private Outcome finishImport() {
    ImportStep.Builder step = ImportStep.newBuilder();
    chunks.forEach(
        chunk -> step.getFinishBuilder().addChunkHashes(TransactionStore.hashImageChunk(chunk)));
    return applyStep("manifest", step);
  }

  private Outcome applyStep(String digest, ImportStep.Builder step) {
    return apply(
        JournalRecord.newBuilder()
            .setImportStep(
                step.setClusterId(clusterId).setManifestDigest(ByteString.copyFromUtf8(digest))));
  }
}
