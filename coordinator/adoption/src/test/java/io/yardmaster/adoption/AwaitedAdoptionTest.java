package io.yardmaster.adoption;

import static io.yardmaster.adoption.CutOverFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.yardmaster.adoption.legacy.LegacyRow;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class AwaitedAdoptionTest {
  @Test
  void refusesClientsRetryablyUntilTheAdoptionHasEnded() throws IOException, InterruptedException {
    try (CutOverFixture fixture =
        new CutOverFixture(
            TestCluster.builder()
                .setCoordinatorCount(1)
                .setNodeCount(3)
                .putCoordinatorSetting("bootstrap_for_adoption", "true"))) {
      fixture.legacy.createTable("scans", KeyModel.DUPLICATE, 1, 1);
      CoordinatorClient root = fixture.getClient();
      CoordinatorClient sender =
          new CoordinatorClient(root.mysqlAddress(), root.httpAddress(), "sender", "secret");

      assertThat(fetchStatusCode(root, "GET", "/api/ready")).isEqualTo(503);
      for (CoordinatorClient client : List.of(root, sender)) {
        assertThat(fetchStatusCode(client, "PUT", "/api/freight/scans/_stream_load"))
            .isEqualTo(503);
        assertThat(fetchStatusCode(client, "PUT", "/api/freight/_stream_load_2pc")).isEqualTo(503);
        assertThatThrownBy(() -> client.executeSql("SELECT * FROM freight.scans"))
            .hasStackTraceContaining("awaits its adoption");
      }
      for (String sql :
          List.of(
              "SHOW DATABASES",
              "SELECT table_name FROM information_schema.tables WHERE table_schema = 'freight'",
              "DROP TABLE IF EXISTS freight.scans",
              "DROP USER IF EXISTS sender",
              "CREATE DATABASE IF NOT EXISTS freight")) {
        assertThatThrownBy(() -> root.executeSql(sql))
            .hasStackTraceContaining("awaits its adoption");
      }
      root.executeSql("CREATE USER operator IDENTIFIED BY 'secret'");

      fixture.adoptTier();
      List<LegacyRow> rows = List.of(new LegacyRow(0, 1, 10));
      Polling.requireWithin(
          TIMEOUT,
          "a load",
          () -> fixture.loadRows("scans", "first", rows).path("Status").asText().equals("Success"));
      assertThat(fetchStatusCode(root, "GET", "/api/ready")).isEqualTo(200);
    }
  }

  @Test
  @Tag("long")
  @ExpectedToFail(
      value = "RUNBOOK-6: without bootstrap_for_adoption, a cluster is ready before its adoption",
      withExceptions = AssertionError.class)
  void isNotReadyBeforeAdoptionWithDefaultSettings() throws IOException, InterruptedException {
    try (CutOverFixture fixture =
        new CutOverFixture(TestCluster.builder().setCoordinatorCount(1).setNodeCount(3))) {
      assertThat(fetchStatusCode(fixture.getClient(), "GET", "/api/ready")).isEqualTo(503);
    }
  }

  private static int fetchStatusCode(CoordinatorClient client, String method, String path)
      throws IOException, InterruptedException {
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return http.send(
              HttpRequest.newBuilder(URI.create("http://" + client.httpAddress() + path))
                  .header("Authorization", client.formatAuthorizationHeader())
                  .method(method, HttpRequest.BodyPublishers.noBody())
                  .build(),
              HttpResponse.BodyHandlers.discarding())
          .statusCode();
    }
  }
}
