package io.yardmaster.adoption;

import io.yardmaster.adoption.manifest.ManifestReader;
import io.yardmaster.adoption.tier.Progress;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.ExportedLabels;
import io.yardmaster.metadata.proto.ImportStep;
import io.yardmaster.metadata.proto.JournalRecord;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Imports labels while the previous coordinator still serves. They are most of a manifest, and the
 * label of a visible load never changes, so it need not wait for the fence.
 */
public record LabelPreloader(ClusterConnection cluster, Progress progress) {
  public void preloadLabels(Path manifestFile) throws IOException {
    try (ManifestReader reader = new ManifestReader(manifestFile)) {
      MetadataImage manifest = reader.readImage();
      if (!manifest.unfinishedTransactions().isEmpty()) {
        throw new YardmasterException(
            ErrorCode.INVALID_ARGUMENT,
            "Cannot preload %s: it has unfinished transactions, whose labels belong in the manifest of the cut-over"
                .formatted(manifestFile));
      }
      progress.printStep("Importing the labels");
      reader.readLabels(
          (labels, readCount) -> {
            ImportStep.Builder step =
                ImportStep.newBuilder()
                    .setClusterId(manifest.cluster().getClusterId())
                    .setLabels(ExportedLabels.newBuilder().addAllLabels(labels));
            cluster.proposeRecord(JournalRecord.newBuilder().setImportStep(step));
            progress.printUpdate("  %,d labels", readCount);
          });
    }
  }
}
