package io.yardmaster.storagenode.fault;

import static io.yardmaster.storagenode.harness.TestMessages.DUPLICATE_SCHEMA;
import static io.yardmaster.storagenode.harness.TestMessages.createPublishRequest;
import static io.yardmaster.storagenode.harness.TestMessages.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.yardmaster.protocol.ReplicaDefinition;
import io.yardmaster.protocol.Status;
import io.yardmaster.storagenode.harness.ProtocolClient;
import io.yardmaster.storagenode.harness.RefusalException;
import io.yardmaster.storagenode.harness.TestNode;
import io.yardmaster.storagenode.log.DamagedDataException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Changes a stopped node's files as a failing disk or a power loss would. */
class DamageTest {
  private static final int TRIAL_COUNT = Integer.getInteger("damage.trials", 100);
  private static final int SECTOR_BYTES = 512;
  private static final int LAST_VERSION = 8;

  @AutoClose
  private final TestNode node =
      TestNode.start("replica_compaction_rate=0", "node_compaction_rate=0");

  private final ProtocolClient client = node.getClient();
  private final Random random = new Random(1);
  private final Path segment = node.getDataDirectory().resolve("segment-1.log");
  private final Path watermark = node.getDataDirectory().resolve("watermark");
  private final Path checkpoint = node.getDataDirectory().resolve("checkpoint");
  private final List<ReplicaDefinition> replicas = new ArrayList<>();
  private byte[] earlyWatermark;

  @BeforeEach
  void loadReplicas() throws IOException {
    earlyWatermark = Files.readAllBytes(watermark);
    for (int index = 0; index < 2; index++) {
      ReplicaDefinition replica = client.createReplica(DUPLICATE_SCHEMA);
      for (List<Object> row : createRows(LAST_VERSION)) {
        client.loadRows(replica, (Long) row.getFirst(), List.of(row));
      }
      client.compactReplica(replica, LAST_VERSION - 2);
      replicas.add(replica);
    }
  }

  @Test
  void neverServesOrDropsAnythingBecauseOfAFlippedBit() throws IOException {
    Map<Path, byte[]> files = stopAndReadFiles();
    Set<String> outcomes = new HashSet<>();
    for (int trial = 0; trial < TRIAL_COUNT; trial++) {
      Path file =
          List.of(segment, segment, segment, segment, watermark, checkpoint).get(random.nextInt(6));
      byte[] bytes = files.get(file).clone();
      bytes[random.nextInt(findEndOfData(bytes))] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      restoreFiles(files, Map.of(file, bytes));

      outcomes.add(restartAndVerify());
      node.stop();
    }
    assertThat(outcomes).containsExactlyInAnyOrder("refused to start", "corrupt replica", "intact");
  }

  @Test
  void recoversATornWriteWhollyOrNotAtAll() throws IOException {
    byte[] previousWatermark = Files.readAllBytes(watermark);
    byte[] previousSegment = Files.readAllBytes(segment);
    List<List<Object>> tornRows = List.of(createRow(9L, "x".repeat(2 * SECTOR_BYTES)));
    long txnId = client.stageRows(replicas.getFirst(), tornRows);
    Map<Path, byte[]> files = stopAndReadFiles();
    int tornStart = Arrays.mismatch(previousSegment, files.get(segment));
    int tornEnd = findEndOfData(files.get(segment));
    Set<Long> recoveredVersions = new HashSet<>();
    for (int trial = 0; trial < TRIAL_COUNT / 2; trial++) {
      byte[] bytes = files.get(segment).clone();
      for (int sector = tornStart / SECTOR_BYTES * SECTOR_BYTES;
          sector < tornEnd;
          sector += SECTOR_BYTES) {
        if (random.nextInt(4) == 0) {
          System.arraycopy(previousSegment, sector, bytes, sector, SECTOR_BYTES);
        }
      }
      int length = random.nextInt(4) == 0 ? random.nextInt(tornStart, tornEnd) : bytes.length;
      restoreFiles(
          files, Map.of(segment, Arrays.copyOf(bytes, length), watermark, previousWatermark));

      node.restart();
      long version =
          client
              .callForResult(createPublishRequest(replicas.getFirst(), txnId, 9))
              .getContiguousVersion();
      assertThat(restartAndVerify()).isEqualTo("intact");
      assertThat(client.scanRows(replicas.getFirst(), version).containsAll(tornRows))
          .isEqualTo(version == 9);
      recoveredVersions.add(version);
      node.stop();
    }
    assertThat(recoveredVersions).containsExactlyInAnyOrder(8L, 9L);
  }

  @Test
  void recognizesDamageByALaterCommitWhenTheWatermarkIsBehind() throws IOException {
    int offset = findEndOfData(Files.readAllBytes(segment)) - 1;
    client.createReplica(DUPLICATE_SCHEMA);
    Map<Path, byte[]> files = stopAndReadFiles();
    files.get(segment)[offset] ^= 1;
    restoreFiles(files, Map.of(watermark, earlyWatermark));

    assertThat(restartAndVerify()).isEqualTo("refused to start");
  }

  @Test
  void refusesToStartWithoutAnyOneOfItsFiles() throws IOException {
    Map<Path, byte[]> files = stopAndReadFiles();
    for (Path file : files.keySet()) {
      restoreFiles(files, Map.of());
      Files.delete(file);

      assertThatThrownBy(node::restart)
          .hasMessageContaining(file.equals(segment) ? "segment=1" : file.toString());
    }
  }

  /** Fails if any version of any replica has wrong contents, and otherwise names the outcome. */
  private String restartAndVerify() {
    try {
      node.restart();
    } catch (DamagedDataException e) {
      return "refused to start";
    }
    int corruptCount = 0;
    for (ReplicaDefinition replica : replicas) {
      try {
        for (int version = 1; version <= LAST_VERSION; version++) {
          assertThat(client.scanRows(replica, version))
              .containsExactlyInAnyOrderElementsOf(createRows(version));
        }
      } catch (RefusalException refusal) {
        assertThat(refusal.getReply().getStatus()).isEqualTo(Status.CORRUPT_REPLICA);
        assertThat(client.getReplica(replica).getCorrupt()).isTrue();
        corruptCount++;
      }
    }
    assertThat(corruptCount).isLessThanOrEqualTo(1);
    return corruptCount == 0 ? "intact" : "corrupt replica";
  }

  private Map<Path, byte[]> stopAndReadFiles() throws IOException {
    node.stop();
    return Map.of(
        segment,
        Files.readAllBytes(segment),
        watermark,
        Files.readAllBytes(watermark),
        checkpoint,
        Files.readAllBytes(checkpoint));
  }

  private static void restoreFiles(Map<Path, byte[]> files, Map<Path, byte[]> replacements)
      throws IOException {
    for (Map.Entry<Path, byte[]> file : files.entrySet()) {
      Files.write(file.getKey(), replacements.getOrDefault(file.getKey(), file.getValue()));
    }
  }

  private static int findEndOfData(byte[] bytes) {
    int end = bytes.length;
    while (bytes[end - 1] == 0) {
      end--;
    }
    return end;
  }

  private static List<List<Object>> createRows(long version) {
    return LongStream.rangeClosed(2, version)
        .mapToObj(key -> createRow(key, "value " + key))
        .toList();
  }
}
