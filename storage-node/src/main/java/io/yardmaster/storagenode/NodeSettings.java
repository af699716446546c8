package io.yardmaster.storagenode;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.yardmaster.storagenode.rpc.Addresses;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Properties;

/**
 * The start options of a node (section 11).
 *
 * @param token empty if there is none
 */
public record NodeSettings(
    InetSocketAddress listenAddress,
    Path dataDirectory,
    String token,
    Duration reportInterval,
    int maxRowsetCount,
    double replicaCompactionRate,
    double nodeCompactionRate,
    long minFreeBytes,
    long diskQuotaBytes,
    long maxInflightBytes,
    Duration staleRowsetRetention,
    Duration openRowsetTimeout,
    int maxConcurrentClones,
    long cloneBytesPerSecond,
    int maxConcurrentFragments,
    long queryMemoryBytes) {
  /** It leaves room for the rest of a {@code Hello} frame. */
  private static final int MAX_TOKEN_BYTES = 512;

  /** Throws {@link IllegalArgumentException} that names a missing, invalid or unknown setting. */
  public static NodeSettings parse(Properties properties) throws IOException {
    SettingsParser parser = new SettingsParser(properties);
    long diskQuotaBytes = parser.takeBytes("disk_quota_bytes", "0");
    NodeSettings settings =
        new NodeSettings(
            Addresses.resolveAddress("listen_address", parser.takeRequired("listen_address")),
            Path.of(parser.takeRequired("data_directory")),
            readToken(parser.takeText("token_file", "")),
            parser.takeDuration("report_interval", "60s"),
            parser.takeCount("max_rowset_count", "1000"),
            parser.takeRate("replica_compaction_rate", "16"),
            parser.takeRate("node_compaction_rate", "64"),
            parser.takeBytes("min_free_bytes", "256MiB"),
            diskQuotaBytes == 0 ? Long.MAX_VALUE : diskQuotaBytes,
            parser.takeBytes("max_inflight_bytes", "16MiB"),
            parser.takeDuration("stale_rowset_retention", "600s"),
            parser.takeDuration("open_rowset_timeout", "1200s"),
            parser.takeCount("max_concurrent_clones", "8"),
            parser.takeBytes("clone_bytes_per_second", "50MB"),
            parser.takeCount("max_concurrent_fragments", "1024"),
            parser.takeBytes(
                "query_memory_bytes", Long.toString(Runtime.getRuntime().maxMemory() / 3)));
    parser.checkAllTaken();
    if (settings.token.isEmpty() && !settings.listenAddress.getAddress().isLoopbackAddress()) {
      throw new IllegalArgumentException(
          "token_file is required, because listen_address=%s is not loopback"
              .formatted(settings.listenAddress.getHostString()));
    }
    return settings;
  }

  private static String readToken(String tokenFile) throws IOException {
    if (tokenFile.isEmpty()) {
      return "";
    }
    String token = Files.readString(Path.of(tokenFile)).strip();
    if (token.isEmpty() || token.getBytes(UTF_8).length > MAX_TOKEN_BYTES) {
      throw new IllegalArgumentException(
          "token_file=%s must hold 1 to %d bytes".formatted(tokenFile, MAX_TOKEN_BYTES));
    }
    return token;
  }
}
