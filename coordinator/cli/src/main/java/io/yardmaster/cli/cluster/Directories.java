package io.yardmaster.cli.cluster;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/** Operations on directory trees. */
public final class Directories {
  private Directories() {}

  /** Returns {@code root} and everything under it, parents first; nothing if it does not exist. */
  public static List<Path> listTree(Path root) {
    if (Files.notExists(root)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.sorted().toList();
    } catch (IOException e) {
      throw new ClusterException("Cannot list " + root, e);
    }
  }

  public static void deleteTree(Path root) {
    try {
      if (Files.exists(root)) {
        MoreFiles.deleteRecursively(root, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    } catch (IOException e) {
      throw new ClusterException("Cannot delete " + root, e);
    }
  }

  /** Copies {@code source} to {@code target}, which must not exist. */
  public static void copyTree(Path source, Path target) {
    try {
      for (Path path : listTree(source)) {
        Files.copy(
            path, target.resolve(source.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
      }
    } catch (IOException e) {
      throw new ClusterException("Cannot copy %s to %s".formatted(source, target), e);
    }
  }

  /** Makes a file or directory durable, and then its entry in its parent. */
  static void syncPath(Path path) throws IOException {
    for (Path target : List.of(path, path.toAbsolutePath().resolveSibling("").normalize())) {
      try (FileChannel channel = FileChannel.open(target)) {
        channel.force(/* metaData= */ true);
      }
    }
  }

  /** Renames {@code source}, so that a power loss leaves {@code target} complete or absent. */
  static void moveDurably(Path source, Path target) throws IOException {
    syncPath(source);
    syncPath(Files.move(source, target, StandardCopyOption.ATOMIC_MOVE));
  }

  /** Writes {@code file}, so that a power loss leaves it complete or absent. */
  static void writeDurably(Path file, String content) throws IOException {
    moveDurably(
        Files.writeString(file.resolveSibling(file.getFileName() + ".partial"), content), file);
  }

  public static Path createTemporaryDirectory(String prefix) {
    try {
      return Files.createTempDirectory(prefix);
    } catch (IOException e) {
      throw new ClusterException("Cannot create a temporary directory", e);
    }
  }
}
