package io.yardmaster.cli.cluster;

import static java.util.Objects.requireNonNull;

import java.io.File;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The code that members run.
 *
 * @param snapshotDirectory holds the jars, unless members share the class path of a test
 */
record ClassPaths(
    List<Path> coordinator, List<Path> storageNode, Optional<Path> snapshotDirectory) {
  /** Set by {@code bin/yardmaster} to the directory of the jars. */
  private static final String LIBRARY_PROPERTY = "yardmaster.lib";

  /**
   * Links the installed jars into a subdirectory of {@code parent} that is named after their
   * version. A JVM opens jars lazily, so members would otherwise fail when a rebuild or an upgrade
   * replaces the installation.
   */
  static ClassPaths createSnapshot(Path parent) throws IOException {
    String library = System.getProperty(LIBRARY_PROPERTY);
    if (library == null) {
      List<Path> entries =
          Pattern.compile(File.pathSeparator)
              .splitAsStream(System.getProperty("java.class.path"))
              .map(entry -> Path.of(entry).toAbsolutePath())
              .toList();
      return new ClassPaths(entries, entries, Optional.empty());
    }
    Path source = Path.of(library).toRealPath();
    List<Path> jars =
        Directories.listTree(source).stream()
            .filter(path -> path.toString().endsWith(".jar"))
            .toList();
    int version =
        jars.stream().map(jar -> jar + "@" + jar.toFile().lastModified()).toList().hashCode();
    Path snapshot = parent.resolve(HexFormat.of().toHexDigits(version));
    List<Path> coordinator = new ArrayList<>();
    List<Path> storageNode = new ArrayList<>();
    for (Path jar : jars) {
      Path link = snapshot.resolve(source.relativize(jar));
      if (Files.notExists(link)) {
        linkOrCopy(jar, link);
      }
      (link.startsWith(snapshot.resolve("storage-node")) ? storageNode : coordinator).add(link);
    }
    return new ClassPaths(coordinator, storageNode, Optional.of(snapshot));
  }

  static String joinEntries(List<Path> entries) {
    return entries.stream().map(Path::toString).collect(Collectors.joining(File.pathSeparator));
  }

  private static void linkOrCopy(Path source, Path target) throws IOException {
    Files.createDirectories(requireNonNull(target.getParent()));
    try {

      // The installation may not have reached the disk yet.
      Directories.syncPath(Files.createLink(target, source));
    } catch (FileSystemException e) {
      // A hard link cannot cross file systems.
      Path partial = target.resolveSibling("partial");
      Directories.moveDurably(
          Files.copy(source, partial, StandardCopyOption.REPLACE_EXISTING), target);
    }
  }
}
