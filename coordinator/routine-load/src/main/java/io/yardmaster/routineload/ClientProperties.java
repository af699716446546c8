package io.yardmaster.routineload;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.apache.kafka.common.security.plain.PlainLoginModule;
import org.apache.kafka.common.security.scram.ScramLoginModule;

/**
 * Translates the properties of librdkafka, which Doris uses, into settings of the Java client. Only
 * the listed ones pass, because others load classes or read the coordinator's files.
 */
final class ClientProperties {
  static final String PREFIX = "property.";
  static final ImmutableSet<String> SECRET_NAMES =
      ImmutableSet.of("sasl.password", "ssl.key.pem", "ssl.key.password");

  /** They neither say who the job is, nor whom it trusts. */
  static final ImmutableSet<String> LABEL_NAMES =
      ImmutableSet.of("client.id", "client.rack", "group.id");

  private static final ImmutableMap<String, String> SETTINGS_BY_NAME =
      ImmutableMap.of(
          "client.id", "client.id",
          "client.rack", "client.rack",
          "ssl.ca.pem", "ssl.truststore.certificates",
          "ssl.certificate.pem", "ssl.keystore.certificate.chain",
          "ssl.key.pem", "ssl.keystore.key",
          "ssl.key.password", "ssl.key.password");

  private static final ImmutableSet<String> OTHER_NAMES =
      ImmutableSet.of(
          "group.id",
          "isolation.level",
          "sasl.mechanism",
          "sasl.password",
          "sasl.username",
          "security.protocol",
          "ssl.endpoint.identification.algorithm");

  private ClientProperties() {}

  /** Returns the name under which a job stores the property, or throws if it is not supported. */
  static String checkName(String name) {
    if (name.equals("sasl.mechanisms")) {
      return "sasl.mechanism";
    }
    if (!SETTINGS_BY_NAME.containsKey(name) && !OTHER_NAMES.contains(name)) {
      throw new YardmasterException(
          ErrorCode.NOT_SUPPORTED,
          "Property '%s%s' is not supported; %s"
              .formatted(
                  PREFIX,
                  name,
                  name.endsWith(".location")
                      ? "give the PEM text in property.ssl.ca.pem, property.ssl.certificate.pem or property.ssl.key.pem"
                      : "expected one of "
                          + new TreeSet<>(Sets.union(SETTINGS_BY_NAME.keySet(), OTHER_NAMES))));
    }
    return name;
  }

  /** {@code properties} include the decrypted secrets, and so does the result. */
  static Map<String, Object> createSettings(String brokerList, Map<String, String> properties) {
    Map<String, Object> settings = new HashMap<>();
    settings.put("bootstrap.servers", brokerList);
    SETTINGS_BY_NAME.forEach(
        (name, setting) -> {
          if (properties.containsKey(name)) {
            settings.put(setting, properties.get(name));
          }
        });
    var _ = decodeChoice(properties, "isolation.level", "READ_COMMITTED");
    String protocol =
        decodeChoice(
            properties, "security.protocol", "PLAINTEXT", "SSL", "SASL_PLAINTEXT", "SASL_SSL");
    settings.put("security.protocol", protocol);
    for (String name : properties.keySet()) {
      if ((name.startsWith("ssl.") && !protocol.endsWith("SSL"))
          || (name.startsWith("sasl.") && !protocol.startsWith("SASL"))) {
        throw new YardmasterException(
            ErrorCode.INVALID_ARGUMENT,
            "%s%s would have no effect with property.security.protocol=%s"
                .formatted(PREFIX, name, protocol));
      }
    }
    if (properties.containsKey("ssl.ca.pem")) {
      settings.put("ssl.truststore.type", "PEM");
    }
    if (properties.containsKey("ssl.certificate.pem") || properties.containsKey("ssl.key.pem")) {
      settings.put("ssl.keystore.type", "PEM");
    }
    if (decodeChoice(properties, "ssl.endpoint.identification.algorithm", "HTTPS", "NONE")
        .equals("NONE")) {
      settings.put("ssl.endpoint.identification.algorithm", "");
    }
    if (protocol.startsWith("SASL")) {
      addSaslSettings(properties, settings);
    }
    return settings;
  }

  private static void addSaslSettings(
      Map<String, String> properties, Map<String, Object> settings) {
    String mechanism =
        decodeChoice(properties, "sasl.mechanism", "PLAIN", "SCRAM-SHA-256", "SCRAM-SHA-512");
    settings.put("sasl.mechanism", mechanism);
    settings.put(
        "sasl.jaas.config",
        "%s required username=%s password=%s;"
            .formatted(
                mechanism.equals("PLAIN")
                    ? PlainLoginModule.class.getName()
                    : ScramLoginModule.class.getName(),
                quoteJaasValue(properties, "sasl.username"),
                quoteJaasValue(properties, "sasl.password")));
  }

  /**
   * The client parses it with {@link java.io.StreamTokenizer}, whose strings end at a line break.
   */
  private static String quoteJaasValue(Map<String, String> properties, String name) {
    String value = properties.get(name);
    if (value == null) {
      throw new YardmasterException(
          ErrorCode.INVALID_ARGUMENT, "SASL needs %s%s".formatted(PREFIX, name));
    }
    return '"'
        + value
            .replace("\\", "\\\\")
            .replace("\"", "\\\"")
            .replace("\n", "\\n")
            .replace("\r", "\\r")
        + '"';
  }

  /** The first of {@code choices} is the default. */
  private static String decodeChoice(
      Map<String, String> properties, String name, String... choices) {
    String value = properties.getOrDefault(name, choices[0]);
    if (!List.of(choices).contains(Ascii.toUpperCase(value))) {
      throw JobProperties.createError(PREFIX + name, value, "one of " + List.of(choices));
    }
    return Ascii.toUpperCase(value);
  }
}
