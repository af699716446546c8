package io.yardmaster.metadata.snapshot;

import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.history.KeyValueStore;
import io.yardmaster.metadata.proto.ImageEntry;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;

/** A snapshot directory: the image in one file, and a checkpoint of the history store. */
public final class SnapshotFiles {
  private static final String IMAGE_FILE = "image";
  private static final String HISTORY_DIRECTORY = "history";

  private SnapshotFiles() {}

  /** Writes a snapshot of {@code image}. The store may be ahead of it, and keep changing. */
  public static void writeSnapshot(Path directory, MetadataImage image, KeyValueStore store)
      throws IOException {
    try (OutputStream output =
        new BufferedOutputStream(Files.newOutputStream(directory.resolve(IMAGE_FILE)))) {
      Iterator<ImageEntry> entries = ImageEncoder.encodeImage(image).iterator();
      while (entries.hasNext()) {
        entries.next().writeDelimitedTo(output);
      }
    }
    store.saveCheckpoint(directory.resolve(HISTORY_DIRECTORY));
  }

  /** Restores {@code store}, and returns the snapshot's image. */
  public static MetadataImage readSnapshot(Path directory, KeyValueStore store) throws IOException {
    ImageDecoder decoder = new ImageDecoder(MetadataImage.EMPTY);
    try (InputStream input =
        new BufferedInputStream(Files.newInputStream(directory.resolve(IMAGE_FILE)))) {
      ImageEntry entry;
      while ((entry = ImageEntry.parseDelimitedFrom(input)) != null) {
        decoder.addEntry(entry);
      }
    }
    store.restoreCheckpoint(directory.resolve(HISTORY_DIRECTORY));
    return decoder.toImage();
  }
}
