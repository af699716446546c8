package io.yardmaster.metadata;

import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * The journaled number that decides which {@link Feature}s a cluster uses (S14). It is also the
 * format version of journal entries and snapshots, so a release that does not know a level stops at
 * the entry that raises it.
 */
public final class FeatureLevel {
  /** The level of release 0.1.0, and of a journal in which no record has raised it. */
  public static final int LOWEST = 1;

  public static final int HIGHEST = 4;

  private FeatureLevel() {}

  /** Throws unless this release can read data of {@code formatVersion}. */
  public static void checkFormatVersion(int formatVersion) {
    if (formatVersion < LOWEST || formatVersion > HIGHEST) {
      throw new UncheckedIOException(
          new IOException(
              "Cannot read metadata with formatVersion=%d: this release reads versions %d to %d"
                  .formatted(formatVersion, LOWEST, HIGHEST)));
    }
  }
}
