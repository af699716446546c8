package io.yardmaster.routineload;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.SecretCipher;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.routineload.proto.JobDefinition;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;

/**
 * Shares a {@link KafkaConnection} among the jobs with equal brokers and credentials. Thread-safe.
 */
final class KafkaConnections {
  private final SecretCipher cipher;
  private final Map<Map<String, Object>, KafkaConnection> connectionsBySettings = new HashMap<>();
  private final Multiset<KafkaConnection> references = HashMultiset.create();

  /** Closing it releases the connection. */
  record Lease(KafkaConnections owner, KafkaConnection connection, Map<String, Object> settings)
      implements AutoCloseable {
    @Override
    public void close() {
      owner.releaseConnection(connection);
    }

    @Override
    public String toString() {
      return "Lease"; // The settings have secrets.
    }
  }

  KafkaConnections(SecretCipher cipher) {
    this.cipher = cipher;
  }

  /** Contacts no broker. */
  synchronized Lease acquireConnection(JobDefinition definition) {
    Map<String, String> properties = new HashMap<>(definition.getClientPropertiesMap());
    definition
        .getSecretClientPropertiesMap()
        .forEach((name, encrypted) -> properties.put(name, decryptSecret(name, encrypted)));
    Map<String, Object> settings =
        ClientProperties.createSettings(definition.getBrokerList(), properties);
    KafkaConnection connection =
        connectionsBySettings.computeIfAbsent(
            Map.copyOf(Maps.filterKeys(settings, name -> !name.startsWith("client."))),
            KafkaConnection::new);
    references.add(connection);
    return new Lease(this, connection, settings);
  }

  private synchronized void releaseConnection(KafkaConnection connection) {
    if (references.remove(connection, 1) == 1) {
      connectionsBySettings.values().remove(connection);
      Thread.startVirtualThread(connection::close);
    }
  }

  private String decryptSecret(String name, ByteString encrypted) {
    return cipher
        .decrypt(encrypted.toByteArray())
        .map(bytes -> new String(bytes, StandardCharsets.UTF_8))
        .orElseThrow(
            () ->
                new YardmasterException(
                    ErrorCode.INVALID_ARGUMENT,
                    "property.%s was stored under another cluster secret. Set it again with ALTER ROUTINE LOAD"
                        .formatted(name)));
  }
}
