package io.yardmaster.acceptance.issues;

import static io.yardmaster.acceptance.issues.IssueDatabase.ONE_BUCKET;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Sends the headers of the Spark connector, which reliably notices only an HTTP error. */
class SparkReplyTest {
  private static final String SPARK_LABEL = "spark-doris-2-4-0-1799503135000";

  @ParameterizedTest
  @CsvSource({
    "label, " + SPARK_LABEL + ", 1, 200, OK",
    "label, " + SPARK_LABEL + ", Zürich, 422, Z?rich",
    "label, " + SPARK_LABEL + "-0, x, 422, Line 1",
    "group_commit, sync_mode, x, 422, Line 1",
    "label, scans-0042, x, 200, OK"
  })
  void onlyFailedLoadOfSparkGetsHttpError(
      String headerName, String headerValue, String body, int expectedStatus, String expectedReason)
      throws IOException {
    IssueDatabase database = IssueDatabase.create("CREATE TABLE scans (k INT)" + ONE_BUCKET);
    HttpURLConnection request = sendLoad(database, Map.of(headerName, headerValue), body);

    assertThat(request.getResponseCode()).isEqualTo(expectedStatus);
    assertThat(request.getResponseMessage()).contains(expectedReason);
    request.disconnect();
  }

  /** From 26.1.0, the connector appends a sequence number. */
  @ParameterizedTest
  @CsvSource({"'', ''", "-0, -1"})
  void refusesOnlyRetryOfSameTaskAttempt(String suffix, String retrySuffix) throws IOException {
    IssueDatabase database = IssueDatabase.create("CREATE TABLE scans (k INT)" + ONE_BUCKET);
    HttpURLConnection failure = sendLoad(database, Map.of("label", SPARK_LABEL + suffix), "x");
    String header = failure.getHeaderField("Set-Cookie");
    String cookie = header == null ? "" : header.substring(0, header.indexOf(';'));
    failure.disconnect();

    HttpURLConnection retry =
        sendLoad(
            database,
            Map.of("label", "spark-doris-2-4-0-1799503145000" + retrySuffix, "Cookie", cookie),
            "1");
    assertThat(retry.getResponseCode()).isEqualTo(422);
    assertThat(retry.getResponseMessage()).contains("doris.sink.max-retries");
    retry.disconnect();

    HttpURLConnection nextAttempt =
        sendLoad(
            database,
            Map.of("label", "spark-doris-2-5-0-1799503155000" + suffix, "Cookie", cookie),
            "2");
    assertThat(nextAttempt.getResponseCode()).isEqualTo(200);
    nextAttempt.disconnect();
    assertThat(database.executeSql("SELECT k FROM scans")).containsExactly("2");
  }

  @Test
  @ExpectedToFail(
      value = "WRITES-30: a retry without the cookie looks like a valid batch",
      withExceptions = AssertionError.class)
  void refusesRetryWithoutCookie() throws IOException {
    IssueDatabase database = IssueDatabase.create("CREATE TABLE scans (k INT)" + ONE_BUCKET);
    HttpURLConnection failure = sendLoad(database, Map.of("label", SPARK_LABEL), "x");
    int failureStatus = failure.getResponseCode();
    failure.disconnect();

    HttpURLConnection retry =
        sendLoad(database, Map.of("label", "spark-doris-2-4-0-1799503145000"), "1");
    int retryStatus = retry.getResponseCode();
    retry.disconnect();

    assertThat(new int[] {failureStatus, retryStatus}).containsOnly(422);
  }

  private static HttpURLConnection sendLoad(
      IssueDatabase database, Map<String, String> headers, String body) throws IOException {
    String url =
        "http://%s/api/%s/scans/_stream_load"
            .formatted(database.client().httpAddress(), database.name());
    HttpURLConnection request = (HttpURLConnection) URI.create(url).toURL().openConnection();
    request.setRequestMethod("PUT");
    request.setRequestProperty("Authorization", database.client().formatAuthorizationHeader());
    request.setRequestProperty("User-Agent", "Apache-HttpClient/4.5.13");
    request.setRequestProperty("Content-Type", "text/plain; charset=UTF-8");
    headers.forEach(request::setRequestProperty);
    request.setChunkedStreamingMode(0);
    request.setDoOutput(true);
    try (OutputStream output = request.getOutputStream()) {
      output.write(body.getBytes(UTF_8));
    }
    return request;
  }
}
