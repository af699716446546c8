package io.yardmaster.server.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.common.Settings;
import io.yardmaster.server.http.HttpReply;
import io.yardmaster.server.http.HttpRouter;
import io.yardmaster.server.http.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KafkaConnectorRouteTest {
  @ParameterizedTest
  @CsvSource({
    "label: scans__KC_0__KC_freight_scans__KC_41__KC_1700000000000, 200",
    "group_commit: sync_mode, 200",
    "label: scans-0042, 503"
  })
  void onlyKafkaConnectorGetsUnknownOutcomeWithStatus200(String header, int expectedStatus)
      throws IOException {
    HttpRouter router = new HttpRouter();
    router.addRoute(
        "PUT", "/load", new KafkaConnectorRoute(_ -> HttpReply.ofText(503, "Unknown").toFuture()));
    String request =
        String.join(
            "\r\n",
            "PUT /load HTTP/1.0",
            "Authorization: Basic cm9vdDo=",
            "User-Agent: Apache-HttpClient/4.5.13",
            header,
            "\r\n");

    try (HttpServer server =
            HttpServer.start(
                Settings.DEFAULTS.with(CoordinatorSettings.HTTP_ADDRESS, "127.0.0.1:0"), router);
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
      socket.getOutputStream().write(request.getBytes(UTF_8));

      assertThat(socket.getInputStream())
          .asString(UTF_8)
          .startsWith("HTTP/1.1 " + expectedStatus)
          .endsWith("Unknown");
    }
  }
}
