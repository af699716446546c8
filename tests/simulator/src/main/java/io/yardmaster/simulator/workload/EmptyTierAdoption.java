package io.yardmaster.simulator.workload;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import io.yardmaster.cluster.MasterMethods;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.history.TransactionStore;
import io.yardmaster.metadata.proto.ImportStep;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.snapshot.ImageEncoder;
import io.yardmaster.simulator.cluster.SimulatedCluster;
import io.yardmaster.simulator.runtime.Scheduler;
import java.time.Duration;

/**
 * Makes a new cluster an adopted one. Until its cut-over is final, it uses shared version counters,
 * and neither journaled pre-commits nor redo logs.
 */
public record EmptyTierAdoption(Scheduler scheduler, SimulatedCluster cluster) {
  private static final Duration ELECTION_TIME = Duration.ofSeconds(2);
  private static final Duration STEP_TIMEOUT = Duration.ofSeconds(1);

  public void adoptTier() {
    scheduler.runFor(ELECTION_TIME);
    MetadataImage image = cluster.getCommittedImage();
    ByteString chunk =
        ImageEncoder.serializeImage(
            new MetadataImage(
                image.journalIndex(),
                // As after a fence, the next epoch is above all earlier ones.
                image.cluster().toBuilder().setEpochOffset(image.epoch()).build(),
                image.nodes(),
                image.catalog(),
                image.accounts(),
                image.partitions(),
                image.unfinishedTransactions(),
                image.idBlocks()));
    proposeStep(ImportStep.newBuilder().setImageChunk(chunk));
    proposeStep(
        ImportStep.newBuilder()
            .setFinish(
                ImportStep.Finish.newBuilder()
                    .addChunkHashes(TransactionStore.hashImageChunk(chunk))));
    MetadataImage adopted = cluster.getCommittedImage();
    checkState(!adopted.isCutOverFinal() && !adopted.awaitsAdoption(), "The adoption has failed");
  }

  private void proposeStep(ImportStep.Builder step) {
    MetadataImage image = cluster.getCommittedImage();
    step.setClusterId(image.cluster().getClusterId())
        .setManifestDigest(ByteString.copyFromUtf8("empty tier"));
    cluster
        .getCoordinators()
        .getFirst()
        .getServices()
        .context()
        .peerClient()
        .call(
            image.cluster().getMasterAddress(),
            MasterMethods.PROPOSE,
            JournalRecord.newBuilder().setImportStep(step).build(),
            STEP_TIMEOUT);
    scheduler.runFor(STEP_TIMEOUT);
  }
}
