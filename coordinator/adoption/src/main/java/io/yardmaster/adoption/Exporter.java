package io.yardmaster.adoption;

import io.yardmaster.adoption.manifest.ManifestWriter;
import io.yardmaster.adoption.tier.Progress;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.ExportedLabel;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;

/** Writes the metadata of a running cluster, at one journal index, as a manifest. */
public record Exporter(ClusterConnection cluster, Progress progress) {
  /**
   * Returns a summary. With {@code allowStale} it needs no master, and may miss the journal's last
   * entries.
   */
  public String exportManifest(Path file, boolean allowStale) throws IOException {
    try (ManifestWriter writer = new ManifestWriter(file)) {
      progress.printStep("Exporting the catalog");
      MetadataImage image = cluster.fetchImage(allowStale);
      if (image.nodes().isEmpty()) {
        // A scheduled backup must not replace a good manifest after the journal was lost.
        throw new YardmasterException(
            ErrorCode.OBJECT_NOT_FOUND,
            "The journal has no storage nodes, so there is nothing to export");
      }
      writer.writeImage(image);
      progress.printStep("Exporting the labels");
      long labelCount = 0;
      for (long databaseId : image.catalog().databases().keySet()) {
        List<ExportedLabel> page = cluster.fetchLabels(image, databaseId, "");
        while (!page.isEmpty()) {
          writer.writeLabels(page);
          labelCount += page.size();
          progress.printUpdate("  %,d labels", labelCount);
          page = cluster.fetchLabels(image, databaseId, page.getLast().getLabel());
        }
      }
      writer.commitFile();
      return String.format(
          Locale.ROOT,
          "Wrote %,d partitions and %,d labels to %s, as of journal_index=%d, epoch=%d and master_address=%s",
          image.partitions().size(),
          labelCount,
          file,
          image.journalIndex(),
          image.epoch(),
          image.cluster().getMasterAddress());
    }
  }
}
