package io.yardmaster.storagenode;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.yardmaster.storagenode.harness.NodeProcess;
import io.yardmaster.storagenode.harness.TestNode;
import java.io.IOException;
import java.io.Reader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Properties;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeSettingsTest {
  @Test
  void usesTheDefaultsOfTheSpecification() throws IOException {
    assertThat(parseSettings(""))
        .isEqualTo(
            new NodeSettings(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 9060),
                Path.of("data"),
                "",
                Duration.ofSeconds(60),
                1000,
                16,
                64,
                256 << 20,
                Long.MAX_VALUE,
                16 << 20,
                Duration.ofSeconds(600),
                Duration.ofSeconds(1200),
                8,
                50_000_000,
                1024,
                Runtime.getRuntime().maxMemory() / 3));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "report_intervall=1s | Unknown storage node setting: report_intervall",
        "report_interval=60 | report_interval=60, expected a duration",
        "min_free_bytes=1XB | min_free_bytes=1XB, expected a size",
        "node_compaction_rate=-1 | node_compaction_rate=-1, expected a number",
        "max_rowset_count=0 | max_rowset_count=0, expected an integer",
        "data_directory= | data_directory is required",
        "listen_address=9060 | expected host:port",
        "listen_address=0.0.0.0:9060 | token_file is required"
      })
  void namesTheSettingThatItRefuses(String setting, String expectedMessage) {
    assertThatThrownBy(() -> parseSettings(setting)).hasMessageContaining(expectedMessage);
  }

  @Test
  void refusesADataDirectoryThatAnotherProcessUses() {
    try (TestNode node = TestNode.start()) {
      assertThatThrownBy(
              () ->
                  TestNode.startProcess(
                      NodeProcess.SMALL_NODE_OPTIONS, "data_directory=" + node.getDataDirectory()))
          .hasMessageContaining("exited with status 1")
          .hasMessageContaining("Another process uses data_directory");
    }
  }

  private static NodeSettings parseSettings(String setting) throws IOException {
    Properties properties = new Properties();
    properties.load(Reader.of("listen_address=127.0.0.1:9060\ndata_directory=data\n" + setting));
    return NodeSettings.parse(properties);
  }
}
