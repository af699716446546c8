package io.yardmaster.acceptance.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.fasterxml.jackson.databind.JsonNode;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Uploads one row with curl, in the forms in which programs and spreadsheets save it. */
class FileFormatTest {
  private final CoordinatorClient client = TestCluster.getShared().getClient(0);
  private final String database = "format_" + UUID.randomUUID().toString().replace("-", "");

  @TempDir private Path directory;

  @BeforeEach
  void createTable() {
    client.executeSql("CREATE DATABASE " + database);
    client.executeSql(
        "CREATE TABLE %s.t (id INT, hub TEXT, day DATE) DISTRIBUTED BY HASH(id) BUCKETS 1"
            .formatted(database));
  }

  static Stream<Arguments> listFiles() {
    return Stream.of(
        arguments(
            "\uFEFFDay,ID,Hub\r\n\r\n2024/2/9,1,\"Cork, IE\"\r\n",
            List.of("format:csv_with_names", "column_separator:,", "enclose:\"")),
        arguments("exported today\n1\tCork, IE\t20240209", List.of("skip_lines:1")),
        arguments("1\tCork, IE\t2024-02-09\n", List.of("compress_type:gz")),
        arguments(
            "1\tCork, IE\t09.02.2024",
            List.of("columns:id,hub,text,day=coalesce(date(text), str_to_date(text, '%d.%m.%Y'))")),
        arguments(
            "[{\"n\": 1, \"scan\": {\"at\": \"Cork, IE\", \"on\": \"2024-02-09\"}}]",
            List.of(
                "format:json",
                "strip_outer_array:true",
                "jsonpaths:[\"$.n\", \"$.scan.at\", \"$.scan.on\"]")));
  }

  @ParameterizedTest
  @MethodSource("listFiles")
  void loadsTheSameRow(String content, List<String> headers) throws IOException {
    JsonNode reply = uploadFile(content, headers);

    assertThat(reply.path("Status").asText()).as("%s", reply).isEqualTo("Success");
    assertThat(client.executeSql("SELECT * FROM %s.t".formatted(database)))
        .singleElement()
        .satisfies(row -> assertThat(row.values()).containsExactly("1", "Cork, IE", "2024-02-09"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "day=date(text)",
        "id=round(text * 2)",
        "id=hour(text)",
        "id=cast(text as unsigned)"
      })
  void failsIfAnExpressionCannotConvertAField(String mapping) throws IOException {
    JsonNode reply = uploadFile("unknown", List.of("columns:text," + mapping));

    assertThat(reply.path("Status").asText()).isEqualTo("Fail");
    assertThat(reply.path("Message").asText()).contains("cannot convert the value 'unknown'");
  }

  private JsonNode uploadFile(String content, List<String> headers) throws IOException {
    Path file = directory.resolve("rows");
    try (OutputStream plain = Files.newOutputStream(file);
        OutputStream output =
            headers.contains("compress_type:gz") ? new GZIPOutputStream(plain) : plain) {
      output.write(content.getBytes(UTF_8));
    }
    List<String> options = new ArrayList<>(List.of("-T", file.toString()));
    headers.forEach(header -> options.addAll(List.of("-H", header)));
    return Curl.ofRoot(client)
        .fetchJson("/api/%s/t/_stream_load".formatted(database), options.toArray(String[]::new));
  }
}
