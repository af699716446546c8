package io.yardmaster.metadata.snapshot;

import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.history.KeyValueStore;
import io.yardmaster.metadata.history.UndoLoggingStore;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** A snapshot directory: the image in one file, and a checkpoint of the history store. */
public final class SnapshotFiles {
  private static final String IMAGE_FILE = "image";
  private static final String HISTORY_DIRECTORY = "history";

  private SnapshotFiles() {}

  /** Writes a snapshot of {@code image}. The store may be ahead of it, and keep changing. */
  public static void writeSnapshot(Path directory, MetadataImage image, KeyValueStore store)
      throws IOException {
    try (OutputStream output =
        new BufferedOutputStream(new SyncingOutputStream(directory.resolve(IMAGE_FILE)))) {
      ImageEncoder.writeImage(image, output);
    }
    store.saveCheckpoint(directory.resolve(HISTORY_DIRECTORY));
  }

  /** Restores {@code store}, and returns the snapshot's image. */
  public static MetadataImage readSnapshot(Path directory, KeyValueStore store) throws IOException {
    try (InputStream input =
        new BufferedInputStream(Files.newInputStream(directory.resolve(IMAGE_FILE)))) {
      MetadataImage image = ImageDecoder.readImage(MetadataImage.EMPTY, input);
      store.restoreCheckpoint(directory.resolve(HISTORY_DIRECTORY));
      UndoLoggingStore.applyUndoLog(directory, store);
      return image;
    }
  }
}
