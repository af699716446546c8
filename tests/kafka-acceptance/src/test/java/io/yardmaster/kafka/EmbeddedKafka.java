package io.yardmaster.kafka;

import io.yardmaster.cli.cluster.PortReservation;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import kafka.server.KafkaConfig;
import kafka.server.KafkaRaftServer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.connect.cli.ConnectStandalone;
import org.apache.kafka.connect.runtime.Connect;
import org.apache.kafka.connect.runtime.Herder;
import org.apache.kafka.connect.runtime.rest.entities.ConnectorInfo;
import org.apache.kafka.connect.storage.StringConverter;
import org.apache.kafka.connect.util.FutureCallback;
import org.apache.kafka.metadata.storage.Formatter;

/** One broker and one standalone Connect worker in this JVM, on loopback ports. */
final class EmbeddedKafka implements AutoCloseable {
  private final PortReservation ports = PortReservation.reservePorts(3);
  private final Map<String, Object> clientSettings = Map.of("bootstrap.servers", getAddress(0));
  private final KafkaRaftServer broker;
  private final Connect<?> worker;
  private final Admin admin;

  EmbeddedKafka(Path directory) throws Exception {
    String logDirectory = directory.resolve("broker").toString();
    new Formatter()
        .setNodeId(1)
        .setClusterId(Uuid.randomUuid().toString())
        .setControllerListenerName("CONTROLLER")
        .addDirectory(logDirectory)
        .setMetadataLogDirectory(logDirectory)
        .run();
    broker =
        new KafkaRaftServer(
            new KafkaConfig(
                Map.of(
                    "process.roles", "broker,controller",
                    "node.id", "1",
                    "listeners",
                        "PLAINTEXT://%s,CONTROLLER://%s".formatted(getAddress(0), getAddress(1)),
                    "controller.listener.names", "CONTROLLER",
                    "controller.quorum.voters", "1@" + getAddress(1),
                    "offsets.topic.replication.factor", "1",
                    "offsets.topic.num.partitions", "1",
                    "group.initial.rebalance.delay.ms", "0",
                    "log.dirs", logDirectory)),
            Time.SYSTEM);
    broker.startup();
    admin = Admin.create(clientSettings);
    worker =
        new ConnectStandalone()
            .startConnect(
                Map.of(
                    "bootstrap.servers", getAddress(0),
                    "listeners", "http://" + getAddress(2),
                    "key.converter", StringConverter.class.getName(),
                    "value.converter", StringConverter.class.getName(),
                    "plugin.discovery", "service_load",
                    "offset.flush.interval.ms", "1000",
                    "offset.storage.file.filename", directory.resolve("offsets").toString()));
  }

  /** Writes the records 0 to {@code recordCount - 1}. */
  void produceIds(String topic, int recordCount) {
    try (KafkaProducer<String, String> producer =
        new KafkaProducer<>(clientSettings, new StringSerializer(), new StringSerializer())) {
      for (int id = 0; id < recordCount; id++) {
        producer.send(new ProducerRecord<>(topic, "{\"id\":%d}".formatted(id)));
      }
    }
  }

  void startConnector(String name, Map<String, String> settings) throws Exception {
    Map<String, String> namedSettings = new HashMap<>(settings);
    namedSettings.put("name", name);
    FutureCallback<Herder.Created<ConnectorInfo>> creation = new FutureCallback<>();
    worker.herder().putConnectorConfig(name, namedSettings, false, creation);
    creation.get();
  }

  long fetchCommittedOffset(String connectorName) {
    return admin
        .listConsumerGroupOffsets("connect-" + connectorName)
        .partitionsToOffsetAndMetadata()
        .toCompletionStage()
        .toCompletableFuture()
        .join()
        .values()
        .stream()
        .mapToLong(OffsetAndMetadata::offset)
        .sum();
  }

  @Override
  public void close() {
    try (ports;
        admin) {
      worker.stop();
    } finally {
      broker.shutdown();
    }
  }

  private String getAddress(int portIndex) {
    return "127.0.0.1:" + (ports.getBasePort() + portIndex);
  }
}
