package io.yardmaster.statement.security;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StatementRedactorTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE USER 'u'@'%' IDENTIFIED BY 'secret' DEFAULT ROLE 'admin'",
        "CREATE USER u IDENTIFIED BY PASSWORD 'secret'",
        "ALTER USER u IDENTIFIED WITH caching_sha2_password BY 'secret'",
        "ALTER USER u IDENTIFIED WITH plugin AS 'secret' REPLACE 'secret'",
        "CREATE USR u IDENTIFIED BY 'secret'",
        "GRANT ALL ON d.* TO 'u' IDENTIFIED BY 'secret'",
        "SET PASSWORD FOR 'u'@'%' = 'secret'",
        "SET PASSWORD = PASSWORD('secret')",
        "SELECT password('secret'), 'a'",
        "UPDATE t SET password = 'secret' WHERE user = 'a'",
        "DELETE FROM t AS password WHERE city = 'a'",
        "DELETE FROM t WHERE identified AND city = 'a'",
        "GRANT SELECT_PRIV ON d.password TO 'u'",
        "GRANT password, 'admin' TO 'u'"
      })
  void masksOnlyPasswords(String sql) {
    assertThat(StatementRedactor.redactText(sql)).isEqualTo(sql.replace("secret", "***"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"CREATE USER u IDENTIFIED BY 'secret", "SELECT PASSWORD('secret"})
  void masksUnterminatedPassword(String sql) {
    assertThat(StatementRedactor.redactText(sql)).doesNotContain("secret");
  }
}
