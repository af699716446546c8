package io.yardmaster.adoption;

import io.yardmaster.adoption.check.ExportCheck;
import io.yardmaster.adoption.manifest.ManifestOrigin;
import io.yardmaster.adoption.manifest.ManifestReader;
import io.yardmaster.adoption.manifest.ManifestWriter;
import io.yardmaster.adoption.tier.Progress;
import io.yardmaster.adoption.tier.StorageTier;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.ExportedLabel;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** Writes the metadata at one journal index as a manifest. */
public record Exporter(Progress progress) {
  private interface LabelSource {
    /** Returns the next page, which is empty after the last label. */
    List<ExportedLabel> readLabels(long databaseId, String previousLabel);
  }

  /**
   * Exports what a coordinator has applied, and returns a summary. With {@code allowStale} it needs
   * no master.
   */
  public String exportCluster(ClusterConnection cluster, boolean allowStale, Path file)
      throws IOException {
    progress.printStep("Exporting the catalog");
    MetadataImage image = cluster.fetchImage(allowStale);
    if (allowStale) {
      checkNotLater(file, image);
    }
    return writeManifest(
        image,
        (databaseId, previousLabel) -> cluster.fetchLabels(image, databaseId, previousLabel),
        file);
  }

  /** Exports the journal in {@code dataDirectory}, and returns a summary. */
  public String exportDisk(Path dataDirectory, StorageTier tier, boolean allowOutdated, Path file)
      throws IOException {
    progress.printStep("Reading the journal in %s", dataDirectory);
    try (JournalCopy copy = JournalCopy.readDisk(dataDirectory)) {
      checkNotLater(file, copy.getImage());
      if (!allowOutdated) {
        copy.checkCurrent(tier);
        checkSiblingBackups(file, copy.getImage());
      }
      return writeManifest(copy.getImage(), copy::readLabels, file);
    }
  }

  private String writeManifest(MetadataImage image, LabelSource labels, Path file)
      throws IOException {
    try (ManifestWriter writer = new ManifestWriter(file)) {
      if (image.nodes().isEmpty()) {
        // A scheduled backup must not replace a good manifest after the journal was lost.
        throw new YardmasterException(
            ErrorCode.OBJECT_NOT_FOUND,
            "The journal has no storage nodes, so there is nothing to export");
      }
      checkReplacedBackup(file, image);
      writer.writeImage(image);
      progress.printStep("Exporting the labels");
      long labelCount = 0;
      for (long databaseId : image.catalog().databases().keySet()) {
        List<ExportedLabel> page = labels.readLabels(databaseId, "");
        while (!page.isEmpty()) {
          writer.writeLabels(page);
          labelCount += page.size();
          progress.printUpdate("  %,d labels", labelCount);
          page = labels.readLabels(databaseId, page.getLast().getLabel());
        }
      }
      progress.printStep("Reading the manifest back");
      writer.commitFile(written -> ExportCheck.checkManifest(written, image));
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

  /** After the loss of the journal, a new cluster at the same addresses has another id. */
  private static void checkReplacedBackup(Path file, MetadataImage image) throws IOException {
    long clusterId = image.cluster().getClusterId();
    long listedId = readOrigin(file).map(ManifestOrigin::clusterId).orElse(clusterId);
    if (listedId != clusterId) {
      throw new YardmasterException(
          ErrorCode.CONFLICT,
          "%s is the backup of cluster_id=%d, and this cluster has cluster_id=%d. Recover from it, or move it away"
              .formatted(file, listedId, clusterId));
    }
  }

  /** The nodes hold no trace of later DDL or pre-commits, but a backup beside {@code file} may. */
  private static void checkSiblingBackups(Path file, MetadataImage image) throws IOException {
    Path directory = file.toAbsolutePath().resolveSibling(".").normalize();
    if (Files.isDirectory(directory)) {
      try (DirectoryStream<Path> backups = Files.newDirectoryStream(directory, "*.jsonl")) {
        for (Path backup : backups) {
          if (!Files.isReadable(backup)) {
            throw new YardmasterException(
                ErrorCode.CONFLICT,
                "Cannot read %s, which may be later than this coordinator's journal. Make it readable for this user, or move it away"
                    .formatted(backup));
          }
          checkNotLater(backup, image);
        }
      }
    }
  }

  private static void checkNotLater(Path backup, MetadataImage image) throws IOException {
    Optional<ManifestOrigin> later = readOrigin(backup).filter(origin -> origin.isLaterThan(image));
    if (later.isPresent()) {
      throw new YardmasterException(
          ErrorCode.CONFLICT,
          "%s is later than this coordinator's journal: it has epoch=%d and journal_index=%d, against %d and %d. Recover from it, or export on another coordinator"
              .formatted(
                  backup,
                  later.get().epoch(),
                  later.get().journalIndex(),
                  image.epoch(),
                  image.journalIndex()));
    }
  }

  private static Optional<ManifestOrigin> readOrigin(Path file) throws IOException {
    if (!Files.isRegularFile(file)) {
      return Optional.empty();
    }
    try (ManifestReader reader = new ManifestReader(file)) {
      return reader.findOrigin();
    }
  }
}
