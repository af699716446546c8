package io.yardmaster.adoption.manifest;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.statement.definition.TablePrinter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads definitions that earlier releases have exported. */
class StoredDefinitionTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          (k INT, v DOUBLE MIN DEFAULT 'Infinity') AGGREGATE KEY(k) | DEFAULT 'Infinity'
          (k INT, v DOUBLE DEFAULT 'NaN') | DEFAULT 'NaN'
          (k INT, v JSON DEFAULT '') | DEFAULT ''
          (k INT, v INT, INDEX i (v) COMMENT /*! x */ 'c') | INDEX `i`
          (k INT, v INT) PROPERTIES ('replication_num' = '1', 'dynamic_partition.replication_num' = '3', 'dynamic_partition.enable' = 'false') | default: 1
          (k INT, v INT) PROPERTIES ('enable_duplicate_without_keys_by_default' = 'true') | ENGINE=OLAP DISTRIBUTED
          """)
  void readsTable(String definition, String expectedText) throws IOException {
    MetadataImage image = readManifest(1, definition);

    assertThat(TablePrinter.formatTable(image.catalog().getTable("d", "t")))
        .containsIgnoringWhitespaces(expectedText);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          1 | LESS THAN (-128) | [("-128"), ("0")) ("includes_null" = "false")
          2 | LESS THAN (-128) | [("-128"), ("0")) ("includes_null" = "false")
          1 | [(-128), (-128)) | [("-128"), ("0")) ("includes_null" = "false")
          2 | [(0), (1))       | [("-128"), ("0")) ("includes_null" = "false")
          1 | [(0), (1))       | LESS THAN ("0")
          """)
  void readsRangeThatStartsAtTheMinimum(
      int formatVersion, String otherValues, String expectedValues) throws IOException {
    MetadataImage image =
        readManifest(
            formatVersion,
            "(k TINYINT, v INT) PARTITION BY RANGE(k) ()",
            "[(-128), (0))",
            otherValues);

    assertThat(TablePrinter.formatTable(image.catalog().getTable("d", "t")))
        .contains("`p0` VALUES " + expectedValues);
  }

  @Test
  void readsAnIndexOnAHiddenColumn() throws IOException {
    MetadataImage image =
        readLines(
            """
     {"type":"table","id":2,"database_id":1,"ddl":"CREATE TABLE t (k INT, INDEX i (__DORIS_DELETE_SIGN__)) UNIQUE KEY(k)","column_ids":{"k":0,"__DORIS_DELETE_SIGN__":1},"next_column_id":2}
     """,
            1);

    assertThat(image.catalog().getTable("d", "t").definition().getIndexClausesList()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"a\\tb, 1", "p, 300"})
  void readsDynamicPartitionsWithAnyPrefix(String text, int repeatCount) throws IOException {
    MetadataImage image =
        readLines(
            """
     {"type":"table","id":2,"database_id":1,"ddl":"CREATE TABLE t (k DATE) PARTITION BY RANGE(k) () PROPERTIES ('dynamic_partition.time_unit' = 'DAY', 'dynamic_partition.end' = '1', 'dynamic_partition.prefix' = '%1$s')","column_ids":{"k":0},"next_column_id":1}
     {"type":"partition","id":3,"table_id":2,"name":"%1$s20270109","values":"LESS THAN ('2027-01-10')","visible_version":1}
     """
                .formatted(text.repeat(repeatCount)),
            1);

    assertThat(image.partitions()).hasSize(1);
  }

  private MetadataImage readManifest(
      int formatVersion, String definition, String... partitionValues) throws IOException {
    StringBuilder text =
        new StringBuilder(
            """
        {"type":"table","id":2,"database_id":1,"ddl":"CREATE TABLE t %s","column_ids":{"k":0,"v":1},"next_column_id":2}
        """
                .formatted(definition));
    for (int index = 0; index < partitionValues.length; index++) {
      text.append(
          """
        {"type":"partition","id":%d,"table_id":2,"name":"p%d","values":"%s","visible_version":1}
        """
              .formatted(10 + index, index, partitionValues[index]));
    }
    return readLines(text.toString(), formatVersion);
  }

  private MetadataImage readLines(String lines, int formatVersion) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("input.jsonl"),
            """
   {"type":"header","format_version":%d,"cluster_id":1,"next_id":100,"next_txn_id":1}
   {"type":"database","id":1,"name":"d"}
   %s{"type":"end"}
   """
                .formatted(formatVersion, lines));
    try (ManifestReader reader = new ManifestReader(file)) {
      return reader.readImage();
    }
  }
}
