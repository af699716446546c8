package io.yardmaster.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import jdk.jfr.consumer.RecordingStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterDirectoryTest {
  @ParameterizedTest
  @CsvSource({
    "16, -Xss1m, 21MiB, 32MiB",
    "1, -Xmx384M, 64MiB, 96MiB",
    "16, -Xmx1g,,",
    "5, -Xss1m,,"
  })
  void choosesLimitsThatSuitTheHeapOfTheNodes(
      int nodeCount,
      String jvmOption,
      String expectedFragmentLimit,
      String expectedExpressionLimit,
      @TempDir Path path)
      throws IOException {
    MemberGroup nodes = new MemberGroup(nodeCount, Map.of(), List.of(jvmOption));
    ClusterDirectory.create(
        path, new ClusterSpec(new MemberGroup(1), 0, nodes, PortPlan.fromBasePort(11_000)));

    Properties settings = new Properties();
    settings.load(
        new StringReader(Files.readString(path.resolve("conf/coordinator-1.properties"))));
    assertThat(settings.getProperty("query_max_fragment_memory_bytes"))
        .isEqualTo(expectedFragmentLimit);
    assertThat(settings.getProperty("query_max_expression_memory_bytes"))
        .isEqualTo(expectedExpressionLimit);
  }

  @Test
  void hidesDataConfigurationAndLogsFromOtherUsers(@TempDir Path path) throws IOException {
    MemberGroup oneMember = new MemberGroup(1, Map.of(), List.of());

    ClusterDirectory.create(
        path, new ClusterSpec(oneMember, 0, oneMember, PortPlan.fromBasePort(11_000)));

    try (Stream<Path> entries = Files.list(path)) {
      assertThat(entries.filter(Files::isDirectory))
          .hasSize(5)
          .allSatisfy(
              directory ->
                  assertThat(
                          PosixFilePermissions.toString(Files.getPosixFilePermissions(directory)))
                      .isEqualTo("rwx------"));
    }
  }

  @Test
  void syncsEveryFileBeforeItsRename(@TempDir Path parent) throws IOException {
    Path path = parent.toRealPath().resolve("cluster");
    List<Path> syncedPaths = new CopyOnWriteArrayList<>();
    try (RecordingStream recording = new RecordingStream()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.onEvent(
          "jdk.FileForce", event -> syncedPaths.add(Path.of(event.getString("path"))));
      recording.startAsync();

      ClusterDirectory.create(
          path,
          new ClusterSpec(
              new MemberGroup(1), 0, new MemberGroup(1), PortPlan.fromBasePort(11_000)));
      recording.stop();
    }

    assertThat(syncedPaths)
        .containsSubsequence(
            path.resolve("conf/coordinator-1.properties.partial"),
            path.resolve("conf/storage-1.properties.partial"),
            path.resolve("conf"),
            path.resolve("cluster.json.partial"),
            path,
            parent.toRealPath());
  }
}
