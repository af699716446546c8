package io.yardmaster.kafka;

import com.google.common.base.Verify;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.cli.cluster.PortReservation;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.security.plain.PlainLoginModule;
import org.apache.kafka.common.security.scram.ScramLoginModule;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.metadata.storage.Formatter;

/**
 * Kafka brokers in processes of their own, on loopback ports. Each also has a listener for SASL
 * over TLS, and one for TLS with a client certificate.
 */
final class KafkaBrokers implements AutoCloseable {
  static final String USER = "tracker";
  static final String PASSWORD = "opens-sesame";
  private static final String STORE_PASSWORD = "test-store";
  private static final List<String> LISTENERS =
      List.of("PLAINTEXT", "SASL_SSL", "SSL", "CONTROLLER");
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final Path directory;
  private final Process[] processes;
  private final PortReservation ports;
  private final Admin admin;

  KafkaBrokers(Path directory, int brokerCount) throws Exception {
    this.directory = directory;
    processes = new Process[brokerCount];
    ports = PortReservation.reservePorts(brokerCount * LISTENERS.size());
    runCommand(
        getJavaTool("keytool"),
        "-genkeypair",
        "-keyalg",
        "EC",
        "-alias",
        "broker",
        "-dname",
        "CN=broker",
        "-ext",
        "san=ip:127.0.0.1",
        "-storepass",
        STORE_PASSWORD,
        "-keystore",
        directory.resolve("keys.p12").toString());
    String clusterId = Uuid.randomUuid().toString();
    for (int index = 0; index < brokerCount; index++) {
      String logDirectory = directory.resolve("log" + index).toString();
      new Formatter()
          .setPrintStream(new PrintStream(OutputStream.nullOutputStream()))
          .setNodeId(index)
          .setClusterId(clusterId)
          .setControllerListenerName("CONTROLLER")
          .addDirectory(logDirectory)
          .setMetadataLogDirectory(logDirectory)
          .run();
      Files.writeString(
          directory.resolve(index + ".properties"), formatSettings(index, logDirectory));
      startBroker(index);
    }
    admin = Admin.create(Map.of("bootstrap.servers", getBrokerList("PLAINTEXT")));
    try {
      Polling.requireWithin(TIMEOUT, "the brokers", this::areBrokersRegistered);
    } catch (RuntimeException e) {
      close();
      throw new IllegalStateException(Files.readString(directory.resolve("0.log")), e);
    }
  }

  private boolean areBrokersRegistered() {
    Verify.verify(Arrays.stream(processes).allMatch(Process::isAlive), "A broker has exited");
    return admin
        .describeCluster(new DescribeClusterOptions().timeoutMs(1_000))
        .nodes()
        .toCompletionStage()
        .handle((nodes, _) -> nodes != null && nodes.size() == processes.length)
        .toCompletableFuture()
        .join();
  }

  Admin getAdmin() {
    return admin;
  }

  String getBrokerList(String listener) {
    return IntStream.range(0, processes.length)
        .mapToObj(index -> getAddress(index, listener))
        .collect(Collectors.joining(","));
  }

  /** The brokers have this self-signed certificate, and trust it. */
  String getCertificatePem() throws Exception {
    return formatPem("CERTIFICATE", loadKeys().getCertificate("broker").getEncoded());
  }

  String getKeyPem() throws Exception {
    return formatPem(
        "PRIVATE KEY", loadKeys().getKey("broker", STORE_PASSWORD.toCharArray()).getEncoded());
  }

  /** Returns once each partition has a leader. */
  void createTopic(String name, int partitionCount) {
    await(
        admin
            .createTopics(List.of(new NewTopic(name, partitionCount, (short) processes.length)))
            .all());
    Map<TopicPartition, OffsetSpec> ends = new HashMap<>();
    for (int partition = 0; partition < partitionCount; partition++) {
      ends.put(new TopicPartition(name, partition), OffsetSpec.latest());
    }
    Polling.requireWithin(
        TIMEOUT,
        "topic " + name,
        () ->
            admin
                .listOffsets(ends)
                .all()
                .toCompletionStage()
                .handle((_, failure) -> failure == null)
                .toCompletableFuture()
                .join());
  }

  KafkaProducer<String, String> createProducer(Map<String, Object> extraSettings) {
    Map<String, Object> settings = new HashMap<>(extraSettings);
    settings.put("bootstrap.servers", getBrokerList("PLAINTEXT"));
    return new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
  }

  void produce(String topic, int partition, String... values) {
    try (KafkaProducer<String, String> producer = createProducer(Map.of())) {
      Arrays.stream(values)
          .map(value -> producer.send(new ProducerRecord<>(topic, partition, null, value)))
          .toList()
          .forEach(KafkaBrokers::await);
    }
  }

  void startBroker(int index) throws IOException {
    processes[index] =
        new ProcessBuilder(
                getJavaTool("java"),
                "-Xmx1g",
                "-XX:ActiveProcessorCount=4",
                "-cp",
                System.getProperty("java.class.path"),
                "kafka.Kafka",
                directory.resolve(index + ".properties").toString())
            .redirectErrorStream(true)
            .redirectOutput(
                ProcessBuilder.Redirect.appendTo(directory.resolve(index + ".log").toFile()))
            .start();
  }

  void killBroker(int index) {
    processes[index].destroyForcibly().onExit().join();
  }

  /** Returns the file with the first records of partition 0 on that broker. */
  Path getSegmentPath(int index, String topic) {
    return directory.resolve("log" + index, topic + "-0", "0".repeat(20) + ".log");
  }

  void signalBroker(int index, String signal) throws Exception {
    runCommand("kill", "-" + signal, Long.toString(processes[index].pid()));
  }

  static <T> T await(Future<T> future) {
    return com.google.common.util.concurrent.Futures.getUnchecked(future);
  }

  @Override
  public void close() {
    try (ports) {
      IntStream.range(0, processes.length).forEach(this::killBroker);
      admin.close(Duration.ZERO);
    }
  }

  private String formatSettings(int index, String logDirectory) throws Exception {
    return """
        process.roles=broker,controller
        node.id=%d
        listeners=%s
        controller.listener.names=CONTROLLER
        listener.security.protocol.map=CONTROLLER:PLAINTEXT,PLAINTEXT:PLAINTEXT,SSL:SSL,SASL_SSL:SASL_SSL
        controller.quorum.voters=%s
        log.dirs=%s
        auto.create.topics.enable=false
        min.insync.replicas=%d
        broker.session.timeout.ms=4000
        broker.heartbeat.interval.ms=500
        replica.lag.time.max.ms=4000
        log.index.size.max.bytes=65536
        transaction.state.log.replication.factor=1
        transaction.state.log.min.isr=1
        transaction.state.log.num.partitions=1
        ssl.keystore.location=%s
        ssl.keystore.password=%s
        ssl.keystore.type=PKCS12
        ssl.truststore.type=PEM
        ssl.truststore.certificates=%s
        ssl.client.auth=required
        sasl.enabled.mechanisms=PLAIN,SCRAM-SHA-512
        listener.name.sasl_ssl.plain.sasl.jaas.config=%s required user_%s="%s";
        listener.name.sasl_ssl.scram-sha-512.sasl.jaas.config=%s required;
        """
        .formatted(
            index,
            LISTENERS.stream()
                .map(name -> name + "://" + getAddress(index, name))
                .collect(Collectors.joining(",")),
            IntStream.range(0, processes.length)
                .mapToObj(voter -> voter + "@" + getAddress(voter, "CONTROLLER"))
                .collect(Collectors.joining(",")),
            logDirectory,
            processes.length / 2 + 1,
            directory.resolve("keys.p12"),
            STORE_PASSWORD,
            getCertificatePem().replace("\n", "\\n"),
            PlainLoginModule.class.getName(),
            USER,
            PASSWORD,
            ScramLoginModule.class.getName());
  }

  private String getAddress(int index, String listener) {
    return "127.0.0.1:"
        + (ports.getBasePort() + index * LISTENERS.size() + LISTENERS.indexOf(listener));
  }

  private KeyStore loadKeys() throws Exception {
    return KeyStore.getInstance(
        directory.resolve("keys.p12").toFile(), STORE_PASSWORD.toCharArray());
  }

  private static String formatPem(String type, byte[] bytes) {
    return "-----BEGIN %s-----\n%s\n-----END %1$s-----"
        .formatted(type, Base64.getEncoder().encodeToString(bytes));
  }

  private static String getJavaTool(String name) {
    return Path.of(System.getProperty("java.home"), "bin", name).toString();
  }

  private static void runCommand(String... command) throws Exception {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.waitFor() != 0) {
      throw new IllegalStateException(command[0] + " failed: " + output);
    }
  }
}
