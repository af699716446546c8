package io.yardmaster.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Blocking access to the public interfaces of one coordinator, through stock client libraries. */
public record CoordinatorClient(
    String mysqlAddress, String httpAddress, String user, String password) {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Duration HEALTH_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(2);

  /** The release archive has MariaDB's driver in place of MySQL's, which is under the GPL. */
  private static final String JDBC_SCHEME =
      CoordinatorClient.class.getResource("/com/mysql/cj/jdbc/Driver.class") == null
          ? "mariadb"
          : "mysql";

  /** The reply of {@code /api/health}. */
  public record Health(String role, int coordinatorCount, int nodeCount, int onlineNodeCount) {
    public static final Health UNAVAILABLE = new Health("unavailable", 0, 0, 0);

    public boolean isMaster() {
      return role.equals("master");
    }

    public boolean isAvailable() {
      return !role.equals(UNAVAILABLE.role);
    }
  }

  /** Uses the initial account of a cluster. */
  public CoordinatorClient(String mysqlAddress, String httpAddress) {
    this(mysqlAddress, httpAddress, "root", "");
  }

  public Connection openConnection() throws SQLException {
    return openConnection("");
  }

  /** {@code urlOptions} are further Connector/J properties, each as {@code &name=value}. */
  public Connection openConnection(String urlOptions) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:%s://%s/?connectTimeout=%d&socketTimeout=%d&enableEscapeProcessing=false%s"
            .formatted(
                JDBC_SCHEME,
                mysqlAddress,
                CONNECT_TIMEOUT.toMillis(),
                REQUEST_TIMEOUT.toMillis(),
                urlOptions),
        user,
        password);
  }

  /** Runs one statement on a new connection and returns its rows, by column label, as text. */
  public List<Map<String, String>> executeSql(String sql) {
    List<Map<String, String>> rows = new ArrayList<>();
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      if (statement.execute(sql)) {
        ResultSet result = statement.getResultSet();
        ResultSetMetaData columns = result.getMetaData();
        while (result.next()) {
          Map<String, String> row = new LinkedHashMap<>();
          for (int column = 1; column <= columns.getColumnCount(); column++) {
            row.put(
                columns.getColumnLabel(column), Objects.toString(result.getString(column), "NULL"));
          }
          rows.add(row);
        }
      }
      return rows;
    } catch (SQLException e) {
      throw new ClusterException(
          "%s failed to execute \"%.80s\"".formatted(mysqlAddress, sql.replaceAll("\\s+", " ")), e);
    }
  }

  /** Sends one Stream Load and returns its reply. */
  public JsonNode sendStreamLoad(
      String database, String table, Map<String, String> headers, String body) {
    return sendStreamLoad(database, table, headers, body.getBytes(UTF_8));
  }

  public JsonNode sendStreamLoad(
      String database, String table, Map<String, String> headers, byte[] body) {
    return sendPut("/api/%s/%s/_stream_load".formatted(database, table), headers, body);
  }

  /** Sends the second phase of a load; {@code operation} is {@code commit} or {@code abort}. */
  public JsonNode finishTwoPhaseLoad(String database, long transactionId, String operation) {
    return sendPut(
        "/api/%s/_stream_load_2pc".formatted(database),
        Map.of("txn_id", Long.toString(transactionId), "txn_operation", operation),
        new byte[0]);
  }

  private JsonNode sendPut(String path, Map<String, String> headers, byte[] body) {
    try {
      HttpURLConnection connection = openHttp(path, REQUEST_TIMEOUT);
      connection.setRequestMethod("PUT");
      headers.forEach(connection::setRequestProperty);
      connection.setDoOutput(true);
      // Streaming mode also keeps HttpURLConnection from silently sending the request again.
      connection.setFixedLengthStreamingMode(body.length);
      try (OutputStream output = connection.getOutputStream()) {
        output.write(body);
      }
      return JSON.readTree(readBody(connection));
    } catch (IOException e) {
      throw new ClusterException("%s did not answer PUT %s".formatted(httpAddress, path), e);
    }
  }

  /** Returns what {@code get_load_state} says about {@code label}, such as {@code VISIBLE}. */
  public String fetchLoadState(String database, String label) {
    return fetchData("/api/%s/get_load_state?label=%s".formatted(database, label), CONNECT_TIMEOUT)
        .asText();
  }

  /** Returns {@link Health#UNAVAILABLE} if the coordinator does not answer within a second. */
  public Health fetchHealth() {
    try {
      JsonNode data = fetchData("/api/health", HEALTH_TIMEOUT);
      String role = data.path("role").asText();
      return List.of("master", "follower", "observer").contains(role)
          ? new Health(
              role,
              data.path("total_frontend_num").asInt(),
              data.path("total_backend_num").asInt(),
              data.path("online_backend_num").asInt())
          : Health.UNAVAILABLE;
    } catch (ClusterException e) {
      return Health.UNAVAILABLE;
    }
  }

  /** Returns the body of the reply to a GET request, whatever its status. */
  public String fetchText(String path, Duration timeout) {
    try {
      return readBody(openHttp(path, timeout));
    } catch (IOException e) {
      throw new ClusterException("%s did not answer GET %s".formatted(httpAddress, path), e);
    }
  }

  public String formatAuthorizationHeader() {
    return "Basic " + Base64.getEncoder().encodeToString((user + ":" + password).getBytes(UTF_8));
  }

  private JsonNode fetchData(String path, Duration timeout) {
    try {
      return JSON.readTree(fetchText(path, timeout)).path("data");
    } catch (JsonProcessingException e) {
      throw new ClusterException(
          "%s answered GET %s with invalid JSON".formatted(httpAddress, path), e);
    }
  }

  /** Unlike {@code HttpClient}, this class starts without initializing TLS, which takes 0.3 s. */
  private HttpURLConnection openHttp(String path, Duration timeout) throws IOException {
    HttpURLConnection connection =
        (HttpURLConnection)
            URI.create("http://" + httpAddress + path).toURL().openConnection(Proxy.NO_PROXY);
    connection.setConnectTimeout((int) timeout.toMillis());
    connection.setReadTimeout((int) timeout.toMillis());
    connection.setRequestProperty("Authorization", formatAuthorizationHeader());
    return connection;
  }

  private static String readBody(HttpURLConnection connection) throws IOException {
    try (InputStream input =
        connection.getResponseCode() < 400
            ? connection.getInputStream()
            : connection.getErrorStream()) {
      return input == null ? "" : new String(input.readAllBytes(), UTF_8);
    }
  }

  /** Leaves out the password. */
  @Override
  public String toString() {
    return mysqlAddress;
  }
}
