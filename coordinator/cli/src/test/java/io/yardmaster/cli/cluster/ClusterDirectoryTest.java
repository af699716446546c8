package io.yardmaster.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterDirectoryTest {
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
}
