package io.yardmaster.acceptance.issues;

import static io.yardmaster.acceptance.issues.IssueDatabase.joinRange;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two-phase loads commit on a coordinator that lacks what a logged pre-commit would use. */
class LoggedPrecommitResourceTest extends RepairFixture {
  private static final int ROW_COUNT = 70_000;

  @BeforeEach
  void enableLogging() {
    builder.putCoordinatorSetting("max_logged_load_bytes", "32MiB");
  }

  /** A local cluster sets ROCKSDB_SHAREDLIB_DIR, as does an operator whose /tmp is noexec. */
  @Test
  void commitsWithoutUsableTemporaryDirectory(@TempDir Path directory) throws IOException {
    builder.addCoordinatorJvmOption(
        "-Djava.io.tmpdir=" + Files.createFile(directory.resolve("file")));

    assertTwoPhaseLoadCommits();
  }

  @Test
  void commitsWithLoadMemoryBelowFourCopiesOfTheRows() {
    builder.putCoordinatorSetting("max_load_memory", "8MiB");

    assertTwoPhaseLoadCommits();
  }

  private void assertTwoPhaseLoadCommits() {
    startCluster(1, CREATE_TABLE.formatted(4, 1));
    String rows = joinRange(ROW_COUNT, "\n", key -> key + ",v" + key * 7919);

    JsonNode reply = database.commitLoad(database.loadRows("t", rows, "two_phase_commit:true"));

    assertThat(database.executeSql("SELECT count(*) FROM t"))
        .as("%s", reply)
        .containsExactly(String.valueOf(ROW_COUNT));
  }
}
