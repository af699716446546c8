package io.yardmaster.adoption.manifest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.yardmaster.adoption.check.ExportCheck;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.ExportedLabel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads the example of docs/manifest.md, and variations of it. */
class ManifestReaderTest {
  @TempDir Path directory;

  private final List<ExportedLabel> labels = new ArrayList<>();
  private String page;
  private String example;

  @BeforeEach
  void readExample() throws IOException {
    page = Files.readString(Path.of(System.getProperty("yardmaster.root"), "docs", "manifest.md"));
    example = extractCodeBlock(page.indexOf("{\"type\":\"header\""));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writerAndReaderAreInverses(boolean hasTabletCounters) throws IOException {
    MetadataImage image = readManifest(hasTabletCounters ? createTabletCounterExample() : example);
    List<ExportedLabel> expectedLabels = List.copyOf(labels);
    Path file = directory.resolve("export.jsonl");

    try (ManifestWriter writer = new ManifestWriter(file)) {
      writer.writeImage(image);
      writer.writeLabels(labels);
      writer.commitFile(written -> ExportCheck.checkManifest(written, image));
    }

    assertThat(readManifest(Files.readString(file))).isEqualTo(image);
    assertThat(labels).hasSize(2).isEqualTo(expectedLabels);
    assertThat(image.getPartition(30).committedVersion()).isEqualTo(42);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
  }

  @Test
  void unreadableExportKeepsThePreviousFile() throws IOException {
    MetadataImage image = readManifest(example);
    Path file = Files.writeString(directory.resolve("export.jsonl"), "previous");

    try (ManifestWriter writer = new ManifestWriter(file)) {
      writer.writeImage(image);
      writer.writeLabels(List.of(labels.getFirst().toBuilder().setTxnId(900).build()));
      assertThatThrownBy(
              () -> writer.commitFile(written -> ExportCheck.checkManifest(written, image)))
          .hasMessageContaining("not below next_txn_id=900");
    }

    assertThat(file).hasContent("previous");
    assertThat(directory.resolve("export.jsonl.rejected")).exists();
  }

  @Test
  void unfinishedExportKeepsThePreviousFile() throws IOException {
    MetadataImage image = readManifest(example);
    Path file = Files.writeString(directory.resolve("export.jsonl"), "previous");

    try (ManifestWriter writer = new ManifestWriter(file)) {
      writer.writeImage(image);
    }

    assertThat(file).hasContent("previous");
    assertThat(directory).isDirectoryNotContaining("glob:**.partial");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          "format_version":1   | "format_version":5     | line 1: Cannot read format_version=5
          "cluster_id":4711,   | ~~                     | line 1: Invalid cluster_id=0
          "rack"               | "shelf"                | line 2: Unrecognized field "shelf"
          "type":"role"        | "type":"group"         | type id 'group'
          10.0.0.2:9060        | 10.0.0.1:9060          | is listed twice
          SELECT_PRIV          | ADMIN_PRIV             | Cannot grant ADMIN_PRIV
          "roles":["reader"]   | "roles":["writer"]     | defines role 'writer'
          "roles":["reader"]   | "roles":[null]         | Invalid `null` value
          "*2470               | "2470                  | Invalid password_hash of user 'analyst'
          CREATE TABLE         | CREATE TABEL           | TABEL
          "weight":4           | "mass":4               | column_ids names
          "weight":4           | "weight":1             | repeats an id
          "next_column_id":5   | "next_column_id":4     | below next_column_id=4
          '2027-01-02'         | '2027-01-01'           | is empty
          "id":30,"table_id"   | "id":10,"table_id"     | Another database, table or partition has id=10
          "id":102             | "id":101               | Another replica has id=101
          "id":102             | "id":-102              | Invalid id=-102
          "id":102             | "id":102.0             | Floating-point
          "node_id":3          | "node_id":2            | at most one on each node
          "node_id":3          | "node_id":9            | No earlier line defines node_id=9
          "version":42         | "version":43           | txn_ids=[801] do not follow
          "txn_id":800         | "txn_id":900           | not below next_txn_id=900
          {"type":"end"}       | ~~                     | truncated
          {"type":"end"}       | {"type":"end"} {}      | to come last
          """)
  void namesTheCauseOfAnInvalidManifest(String target, String replacement, String expectedMessage) {
    assertThatThrownBy(() -> readManifest(example.replace(target, replacement)))
        .isInstanceOf(YardmasterException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void derivesTheTabletVersionsOfCommittedTransactions() throws IOException {
    MetadataImage image = readManifest(createTabletCounterExample());

    assertThat(image.getPartition(200).visibleCounters().toList()).containsExactly(9L, 4L);
    assertThat(image.getPartition(200).committedCounters().toList()).containsExactly(9L, 5L);
    assertThat(
            image
                .unfinishedTransactions()
                .lastEntry()
                .getValue()
                .getStatus()
                .getPartitions(0)
                .getTabletVersionsList())
        .containsExactly(5L);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          "format_version":2   | "format_version":1    | needs format_version=2
          "id":202,            | "id":209,             | expected id=202
          "visible_version":4, | ~~                    | Invalid visible_version=0 of tablet id=202
          "visible_version":4, | "visible_version":11, | expected 1 to 10
          "buckets":[1]        | "buckets":[2]         | Invalid buckets=[2]
          "version":42         | "version":42,"buckets":[0] | Invalid buckets=[0]
          "txn_id":802,        | "txn_id":802,"rows":"AAAA", | Cannot parse the rows of txn_id=802
          "txn_id":802,        | "txn_id":802,"rows":"EAE=", | must list the partitions of its rows
          """)
  void namesTheCauseOfInvalidTabletVersions(
      String target, String replacement, String expectedMessage) {
    assertThatThrownBy(
            () -> readManifest(createTabletCounterExample().replace(target, replacement)))
        .hasMessageContaining(expectedMessage);
  }

  private String createTabletCounterExample() {
    String addedLines = extractCodeBlock(page.lastIndexOf("{\"type\":\"partition\""));
    return new StringBuilder(example)
        .insert(example.indexOf("{\"type\":\"label\""), addedLines)
        .toString()
        .replace("\"format_version\":1", "\"format_version\":2");
  }

  private String extractCodeBlock(int startIndex) {
    return page.substring(startIndex, page.indexOf("```", startIndex));
  }

  private MetadataImage readManifest(String text) throws IOException {
    labels.clear();
    try (ManifestReader reader =
        new ManifestReader(Files.writeString(directory.resolve("input.jsonl"), text))) {
      MetadataImage image = reader.readImage();
      reader.streamLabelBatches().forEach(labels::addAll);
      return image;
    }
  }
}
