package io.yardmaster.adoption;

import com.google.protobuf.ByteString;
import io.yardmaster.adoption.check.AdoptionPlan;
import io.yardmaster.adoption.manifest.ManifestReader;
import io.yardmaster.adoption.tier.StorageTier;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.history.TransactionStore;
import io.yardmaster.metadata.proto.ImportStep;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import io.yardmaster.metadata.snapshot.ImageEncoder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.stream.Collectors;

/** Carries out an {@link AdoptionPlan}. Every step can be repeated. */
public record Adoption(
    ClusterConnection cluster, StorageTier tier, AdoptionPlan plan, Path manifestFile) {
  private static final int IMAGE_BYTES_PER_RECORD = 512 << 10;
  private static final Duration PUBLISH_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);

  /** Publishes the committed transactions on the replicas that have them staged. */
  public void completeVersions() {
    new VersionCompleter(tier, plan).sendRequests();
  }

  /** Imports the labels first, so that no load is accepted before its label can be looked up. */
  public void importMetadata() throws IOException {
    importLabels();
    tier.progress().printStep("Importing the catalog");
    ByteString imageFile = ImageEncoder.serializeImage(plan.image());
    ImportStep.Finish.Builder finish = ImportStep.Finish.newBuilder();
    for (int offset = 0; offset < imageFile.size(); offset += IMAGE_BYTES_PER_RECORD) {
      ByteString chunk =
          imageFile.substring(offset, Math.min(imageFile.size(), offset + IMAGE_BYTES_PER_RECORD));
      proposeStep(createStep().setImageChunk(chunk));
      finish.addChunkHashes(TransactionStore.hashImageChunk(chunk));
    }
    proposeStep(createStep().setFinish(finish));
  }

  /** Returns how many of the committed transactions are still not visible at the timeout. */
  public int awaitCommittedTransactions() {
    Queue<Long> txnIds =
        plan.image().unfinishedTransactions().values().stream()
            .map(UnfinishedTransaction::getStatus)
            .filter(status -> status.getState() == TransactionState.COMMITTED)
            .map(TransactionStatus::getTxnId)
            .collect(Collectors.toCollection(ArrayDeque::new));
    tier.progress().printStep("Waiting for the master to publish %d transactions", txnIds.size());
    Polling.waitUntil(
        PUBLISH_TIMEOUT,
        () -> {
          while (!txnIds.isEmpty() && cluster.awaitVisible(txnIds.element(), POLL_TIMEOUT)) {
            txnIds.remove();
          }
          tier.progress().printUpdate("  %d remain", txnIds.size());
          return txnIds.isEmpty();
        });
    return txnIds.size();
  }

  private void importLabels() throws IOException {
    tier.progress().printStep("Importing %,d labels", plan.labelCount());
    try (ManifestReader reader = new ManifestReader(manifestFile)) {
      reader.skipImage(plan.image());
      new LabelImporter(cluster, tier.progress())
          .importLabels(
              createStep().build(),
              reader
                  .streamLabelBatches()
                  .map(plan.target()::removeLostLabels)
                  .map(plan.target()::markRemovedLoads));
      if (!reader.readDigest().equals(plan.manifestDigest())) {
        throw new YardmasterException(
            ErrorCode.CONFLICT,
            "%s changed during the import; adopt it into newly bootstrapped coordinators"
                .formatted(manifestFile));
      }
    }
  }

  private ImportStep.Builder createStep() {
    return ImportStep.newBuilder()
        .setClusterId(plan.image().cluster().getClusterId())
        .setManifestDigest(plan.manifestDigest());
  }

  private void proposeStep(ImportStep.Builder step) {
    cluster.proposeRecord(JournalRecord.newBuilder().setImportStep(step));
  }
}
