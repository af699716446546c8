package io.yardmaster.common;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/** Creates the directories that hold rows, password hashes or secrets. */
public final class PrivateDirectories {
  private PrivateDirectories() {}

  /**
   * Creates {@code directory} and its missing parents with mode 0700. An existing one keeps its
   * mode.
   */
  @CanIgnoreReturnValue
  public static Path createDirectories(Path directory) throws IOException {
    return Files.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }
}
