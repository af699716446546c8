package io.yardmaster.adoption;

import com.fasterxml.jackson.databind.node.ArrayNode;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class UnlistedReplicaTest {
  @Test
  void repairUsesTheNodeOfAReplicaThatTheManifestOmits() throws IOException {
    try (CutOverFixture fixture =
        new CutOverFixture(TestCluster.builder().setCoordinatorCount(1).setNodeCount(3))) {
      fixture.adoptTier();
      CoordinatorClient client = fixture.getClient();
      client.executeSql("CREATE TABLE freight.scans (k INT) DISTRIBUTED BY HASH(k) BUCKETS 1");
      client.executeSql("INSERT INTO freight.scans VALUES (1)");
      waitForThreeCurrentVoters(client);
      Path manifestFile = fixture.resolveFile("backup.jsonl");
      fixture.runCommand("export --output " + manifestFile).requireSuccess();
      ManifestEditor editor = ManifestEditor.readFile(manifestFile);
      ((ArrayNode) editor.getLine("partition", 0).at("/tablets/0/replicas")).remove(0);
      editor.writeFile(manifestFile);
      fixture.testCluster.replaceCoordinators();

      fixture.runCommand("adopt fence --manifest " + manifestFile).requireSuccess();
      fixture.runCommand("adopt run --recover --manifest " + manifestFile).requireSuccess();

      waitForThreeCurrentVoters(client);
    }
  }

  private static void waitForThreeCurrentVoters(CoordinatorClient client) {
    String query = "SHOW REPLICA STATUS FROM freight.scans WHERE State = 'VOTING' AND Version = 2";
    Polling.requireWithin(
        Duration.ofSeconds(40), "three current voters", () -> client.executeSql(query).size() == 3);
  }
}
