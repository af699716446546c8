package io.yardmaster.acceptance.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.yardmaster.admission.Admission;
import io.yardmaster.admission.MemoryShare;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.common.Settings;
import io.yardmaster.common.ThreadEventLoop;
import io.yardmaster.server.http.HttpReply;
import io.yardmaster.server.http.HttpRouter;
import io.yardmaster.server.http.HttpServer;
import io.yardmaster.statement.security.SecuritySettings;
import io.yardmaster.testing.TestCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class LoadSecurityTest {
  private static Curl loader;
  private static String errorUrl;
  private static int disposableUserCount;

  @BeforeAll
  static void createUsersAndPrecommittedLoad() {
    CoordinatorClient client = TestCluster.getShared().getClient(0);
    client.executeSql("CREATE DATABASE guarded");
    client.executeSql(
        "CREATE TABLE guarded.t (id INT) DUPLICATE KEY(id) DISTRIBUTED BY HASH(id) BUCKETS 1");
    client.executeSql("CREATE TABLE guarded.other LIKE guarded.t");
    for (String user : List.of("t", "other")) {
      client.executeSql("CREATE USER %s_loader IDENTIFIED BY 'pass:word'".formatted(user));
      client.executeSql(
          "GRANT LOAD_PRIV, SELECT_PRIV ON guarded.%s TO %s_loader".formatted(user, user));
    }
    loader = new Curl("http://" + client.httpAddress(), "t_loader:pass:word");
    errorUrl =
        loader
            .sendPut(
                "/api/guarded/t/_stream_load",
                "1\nsecret",
                "label:a",
                "max_filter_ratio:1",
                "two_phase_commit:true")
            .get("ErrorURL")
            .asText();
  }

  static Stream<Arguments> listEndpoints() {
    String commit = "-XPUT|-Hlabel:a|-Htxn_operation:commit";
    String query = "-d{\"stmt\": \"SELECT count(*) + 7 FROM t WHERE id < 0\"}";
    return Stream.of(
        arguments("/api/guarded/t/_stream_load", "-XPUT|-d2", true, "Success"),
        arguments("/api/guarded/_stream_load_2pc", commit, true, "Success"),
        arguments("/api/guarded/other/_stream_load_2pc", commit, true, "Success"),
        arguments("/api/guarded/get_load_state?label=a", "-XGET", true, "success"),
        arguments(errorUrl, "-XGET", true, "secret"),
        arguments("/api/guarded/t/_schema", "-XGET", true, "DUP_KEYS"),
        arguments("/api/internal/guarded/t/_schema", "-XGET", true, "\"type\":\"INT\""),
        arguments("/api/enable_light_schema_change/guarded/t", "-XGET|-d{}", true, "success"),
        arguments("/api/query/default_cluster/guarded", query, true, "[[7]]"),
        arguments("/api/query/internal/guarded", query, true, "[[7]]"),
        arguments("/api/backends?is_alive=true", "-XGET", false, "http_port"),
        arguments("/rest/v2/manager/node/frontends", "-XGET", false, "127.0.0.1"));
  }

  @ParameterizedTest
  @MethodSource("listEndpoints")
  void endpointNeedsPasswordAndPrivilege(
      String path, String optionList, boolean needsPrivilege, String expectedText) {
    String[] options = optionList.split("\\|", -1);

    assertThat(Stream.of("", createDisposableUser() + ":wrong", "other_loader:pass:word"))
        .map(
            credentials ->
                new Curl(loader.baseUrl(), credentials)
                    .fetchJson(path, options)
                    .get("code")
                    .asInt())
        .containsExactly(401, 401, needsPrivilege ? 401 : 0);
    assertThat(loader.fetchText(path, options)).contains(expectedText);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void servesHttpsAndRefusesPlainTextOnlyIfTlsIsRequired(boolean required, @TempDir Path directory)
      throws Exception {
    String command =
        "openssl req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out certificate.pem -subj /CN=test -addext subjectAltName=IP:127.0.0.1";
    assertThat(
            new ProcessBuilder(command.split(" ", -1))
                .directory(directory.toFile())
                .start()
                .waitFor())
        .isZero();
    String certificate = directory.resolve("certificate.pem").toString();
    Settings settings =
        Settings.DEFAULTS
            .with(CoordinatorSettings.HTTP_ADDRESS, "127.0.0.1:0")
            .with(SecuritySettings.CLIENT_TLS_CERTIFICATE_FILE, certificate)
            .with(SecuritySettings.CLIENT_TLS_KEY_FILE, directory.resolve("key.pem").toString())
            .with(SecuritySettings.CLIENT_TLS_REQUIRED, String.valueOf(required));
    HttpRouter router = new HttpRouter();
    router.addRoute(
        "GET", "/", call -> HttpReply.ofText(200, "encrypted=" + call.encrypted()).toFuture());

    try (ThreadEventLoop clock = new ThreadEventLoop("timers");
        HttpServer server =
            HttpServer.start(
                settings,
                router,
                new Admission(settings, new SimpleMeterRegistry(), clock)
                    .createHttpConnectionLimiter(100),
                new Admission(settings, new SimpleMeterRegistry(), clock)
                    .getMemory(MemoryShare.HTTP_HEADERS))) {
      assertThat(
              new Curl("https://127.0.0.1:" + server.getPort(), "")
                  .fetchText("/", "--cacert", certificate))
          .isEqualTo("encrypted=true");
      assertThat(new Curl("http://127.0.0.1:" + server.getPort(), "").fetchText("/"))
          .startsWith(required ? "curl:" : "encrypted=false");
    }
  }

  /** Clients drop a batch that gets HTTP 200 without a status, and retry after a 503. */
  @Test
  void throttledLoginIsRetryable() {
    String user = createDisposableUser();

    assertThat(
            IntStream.range(0, 30)
                .mapToObj(
                    attempt ->
                        new Curl(loader.baseUrl(), user + ":guess" + attempt)
                            .fetchText("/api/backends", "-i"))
                .filter(reply -> reply.contains("too many failed logins"))
                .findFirst()
                .orElseThrow())
        .startsWith("HTTP/1.1 503");
  }

  @Test
  void healthCheckOfVectorNeedsNoAccount() {
    assertThat(new Curl(loader.baseUrl(), "").fetchJson("/api/bootstrap").get("msg").asText())
        .isEqualTo("success");
  }

  /** Wrong passwords go to an account of their own, because they get it throttled. */
  private static String createDisposableUser() {
    String user = "disposable_loader_" + disposableUserCount++;
    CoordinatorClient client = TestCluster.getShared().getClient(0);
    client.executeSql("CREATE USER %s IDENTIFIED BY 'pass:word'".formatted(user));
    client.executeSql("GRANT LOAD_PRIV, SELECT_PRIV ON guarded.t TO " + user);
    return user;
  }
}
