package io.yardmaster.acceptance.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.cli.cluster.CoordinatorClient;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.Arrays;
import java.util.List;

/** Calls one coordinator with the stock curl program. {@code credentials} may be empty. */
record Curl(String baseUrl, String credentials) {
  private static final ObjectMapper JSON = new ObjectMapper();

  static Curl ofRoot(CoordinatorClient client) {
    return new Curl("http://" + client.httpAddress(), "root:");
  }

  /** Sends {@code body} chunked, after {@code Expect: 100-continue}. */
  @CanIgnoreReturnValue
  JsonNode sendPut(String path, String body, String... headers) {
    return sendPut(path, body, () -> {}, headers);
  }

  /** Ends the body only after {@code beforeEnd} has returned. */
  JsonNode sendPut(String path, String body, Runnable beforeEnd, String... headers) {
    List<String> options = Lists.newArrayList("-T", "-");
    Arrays.stream(headers).forEach(header -> options.addAll(List.of("-H", header)));
    return parseJson(runProgram(path, body, beforeEnd, options));
  }

  JsonNode fetchJson(String path, String... options) {
    return parseJson(fetchText(path, options));
  }

  String fetchText(String path, String... options) {
    return runProgram(path, "", () -> {}, List.of(options));
  }

  private String runProgram(String path, String input, Runnable beforeEnd, List<String> options) {
    List<String> command =
        Lists.newArrayList(
            "curl",
            "-sS",
            "--noproxy",
            "*",
            "--max-time",
            "120",
            URI.create(baseUrl).resolve(path).toString());
    command.addAll(credentials.isEmpty() ? List.of() : List.of("-u", credentials));
    command.addAll(options);
    try {
      Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
      try (OutputStream standardInput = process.getOutputStream()) {
        standardInput.write(input.getBytes(UTF_8));
        standardInput.flush();
        beforeEnd.run();
      }
      return new String(process.getInputStream().readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static JsonNode parseJson(String text) {
    try {
      return JSON.readTree(text);
    } catch (JsonProcessingException e) {
      throw new AssertionError("Expected JSON: " + text, e);
    }
  }
}
