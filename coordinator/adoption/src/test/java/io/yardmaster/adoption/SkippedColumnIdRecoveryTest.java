package io.yardmaster.adoption;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

@Tag("long")
class SkippedColumnIdRecoveryTest {
  @Test
  void reportsALaterColumnWhoseIdFollowsAnEarlierRecovery() throws IOException {
    assertThat(checkColumnAfterUnusedIds(5))
        .containsPattern("RISK UNKNOWN_COLUMN.*column_id=\\d+0005 ");
  }

  @Test
  @ExpectedToFail(
      value = "OPERATOR-37: the probe ends after 32 column ids that no load wrote",
      withExceptions = AssertionError.class)
  void reportsALaterColumnAfter32UnusedIds() throws IOException {
    assertThat(checkColumnAfterUnusedIds(32)).contains("RISK UNKNOWN_COLUMN");
  }

  private static String checkColumnAfterUnusedIds(int unusedIdCount) throws IOException {
    try (CutOverFixture fixture =
        new CutOverFixture(TestCluster.builder().setCoordinatorCount(1).setNodeCount(1))) {
      fixture.adoptTier();
      fixture
          .getClient()
          .executeSql(
              "CREATE TABLE freight.scans (k INT) DISTRIBUTED BY HASH(k) BUCKETS 1 PROPERTIES ('replication_num' = '1')");
      Path file = fixture.resolveFile("backup.jsonl");
      fixture.runCommand("export --output " + file).requireSuccess();
      fixture.testCluster.replaceCoordinators();
      fixture.runCommand("adopt fence --manifest " + file).requireSuccess();
      fixture.runCommand("adopt run --recover --manifest " + file).requireSuccess();
      for (int index = 0; index < unusedIdCount; index++) {
        fixture.getClient().executeSql("ALTER TABLE freight.scans ADD COLUMN unused INT");
        fixture.getClient().executeSql("ALTER TABLE freight.scans DROP COLUMN unused");
      }
      fixture.getClient().executeSql("ALTER TABLE freight.scans ADD COLUMN weight BIGINT");
      Polling.requireWithin(
          CutOverFixture.TIMEOUT,
          "a load",
          () ->
              fixture
                  .getClient()
                  .sendStreamLoad("freight", "scans", Map.of(), "1\t7")
                  .path("Status")
                  .asText()
                  .equals("Success"));
      fixture.testCluster.replaceCoordinators();
      fixture.runCommand("adopt fence --manifest " + file).requireSuccess();

      return fixture.runCommand("adopt check --recover --manifest " + file).output();
    }
  }
}
