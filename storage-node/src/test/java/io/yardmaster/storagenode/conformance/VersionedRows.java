package io.yardmaster.storagenode.conformance;

import static io.yardmaster.storagenode.harness.TestMessages.KEY;
import static io.yardmaster.storagenode.harness.TestMessages.createItem;
import static io.yardmaster.storagenode.harness.TestMessages.createRow;
import static io.yardmaster.storagenode.harness.TestMessages.createWriteRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.protocol.ReplicaDefinition;
import io.yardmaster.protocol.WriteItem;
import io.yardmaster.storagenode.harness.ProtocolClient;
import io.yardmaster.storagenode.harness.TestMessages;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Loads in which version {@code v} adds one row with the key {@code v}, as transaction {@code v}.
 */
final class VersionedRows {
  private VersionedRows() {}

  static void loadVersions(
      ProtocolClient client, ReplicaDefinition replica, long firstVersion, long lastVersion) {
    for (long version = firstVersion; version <= lastVersion; version++) {
      WriteItem.Builder item = createItem(replica, List.of(KEY), List.of(createRow(version)));
      client.writeAndPublish(replica, version, createWriteRequest(version, List.of(KEY), item));
    }
  }

  static void assertContents(ProtocolClient client, ReplicaDefinition replica, long version) {
    assertThat(client.scanRows(replica, version, List.of(KEY)))
        .containsExactlyInAnyOrderElementsOf(
            LongStream.rangeClosed(2, version).mapToObj(TestMessages::createRow).toList());
  }
}
