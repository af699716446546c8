package io.yardmaster.adoption.manifest;

import static io.yardmaster.statement.support.Errors.checkValid;

import io.yardmaster.adoption.manifest.ManifestLine.EndLine;
import io.yardmaster.adoption.manifest.ManifestLine.LabelLine;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.ExportedLabel;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Iterator;
import java.util.List;

/**
 * Writes a manifest. The file appears only once it is complete and durable, so a failed export
 * leaves the previous backup intact. Only its owner can read it, because it holds password hashes.
 */
public final class ManifestWriter implements Closeable {
  private final Path file;
  private final Path temporaryFile;
  private final FileChannel channel;
  private final OutputStream output;

  public ManifestWriter(Path file) throws IOException {
    this.file = file;
    Path directory = file.toAbsolutePath().resolveSibling(".");
    checkValid(
        Files.isDirectory(directory)
            && (Files.notExists(file) || Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS)),
        "Cannot write %s: expected a regular file in an existing directory",
        file);
    temporaryFile = Files.createTempFile(directory, "manifest-", ".partial");
    channel = FileChannel.open(temporaryFile, StandardOpenOption.WRITE);
    output = new BufferedOutputStream(Channels.newOutputStream(channel));
  }

  /** Writes the lines before the labels. Call it once, and first. */
  public void writeImage(MetadataImage image) throws IOException {
    Iterator<ManifestLine> lines = new ManifestEncoder(image).encodeImage().iterator();
    while (lines.hasNext()) {
      writeLine(lines.next());
    }
  }

  public void writeLabels(List<ExportedLabel> labels) throws IOException {
    for (ExportedLabel label : labels) {
      writeLine(
          new LabelLine(
              label.getDatabaseId(),
              label.getTableId(),
              label.getTxnId(),
              label.getLabel(),
              label.getPossiblyRemoved(),
              label.getReplacedTableIdsList()));
    }
  }

  /** Checks a complete manifest, and throws {@link YardmasterException} if it is unusable. */
  public interface Verifier {
    void verifyFile(Path file) throws IOException;
  }

  /** Ends the manifest, and replaces the file with it if {@code verifier} accepts it. */
  public void commitFile(Verifier verifier) throws IOException {
    writeLine(new EndLine());
    output.flush();
    channel.force(true);
    try {
      verifier.verifyFile(temporaryFile);
    } catch (YardmasterException e) {
      Path rejectedFile = file.resolveSibling(file.getFileName() + ".rejected");
      Files.move(temporaryFile, rejectedFile, StandardCopyOption.ATOMIC_MOVE);
      throw new YardmasterException(
          e.getCode(),
          "An adoption would refuse this export, so it is in %s, and %s is unchanged. %s"
              .formatted(rejectedFile, file, e.getMessage()),
          e);
    }
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    try (FileChannel directory = FileChannel.open(temporaryFile.resolveSibling("."))) {
      directory.force(true);
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
    Files.deleteIfExists(temporaryFile);
  }

  private void writeLine(ManifestLine line) throws IOException {
    output.write(ManifestFormat.JSON.writeValueAsBytes(line));
    output.write('\n');
  }
}
