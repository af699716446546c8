package io.yardmaster.routineload;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Futures;
import io.yardmaster.common.SecretCipher;
import io.yardmaster.common.TimeZones;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.Job;
import io.yardmaster.metadata.proto.JobUpdate;
import io.yardmaster.routineload.proto.JobDefinition;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Turns the properties of CREATE and ALTER ROUTINE LOAD into records. It blocks on Kafka. */
public final class JobEditor {
  private static final Pattern TOPIC_NAME = Pattern.compile("[-._A-Za-z0-9]{1,249}");
  private static final Pattern BROKER =
      Pattern.compile("(?:[-.\\w]+|\\[[\\p{XDigit}:.]+]):\\d{1,5}");

  private final RoutineLoadContext context;
  private final SecretCipher cipher;

  /**
   * The two property lists of a statement.
   *
   * @param isAdministrator whether the user may name any broker
   */
  public record Edit(
      Map<String, String> properties, Map<String, String> source, boolean isAdministrator) {
    @Override
    public String toString() {
      return "Edit"; // The source has secrets.
    }
  }

  JobEditor(RoutineLoadContext context, SecretCipher cipher) {
    this.context = context;
    this.cipher = cipher;
  }

  /** {@code base} has the clauses, the account and the default properties. */
  public Job createJob(String name, Table table, JobDefinition base, Edit edit) {
    Map<String, String> source = new TreeMap<>(edit.source());
    StartPositions positions = StartPositions.removeFrom(source);
    JobDefinition.Builder definition = applyEdit(base, table, edit, source);
    Job.Builder job =
        Job.newBuilder()
            .setKind(RoutineLoads.KIND)
            .setName(name)
            .setIsStream(true)
            .setDatabaseId(table.databaseId())
            .setTableId(table.id());
    try (KafkaConnections.Lease kafka =
        context.connections().acquireConnection(definition.build())) {
      KafkaConnection.Topic topic = fetchTopic(kafka, definition.getTopic());
      definition
          .setTopicId(topic.id())
          .setHasFixedPartitions(!positions.positionsByPartition().isEmpty());
      resolveOffsets(kafka, definition, topic, positions)
          .forEach((partition, offset) -> job.putSourceOffsets(partition.toString(), offset));
    }
    return job.setDefinition(definition.build().toByteString()).build();
  }

  /** Returns the update of the paused {@code job}. */
  public JobUpdate alterJob(Job job, Table table, Edit edit) {
    Map<String, String> source = new TreeMap<>(edit.source());
    StartPositions positions = StartPositions.removeFrom(source);
    JobDefinition.Builder definition =
        applyEdit(RoutineLoads.decodeDefinition(job), table, edit, source);
    JobUpdate.Builder update =
        JobUpdate.newBuilder().setJobId(job.getId()).setExpectedStep(job.getStep());
    if (!edit.source().isEmpty()) {
      try (KafkaConnections.Lease kafka =
          context.connections().acquireConnection(definition.build())) {
        changeOffsets(job, kafka, definition, positions, update);
      }
    }
    return update.setDefinition(definition.build().toByteString()).build();
  }

  private static void changeOffsets(
      Job job,
      KafkaConnections.Lease kafka,
      JobDefinition.Builder definition,
      StartPositions positions,
      JobUpdate.Builder update) {
    KafkaConnection.Topic topic = fetchTopic(kafka, definition.getTopic());
    boolean isNewTopic =
        !topic.id().equals(definition.getTopicId())
            || !definition.getTopic().equals(RoutineLoads.decodeDefinition(job).getTopic());
    boolean hasList = !positions.positionsByPartition().isEmpty();
    if (!positions.isExplicit()) {
      checkValid(
          !isNewTopic && !hasList,
          isNewTopic
              ? "The job's offsets belong to another topic. Also set property.kafka_default_offsets, or kafka_partitions with kafka_offsets"
              : "kafka_partitions needs kafka_offsets");
      return;
    }
    Map<Integer, Long> previous = RoutineLoads.decodeOffsets(job);
    checkValid(
        hasList || isNewTopic || job.getStreamState().getHasUnconfirmedOffsets(),
        "property.kafka_default_offsets would skip or repeat records of every partition. List the partitions to move in kafka_partitions");
    Map<Integer, Long> offsets = new TreeMap<>(resolveOffsets(kafka, definition, topic, positions));
    if (!hasList && definition.getHasFixedPartitions()) {
      offsets.keySet().retainAll(previous.keySet());
    }
    checkValid(
        isNewTopic
            || !hasList
            || previous.keySet().containsAll(offsets.keySet())
            || !definition.getHasFixedPartitions(),
        "kafka_partitions can only name partitions that the job reads: " + previous.keySet());
    if (isNewTopic) {
      List<Integer> omitted =
          IntStream.range(0, topic.partitionCount())
              .filter(number -> !definition.getHasFixedPartitions() || previous.containsKey(number))
              .filter(number -> !offsets.containsKey(number))
              .boxed()
              .toList();
      checkValid(
          omitted.isEmpty(),
          "The topic was recreated or changed, so the partitions %s need new offsets too. List them in kafka_partitions, or set only property.kafka_default_offsets"
              .formatted(omitted));
      checkValid(!offsets.isEmpty(), "The topic has none of the partitions " + previous.keySet());
    }
    definition.setTopicId(topic.id());
    update.setConfirmsOffsets(isNewTopic || offsets.keySet().containsAll(previous.keySet()));
    for (int partition :
        isNewTopic ? Sets.union(previous.keySet(), offsets.keySet()) : offsets.keySet()) {
      JobUpdate.OffsetUpdate.Builder offset =
          update.addOffsetsBuilder().setSource(Integer.toString(partition));
      Optional.ofNullable(previous.get(partition)).ifPresent(offset::setExpectedOffset);
      Optional.ofNullable(offsets.get(partition)).ifPresent(offset::setOffset);
    }
  }

  /** Returns the checked definition. {@code source} is that of {@code edit} without positions. */
  private JobDefinition.Builder applyEdit(
      JobDefinition base, Table table, Edit edit, Map<String, String> source) {
    JobDefinition.Builder definition = base.toBuilder().putAllProperties(edit.properties());
    boolean changesAccess = false;
    Map<String, ByteString> secrets = new HashMap<>();
    for (Map.Entry<String, String> property : source.entrySet()) {
      String name = property.getKey();
      String value = property.getValue();
      if (name.equals("kafka_broker_list")) {
        definition.setBrokerList(CharMatcher.whitespace().removeFrom(value));
      } else if (name.equals("kafka_topic")) {
        definition.setTopic(value.strip());
      } else if (!name.startsWith(ClientProperties.PREFIX)) {
        throw new YardmasterException(
            ErrorCode.NOT_SUPPORTED,
            "Property '%s' of FROM KAFKA is not supported".formatted(name));
      } else {
        name = ClientProperties.checkName(name.substring(ClientProperties.PREFIX.length()));
        if (ClientProperties.SECRET_NAMES.contains(name)) {
          secrets.put(
              name, ByteString.copyFrom(cipher.encrypt(value.getBytes(StandardCharsets.UTF_8))));
        } else if (value.isEmpty()) {
          definition.removeClientProperties(name);
        } else {
          checkValid(
              !value.contains("PRIVATE KEY-----"),
              "property.%s has a private key, which listings would show. Give the key only in property.ssl.key.pem"
                  .formatted(name));
          definition.putClientProperties(name, value.strip());
        }
      }
      changesAccess |= !ClientProperties.LABEL_NAMES.contains(name);
    }
    if (changesAccess) {
      // Otherwise a user could have the stored password sent to another broker, or used for
      // another topic.
      Set<String> missing =
          Sets.difference(base.getSecretClientPropertiesMap().keySet(), secrets.keySet());
      checkValid(
          missing.isEmpty(),
          "A change of the brokers, the topic or the security properties must repeat these secrets, or set them to '': "
              + missing);
      secrets.keySet().removeIf(name -> "".equals(source.get(ClientProperties.PREFIX + name)));
      definition.clearSecretClientProperties().putAllSecretClientProperties(secrets);
      checkBrokers(definition.getBrokerList(), edit.isAdministrator());
    }
    checkDefinition(definition.build(), table);
    return definition;
  }

  private void checkDefinition(JobDefinition definition, Table table) {
    checkValid(
        !definition.getBrokerList().isEmpty() && !definition.getTopic().isEmpty(),
        "FROM KAFKA needs kafka_broker_list and kafka_topic");
    if (!TOPIC_NAME.matcher(definition.getTopic()).matches()) {
      throw JobProperties.createError("kafka_topic", definition.getTopic(), TOPIC_NAME.pattern());
    }
    if (definition.getSerializedSize() > RoutineLoads.MAX_DEFINITION_BYTES) {
      throw new YardmasterException(
          ErrorCode.LIMIT_EXCEEDED,
          "The clauses and properties have %d bytes, and the limit is %d"
              .formatted(definition.getSerializedSize(), RoutineLoads.MAX_DEFINITION_BYTES));
    }
    var _ = JobProperties.decode(definition.getPropertiesMap());
    context
        .loader()
        .checkHeaders(table, definition.getUser(), JobProperties.createHeaders(definition));
  }

  private void checkBrokers(String brokerList, boolean isAdministrator) {
    List<String> allowed = context.cluster().settings().get(RoutineLoadService.ALLOWED_BROKERS);
    for (String broker : Splitter.on(',').omitEmptyStrings().split(brokerList)) {
      if (!BROKER.matcher(broker).matches()) {
        throw JobProperties.createError("kafka_broker_list", broker, "HOST:PORT,...");
      }
      if (!isAdministrator && !allowed.contains(broker)) {
        throw new YardmasterException(
            ErrorCode.ACCESS_DENIED,
            "Access denied: broker %s is not in the setting routine_load_brokers, so naming it needs ADMIN_PRIV"
                .formatted(broker));
      }
    }
  }

  private static KafkaConnection.Topic fetchTopic(KafkaConnections.Lease kafka, String name) {
    return Futures.await(kafka.connection().describeTopic(name))
        .orElseThrow(
            () ->
                new YardmasterException(
                    ErrorCode.OBJECT_NOT_FOUND, "Kafka has no topic '%s'".formatted(name)));
  }

  private static Map<Integer, Long> resolveOffsets(
      KafkaConnections.Lease kafka,
      JobDefinition.Builder definition,
      KafkaConnection.Topic topic,
      StartPositions positions) {
    return positions.resolveOffsets(
        kafka.connection(),
        definition.getTopic(),
        topic.partitionCount(),
        Objects.requireNonNull(TimeZones.parseZone(definition.getPropertiesOrThrow("timezone"))));
  }

  private static void checkValid(boolean condition, String message) {
    if (!condition) {
      throw new YardmasterException(ErrorCode.INVALID_ARGUMENT, message);
    }
  }
}
