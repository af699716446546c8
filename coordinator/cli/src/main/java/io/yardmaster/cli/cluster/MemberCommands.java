package io.yardmaster.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;

/** Builds the {@code java} command lines of the members of one cluster. */
final class MemberCommands {
  private static final String JAVA =
      Path.of(System.getProperty("java.home"), "bin", "java").toString();

  private static final List<String> COMMON_OPTIONS =
      List.of(
          "-XX:+UseCompactObjectHeaders", "-XX:+ExitOnOutOfMemoryError",
          "--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow");
  private static final List<String> COORDINATOR_OPTIONS =
      List.of(
          "-Xmx2g",
          // For SQL that is nested 1,000 deep. A thread commits only the part that it uses.
          "-Xss16m",
          "-XX:MaxGCPauseMillis=20",
          // The intrinsics of String.indexOf have no safepoint, so a long search would stop all
          // threads.
          "-XX:+UnlockDiagnosticVMOptions",
          "-XX:DisableIntrinsic=_indexOfIL,_indexOfIU,_indexOfIUL");
  private static final List<String> NODE_OPTIONS =
      List.of("-XX:+UseSerialGC", "-Xms32m", "-Xmx1g", "-XX:-UsePerfData");

  /** From this many nodes on, their footprint matters more than the peak speed of each. */
  private static final int DENSE_NODE_COUNT = 16;

  private static final int MIN_COORDINATOR_CORE_COUNT = 4;

  private static final List<String> DENSE_NODE_OPTIONS =
      List.of(
          "-Xms64m",
          "-Xmx128m",
          "-Xmn32m",
          "-XX:TieredStopAtLevel=1",
          "-XX:ActiveProcessorCount=1",
          "-XX:+UnlockDiagnosticVMOptions",
          "-XX:ArchiveRelocationMode=0");

  /** From this many nodes on, the machine is large, and page faults on it stall coordinators. */
  private static final int LARGE_NODE_COUNT = 100;

  /** A heap of fixed size. Unlike -Xms, these options also hold if the user replaces -Xmx. */
  private static final List<String> LARGE_COORDINATOR_OPTIONS =
      List.of(
          "-Xmx3g",
          "-XX:InitialRAMPercentage=100",
          "-XX:MaxHeapFreeRatio=100",
          "-XX:+AlwaysPreTouch",
          "-XX:+UseTransparentHugePages",
          "-XX:ParallelGCThreads=4");

  private final ClassPaths classPaths;
  private final List<String> coordinatorOptions = new ArrayList<>(COMMON_OPTIONS);
  private final List<String> nodeOptions;

  MemberCommands(Path clusterDirectory, ClusterSpec spec) throws IOException {
    classPaths = ClassPaths.createSnapshot(clusterDirectory.resolve("lib"));
    coordinatorOptions.addAll(COORDINATOR_OPTIONS);
    if (spec.nodes().count() >= LARGE_NODE_COUNT) {
      coordinatorOptions.addAll(LARGE_COORDINATOR_OPTIONS);
    }

    nodeOptions = listDefaultNodeOptions(spec);
    if (spec.nodes().count() >= DENSE_NODE_COUNT) {
      coordinatorOptions.addAll(listDenseCoordinatorOptions(spec));
      if (classPaths.snapshotDirectory().isPresent()) {
        nodeOptions.add(
            "-XX:SharedArchiveFile=" + createClassArchive(classPaths.snapshotDirectory().get()));
      }
    }
    coordinatorOptions.addAll(spec.coordinators().jvmOptions());
    nodeOptions.addAll(spec.nodes().jvmOptions());
  }

  static NodeHeapLimits getNodeHeapLimits(ClusterSpec spec) {
    List<String> options = listDefaultNodeOptions(spec);
    options.addAll(spec.nodes().jvmOptions());
    return NodeHeapLimits.fromJvmOptions(options);
  }

  private static List<String> listDefaultNodeOptions(ClusterSpec spec) {
    List<String> options = new ArrayList<>(COMMON_OPTIONS);
    options.addAll(NODE_OPTIONS);
    if (spec.nodes().count() >= DENSE_NODE_COUNT) {
      options.addAll(DENSE_NODE_OPTIONS);
    }
    return options;
  }

  ProcessBuilder buildCommand(Member member) throws IOException {
    ProcessBuilder builder =
        switch (member.kind()) {
          case COORDINATOR -> buildCoordinatorCommand(member);
          case STORAGE_NODE ->
              buildJavaCommand(
                  classPaths.storageNode(),
                  nodeOptions,
                  "io.yardmaster.storagenode.StorageNodeMain");
        };
    builder.command().addAll(List.of("--config", member.configFile().toString()));
    return builder;
  }

  /**
   * The coordinators of a dense cluster share half of the machine. Thread pools sized for all of it
   * would wake an idle thread for nearly every message (journal/look-up-path.md).
   */
  private static List<String> listDenseCoordinatorOptions(ClusterSpec spec) {
    int coreCount = Runtime.getRuntime().availableProcessors();
    int share = coreCount / 2 / (spec.coordinators().count() + spec.observerCount());
    return List.of(
        "-XX:ActiveProcessorCount="
            + Math.min(coreCount, Math.max(MIN_COORDINATOR_CORE_COUNT, share)),
        // The default for so few cores would prolong the warm-up.
        "-XX:CICompilerCount=" + Math.max(MIN_COORDINATOR_CORE_COUNT, coreCount / 4));
  }

  private ProcessBuilder buildCoordinatorCommand(Member member) throws IOException {
    ProcessBuilder builder =
        buildJavaCommand(
            classPaths.coordinator(), coordinatorOptions, "io.yardmaster.cli.Main", "coordinator");
    // RocksDB would otherwise unpack 16 MiB into a new temporary file, which SIGKILL leaves behind.
    Path nativeDirectory = Files.createDirectories(member.pidFile().resolveSibling(member.name()));
    builder.environment().put("ROCKSDB_SHAREDLIB_DIR", nativeDirectory.toString());
    return builder;
  }

  private static ProcessBuilder buildJavaCommand(
      List<Path> classPath, List<String> options, String... arguments) {
    ProcessBuilder builder = new ProcessBuilder(JAVA);
    builder.command().addAll(options);
    builder.command().addAll(List.of(arguments));
    // As an argument it would push the configuration file, which identifies a member's process,
    // beyond the 4 KiB of a command line that ProcessHandle reads.
    builder.environment().put("CLASSPATH", ClassPaths.joinEntries(classPath));
    return builder;
  }

  /** Creates a class data sharing archive, so that all nodes map one copy of their classes. */
  private Path createClassArchive(Path directory) throws IOException {
    Path archive = directory.resolve("storage-node.jsa");
    if (Files.exists(archive)) {
      return archive;
    }
    Path classList = Files.write(directory.resolve("storage-node.classlist"), listNodeClasses());
    Path log = directory.resolve("storage-node.jsa.log");
    Path partialArchive = directory.resolve("storage-node.jsa.partial");
    Process dump =
        buildJavaCommand(
                classPaths.storageNode(),
                nodeOptions,
                "-Xmx512m",
                "-Xshare:dump",
                "-XX:SharedClassListFile=" + classList,
                "-XX:SharedArchiveFile=" + partialArchive)
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    if (dump.onExit().join().exitValue() != 0) {
      throw new ClusterException(
          "Cannot create the class archive of the storage nodes (see %s)".formatted(log));
    }
    Directories.moveDurably(partialArchive, archive);
    return archive;
  }

  private List<String> listNodeClasses() throws IOException {
    List<String> classes =
        new ArrayList<>(
            Files.readAllLines(Path.of(System.getProperty("java.home"), "lib", "classlist")));
    for (Path path : classPaths.storageNode()) {
      try (JarFile jar = new JarFile(path.toFile())) {
        jar.stream()
            .map(JarEntry::getName)
            // A hyphen marks META-INF, module-info and package-info.
            .filter(name -> name.endsWith(".class") && !name.contains("-"))
            .forEach(name -> classes.add(name.substring(0, name.lastIndexOf('.'))));
      }
    }
    return classes;
  }
}
