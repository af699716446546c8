package io.yardmaster.consensus.storage;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Stored data is wrong or missing. Any other {@link IOException}, such as a denied permission, says
 * nothing about the data, and must not lead to its replacement.
 */
public final class DamagedFileException extends IOException {
  private static final long serialVersionUID = 1;

  DamagedFileException(Path path, String problem) {
    this(path, problem, null);
  }

  DamagedFileException(Path path, String problem, @Nullable Throwable cause) {
    super(path + " is damaged: " + problem, cause);
  }
}
