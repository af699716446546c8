package io.yardmaster.statement.diagnostics;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.statement.proto.Incident;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IncidentLogTest {
  private static final int MAX_FILE_BYTES = 1_000;

  private @TempDir Path directory;

  @Test
  void keepsTheNewestIncidentsWithinItsLimitAcrossARestart() throws IOException {
    IncidentLog log = openLog();
    for (int index = 0; index < 500; index++) {
      addIncident(log, "label-" + index);
    }

    assertThat(listIds(openLog()))
        .isEqualTo(listIds(log))
        .startsWith("label-499", "label-498")
        .hasSizeBetween(50, 130);
    try (Stream<Path> files = Files.list(directory)) {
      assertThat(files).hasSize(2).allMatch(file -> file.toFile().length() <= MAX_FILE_BYTES);
    }
  }

  @Test
  void losesOnlyTheIncidentOfATornWrite() throws IOException {
    addIncident(openLog(), "before");
    Files.write(directory.resolve("log"), new byte[] {'\n', 'E', -1, 0}, StandardOpenOption.APPEND);

    addIncident(openLog(), "after");

    assertThat(listIds(openLog())).containsExactly("after", "before");
  }

  private IncidentLog openLog() {
    return new IncidentLog(directory.resolve("log"), MAX_FILE_BYTES);
  }

  private static void addIncident(IncidentLog log, String id) {
    log.addIncident(Incident.newBuilder().setId(id).build());
    assertThat(listIds(log)).startsWith(id);
  }

  private static List<String> listIds(IncidentLog log) {
    return log.listIncidents(_ -> true, Integer.MAX_VALUE).join().stream()
        .map(Incident::getId)
        .toList();
  }
}
