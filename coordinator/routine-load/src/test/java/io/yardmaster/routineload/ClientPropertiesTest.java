package io.yardmaster.routineload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.apache.kafka.common.config.types.Password;
import org.apache.kafka.common.security.JaasContext;
import org.apache.kafka.common.security.plain.PlainLoginModule;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClientPropertiesTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "a\" other=\"b",
        "a\";\nother.Module required;",
        "ends\\",
        "\\n\r\t/* é漢 //",
        "${file:/x:y}"
      })
  void passwordStaysOneValueOfTheFixedLoginModule(String password) {
    Map<String, Object> settings =
        ClientProperties.createSettings(
            "127.0.0.1:1",
            Map.of(
                "security.protocol",
                "sasl_plaintext",
                "sasl.username",
                "u",
                "sasl.password",
                password));

    var entries =
        JaasContext.loadClientContext(
                Map.of("sasl.jaas.config", new Password((String) settings.get("sasl.jaas.config"))))
            .configurationEntries();

    assertThat(entries).hasSize(1);
    assertThat(entries.getFirst().getLoginModuleName()).isEqualTo(PlainLoginModule.class.getName());
    assertThat(entries.getFirst().getOptions())
        .isEqualTo(Map.of("username", "u", "password", password));
  }
}
