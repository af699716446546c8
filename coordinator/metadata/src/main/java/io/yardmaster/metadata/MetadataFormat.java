package io.yardmaster.metadata;

import java.io.IOException;
import java.io.UncheckedIOException;

/** The version of journal entries, snapshots and the history store. */
public final class MetadataFormat {
  public static final int VERSION = 1;

  private MetadataFormat() {}

  /** Throws unless this release can read data of {@code formatVersion}. */
  public static void checkVersion(int formatVersion) {
    if (formatVersion != VERSION) {
      throw new UncheckedIOException(
          new IOException(
              "Cannot read metadata with formatVersion=%d: this release reads version %d"
                  .formatted(formatVersion, VERSION)));
    }
  }
}
