package io.yardmaster.adoption;

import io.yardmaster.adoption.manifest.ManifestReader;
import io.yardmaster.adoption.tier.Progress;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.ExportedLabel;
import io.yardmaster.metadata.proto.ExportedLabels;
import io.yardmaster.metadata.proto.ImportStep;
import io.yardmaster.metadata.proto.JournalRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Sends the labels of a manifest to the journal. */
public record LabelImporter(ClusterConnection cluster, Progress progress) {
  /** Parsing, replication and replay overlap, and this many batches are in memory. */
  private static final int MAX_RECORDS_IN_FLIGHT = 4;

  /**
   * Imports labels while the previous coordinator still serves. They are most of a manifest, and
   * the label of a visible load never changes, so it need not wait for the fence.
   */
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
      importLabels(
          ImportStep.newBuilder().setClusterId(manifest.cluster().getClusterId()).build(),
          reader.streamLabelBatches());
    }
  }

  /** Journals each of {@code batches} in a copy of {@code template}, in no fixed order. */
  void importLabels(ImportStep template, Stream<List<ExportedLabel>> batches) {
    AtomicLong importedCount = new AtomicLong();
    batches
        .gather(
            Gatherers.mapConcurrent(MAX_RECORDS_IN_FLIGHT, labels -> importBatch(template, labels)))
        .forEach(count -> progress.printUpdate("  %,d labels", importedCount.addAndGet(count)));
  }

  private int importBatch(ImportStep template, List<ExportedLabel> labels) {
    ImportStep.Builder step =
        template.toBuilder().setLabels(ExportedLabels.newBuilder().addAllLabels(labels));
    cluster.proposeRecord(JournalRecord.newBuilder().setImportStep(step));
    return labels.size();
  }
}
